package org.hollowmere.lab.newsroom;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.lab.machine.SimProcess;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.RosterFile;
import org.hollowmere.newsroom.admin.RosterPublication;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.host.HostedStore;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.text.Problem;
import org.hollowmere.upgrade.newsroom.NewsroomConverter;
import org.jspecify.annotations.Nullable;

/** Uses {@link Administration} as {@code hollowmere newsroom} does. They know the date, whatever their clock says. */
final class SimAdministrator extends Person {
    @FunctionalInterface
    private interface Change {
        void make(Administration folder) throws Problem, IOException;
    }

    private final Set<String> dismissals = new TreeSet<>();
    private @Nullable Invitation invitation;
    private @Nullable RosterFile signed;

    /** The file {@code roster} of the spare folder. */
    private @Nullable RosterFile spare;

    /** The renewals that the spare folder has signed, and that the main one lacked when it last began to publish. */
    private final Set<RosterEntry.Renewal> unknownRenewals = new HashSet<>();

    /** The count of disk losses when a host's replacement was signed. */
    private int diskLossesAtRemoval = -1;

    SimAdministrator(World world) {
        super(world, "admin");
    }

    /** As it was printed, so it may name a host that has been removed, or lack a new one. */
    Invitation invitation() {
        return requireNonNull(invitation);
    }

    /** The newest that has been signed. */
    Roster roster() {
        return requireNonNull(signed).roster();
    }

    /** By the newest seatings that have been signed. */
    List<Address> seated() {
        return requireNonNull(signed).seats().hosts();
    }

    /** Whether the hosts have lost so much that they cannot open again by themselves. */
    boolean isNeeded() {
        List<Address> existing =
                world.hosts.stream().map(host -> host.key.address()).toList();
        List<SimHost> honest = world.honestHosts();
        return honest.stream().anyMatch(host -> host.says(HostStatus.Warning.CLOSED))
                || honest.stream().noneMatch(host -> existing.containsAll(host.knownHosts()))
                || honest.stream().allMatch(host -> host.contents().directory() == null);
    }

    /** Whether a host goes by a renewal of the spare folder's that the main one lacked, and that has another retention. */
    boolean isOverruledBySpare() {
        return world.hosts.stream()
                .flatMap(host -> Stream.ofNullable(host.contents().directory()))
                .map(directory -> directory.roster().renewal())
                .anyMatch(renewal -> unknownRenewals.contains(renewal)
                        && renewal.retentionDays() != roster().terms().retentionDays());
    }

    boolean employs(String journalist) {
        return roster().terms().journalists().stream()
                .anyMatch(each -> each.name().equals(journalist));
    }

    boolean hasDismissed(String journalist) {
        return dismissals.contains(journalist);
    }

    Set<String> dismissals() {
        return dismissals;
    }

    void found() {
        start("founds the newsroom", _ -> {
            Story story = world.story;
            Administration folder = Administration.create(
                    machine.disk().folder(), "The Courier", story.hosts(), story.retentionDays(), today());
            signed = spare = folder.file();
            invitation = folder.file().invitation(List.of());
            for (int number = 1; number <= story.hosts(); number++) startHost(folder, number);
        });
    }

    void hire(List<SimJournalist> journalists) {
        change("hires " + journalists.stream().map(each -> each.name).toList(), folder -> {
            for (SimJournalist journalist : journalists) {
                if (journalist.card != null) folder.addJournalist(journalist.card);
            }
        });
    }

    void dismiss(int choice) {
        List<Journalist> journalists = roster().terms().journalists();
        if (journalists.size() < 2) return;
        String who = World.pick(journalists, choice).name();
        change("dismisses " + who, folder -> {
            folder.removeJournalist(who);
            dismissals.add(who);
        });
    }

    void renew(int retentionDays) {
        change(
                "renews the roster, with a retention of " + retentionDays + " days",
                folder -> folder.renew(Administration.DEFAULT_ROSTER_DAYS, retentionDays));
    }

    void changeHosts(int choice) {
        List<SimHost> holders =
                world.hosts.stream().filter(host -> !host.removed).toList();
        if (holders.size() < Seating.SEATS) change("adds a host", folder -> startHost(folder, folder.addHost()));
        else replace(World.pick(holders, choice), Leaving.RETIRED);
    }

    void replace(SimHost host, Leaving asked) {
        Leaving how = host.isHonest() ? asked : Leaving.SEIZED;
        start("replaces host " + host.number + " as " + how, process -> {
            // As the guide says, they first see to it that the last new host has caught up.
            if (open().file().newcomer() != 0 && asked == Leaving.RETIRED) {
                publish(process, false);
                if (open().file().newcomer() != 0) return;
            }
            change(process, folder -> {
                int number = folder.replaceHost(String.valueOf(host.number), how);
                host.seized = how == Leaving.SEIZED;
                world.truth.onDiskLoss(host, () -> host.removed = true);
                diskLossesAtRemoval = world.truth.diskLosses();
                startHost(folder, number);
                // An invitation whose only remaining host is hostile leads nowhere, whatever the programs do.
                if (world.honestHosts().stream()
                        .anyMatch(other -> invitation().hosts().contains(other.key.address()))) return;
                world.log.count("invitations replaced");
                invitation = folder.invite(List.of());
            });
        });
    }

    void publishAgain(boolean acceptLoss) {
        start(acceptLoss ? "publishes with --accept-loss" : "publishes", process -> publish(process, acceptLoss));
    }

    void publishSpare(boolean acceptLoss) {
        start("publishes the spare folder" + (acceptLoss ? " with --accept-loss" : ""), process -> {
            Path copy = Files.createDirectories(machine.disk().folder().resolve("spare"));
            Files.copy(machine.disk().folder().resolve("root.key"), copy.resolve("root.key"), REPLACE_EXISTING);
            requireNonNull(spare).write(copy.resolve("roster"));
            Administration folder = Administration.open(copy, today());
            folder.renew(
                    Administration.DEFAULT_ROSTER_DAYS, folder.roster().terms().retentionDays());
            unknownRenewals.add(folder.roster().renewal());
            try {
                var _ = RosterPublication.publish(
                        folder.folder().roster(),
                        dial(process).network(),
                        new RosterPublication.Options(acceptLoss, Optional.empty()),
                        new NewsroomConverter());
                world.log.count("spare folders published");
            } catch (Problem e) {
                told(e.what());
            }
        });
    }

    /** Switches off each replaced host that says that it may be, and any that may have been seized. */
    void switchOffFormerHosts() throws IOException {
        for (SimHost host : List.copyOf(world.hosts)) {
            if (!host.removed || !(host.seized || host.says(HostStatus.Warning.DRAINED))) continue;
            if (!host.seized && diskLossesAtRemoval == world.truth.diskLosses()) world.truth.onRemovedSafely(host);
            world.log.note(name, "switches off " + host.machine.name());
            host.close();
            world.switchedOffAt = world.scheduler.now();
            world.hosts.remove(host);
        }
    }

    private Administration open() throws Problem {
        return Administration.open(machine.disk().folder(), today());
    }

    private void change(String what, Change change) {
        start(what, process -> change(process, change));
    }

    private void change(SimProcess process, Change change) throws Problem, IOException {
        Administration folder = open();
        change.make(folder);
        if (folder.roster().terms().journalists().containsAll(roster().terms().journalists())) spare = folder.file();
        if (!folder.file().seats().hosts().equals(seated())) world.calm.onInterruption();
        signed = folder.file();
        publish(process, false);
    }

    private void publish(SimProcess process, boolean acceptLoss) throws Problem {
        open().roster().all(RosterEntry.Renewal.class).forEach(unknownRenewals::remove);
        RosterPublication.Result result = RosterPublication.publish(
                open().folder().roster(),
                dial(process).network(),
                new RosterPublication.Options(acceptLoss, Optional.empty()),
                new NewsroomConverter());
        signed = result.file();
        if (requireNonNull(spare).foundsUntil() > 0) spare = signed;
        List<Integer> numbers = world.hosts.stream()
                .filter(host -> result.holders().contains(host.key.address()))
                .map(host -> host.number)
                .toList();
        told("Roster " + roster().terms().number() + " is on hosts " + numbers + ". "
                + String.join(" ", result.notes()));
    }

    private void startHost(Administration folder, int number) throws Problem {
        SeatKey key = HostedStore.readKey(folder.folder().hostKey(number), NewsroomRecord.PURPOSE);
        var host = new SimHost(world, number, key, number == 1 ? world.story.lies() : List.of());
        world.hosts.add(host);
        world.everyHost.add(host);
        host.start();
    }

    private int today() {
        return world.day(Duration.ZERO);
    }
}
