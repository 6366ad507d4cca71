package org.hollowmere.lab.newsroom;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.lab.newsroom.machine.SimProcess;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.Publication;
import org.hollowmere.newsroom.admin.RosterHistory;
import org.hollowmere.newsroom.admin.Waiver;
import org.hollowmere.newsroom.format.Changes;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.store.rpc.RpcTransport;
import org.jspecify.annotations.Nullable;

/** Uses {@link Administration} as {@code hollowmere newsroom} does. They know the date, whatever their clock says. */
final class SimAdministrator extends Person {
    @FunctionalInterface
    private interface Change {
        void make(Administration folder) throws Problem, IOException;
    }

    private final Map<String, Integer> dismissals = new TreeMap<>();
    private @Nullable Invitation invitation;
    private @Nullable Roster roster;
    private int lastChangeOfHosts;

    /** The file {@code roster} of the spare folder. */
    private @Nullable RosterHistory spare;

    /** The roster of the spare folder that the hosts were last found to have. */
    private @Nullable Roster foreign;

    private boolean spareWasUsed;
    private boolean spareIsAhead;

    /** The count of disk losses when a host's removal was signed. */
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
        return requireNonNull(roster);
    }

    /** The number of the roster that made it. */
    int lastChangeOfHosts() {
        return lastChangeOfHosts;
    }

    boolean employs(String journalist) {
        return roster().terms().journalists().stream()
                .anyMatch(each -> each.name().equals(journalist));
    }

    boolean hasDismissed(String journalist) {
        return dismissals.containsKey(journalist);
    }

    /** The number of the first roster that leaves out each journalist who has been dismissed. */
    Map<String, Integer> dismissals() {
        return dismissals;
    }

    void found() {
        start("founds the newsroom", _ -> {
            Story story = world.story;
            Administration folder = Administration.create(
                    machine.disk().folder(), "The Courier", story.hosts(), story.retentionDays(), today());
            roster = folder.roster();
            spare = folder.history();
            invitation = new Invitation(roster.newsroom(), roster.terms().hosts(), List.of());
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
            dismissals.put(who, folder.roster().terms().number());
        });
    }

    void renew(int retentionDays) {
        change(
                "renews the roster, with a retention of " + retentionDays + " days",
                folder -> folder.renew(Administration.DEFAULT_ROSTER_DAYS, retentionDays));
    }

    void changeHosts(int choice) {
        if (roster().terms().hosts().size() < 3) {
            change("adds a host", folder -> startHost(folder, folder.addHost()));
        } else if (world.hosts.stream().noneMatch(host -> host.removed)) {
            remove(World.pick(world.hosts, choice));
        }
    }

    void remove(SimHost host) {
        change("removes host " + host.number, folder -> remove(folder, host));
    }

    private void remove(Administration folder, SimHost host) throws Problem, IOException {
        folder.removeHost(host.number);
        host.removedBy = folder.roster().terms().number();
        world.truth.onDiskLoss(host, () -> host.removed = true);
        diskLossesAtRemoval = world.truth.diskLosses();
        // An invitation whose only remaining host is hostile leads nowhere, whatever the programs do.
        if (world.honestHosts().stream().anyMatch(other -> invitation().hosts().contains(other.key.address()))) return;
        world.log.count("invitations replaced");
        invitation = folder.invite(List.of());
    }

    void publishAgain(boolean abandon) {
        start(abandon ? "publishes with --abandon" : "publishes", process -> publish(open(), process, abandon));
    }

    void publishSpare(boolean abandon) {
        start("publishes the spare folder" + (abandon ? " with --abandon" : ""), process -> {
            Administration main = open();
            Path copy = machine.disk().folder().resolve("spare");
            Files.createDirectories(copy);
            Files.copy(main.rosterFile().resolveSibling("root.key"), copy.resolve("root.key"), REPLACE_EXISTING);
            requireNonNull(spare).write(copy.resolve("roster"));
            Administration folder = Administration.open(copy, today());
            do
                folder.renew(
                        Administration.DEFAULT_ROSTER_DAYS,
                        folder.roster().terms().retentionDays());
            while (folder.roster().terms().number() <= roster().terms().number());
            spare = folder.history();
            spareWasUsed = true;
            spareIsAhead = true;
            try {
                publish(spare, dial(process).network(), abandon, _ -> "");
                world.log.count("spare folders published");
            } catch (Problem e) {
                told(e.what());
            }
        });
    }

    private Administration open() throws Problem {
        return Administration.open(machine.disk().folder(), today());
    }

    private void change(String what, Change change) {
        start(what, process -> {
            Administration folder = open();
            // Otherwise this change would be refused, and would have to be made again.
            if (spareIsAhead) adopt(folder, requireNonNull(spare).newest());
            spareIsAhead = false;
            change.make(folder);
            boolean dismisses = !folder.roster()
                    .terms()
                    .journalists()
                    .containsAll(roster().terms().journalists());
            if (!dismisses) spare = folder.history();
            onSigned(folder);
            publish(folder, process, false);
        });
    }

    private void onSigned(Administration folder) {
        Roster.Terms terms = folder.roster().terms();
        if (!terms.hosts().equals(roster().terms().hosts())) {
            lastChangeOfHosts = terms.number();
            world.calm.onInterruption();
        }
        roster = folder.roster();
    }

    private void publish(Administration folder, SimProcess process, boolean insists) throws Problem, IOException {
        Set<Address> informed = followAdvice(folder, dial(process).network(), insists || world.hasHostileHost());
        List<Integer> numbers = world.hosts.stream()
                .filter(host -> informed.contains(host.key.address()))
                .map(host -> host.number)
                .toList();
        told("Roster " + roster().terms().number() + " is on hosts " + numbers + ".");
        for (SimHost host : List.copyOf(world.hosts)) {
            if (!host.removed) continue;
            if (!host.abandoned && diskLossesAtRemoval == world.truth.diskLosses()) world.truth.onRemovedSafely(host);
            world.log.note(name, "switches off " + host.machine.name());
            host.close();
            world.switchedOffAt = world.scheduler.now();
            world.hosts.remove(host);
        }
    }

    private Set<Address> followAdvice(Administration folder, RpcTransport network, boolean abandon)
            throws Problem, IOException {
        foreign = null;
        try {
            return publish(folder.history(), network, abandon, this::onForeign);
        } catch (Problem e) {
            if (e.what().contains("is ahead")) {
                told(e.what());
                removeHostsAddedAfter(network.now(), folder);
                return followAdvice(folder, network, abandon);
            }
            Roster theirs = foreign;
            boolean insists = !abandon && e.hint().contains("--abandon") && allWaitForAHostThatIsGone();
            if (theirs == null && !insists) throw e;
            told(e.what());
            world.log.count(insists ? "publications forced past a lost host" : "rosters adopted");
            if (theirs != null) adopt(folder, theirs);
            return followAdvice(folder, network, abandon || insists);
        }
    }

    private Set<Address> publish(
            RosterHistory history, RpcTransport network, boolean abandon, Publication.Conflict conflict)
            throws Problem {
        Waiver waiver = waiver(abandon);
        return new Publication(history, new AbandonedHosts(world, network, waiver), waiver, conflict).run();
    }

    /** A hostile host can keep the others from ever catching up. */
    private Waiver waiver(boolean abandon) {
        if (!abandon) return Waiver.NONE;
        return world.hasHostileHost() ? Waiver.ALL_HOSTS : Waiver.SILENT_HOSTS;
    }

    private void removeHostsAddedAfter(long time, Administration folder) throws Problem, IOException {
        List<Id> early = folder.roster()
                .terms()
                .changes()
                .of(Changes.Kind.HOST_ADDED)
                .filter(added -> added.at() > time)
                .map(Changes.Change::subject)
                .toList();
        for (SimHost host : world.hosts) {
            if (!host.removed && early.contains(host.key.address())) remove(folder, host);
        }
        world.log.count("hosts left out for a wrong clock");
        onSigned(folder);
    }

    /** They have lost its removal with their disks, and perhaps its addition too, after it was switched off. */
    private boolean allWaitForAHostThatIsGone() {
        List<Address> existing =
                world.hosts.stream().map(host -> host.key.address()).toList();
        Predicate<SimHost> waits = host -> !existing.containsAll(host.roster().hosts())
                || host.roster().changes().missedOf(roster().terms().changes()).stream()
                        .anyMatch(missed ->
                                missed.kind() == Changes.Kind.HOST_ADDED && !existing.contains(missed.subject()));
        return world.hosts.stream().anyMatch(waits)
                && world.hosts.stream()
                        .allMatch(waits.or(host -> host.contents().directory() == null));
    }

    private String onForeign(Roster theirs) {
        if (!spareWasUsed) throw new AssertionError("the only folder is told that another has signed");
        foreign = theirs;
        return "";
    }

    private void adopt(Administration folder, Roster theirs) throws Problem {
        for (Journalist leftOut : folder.adopt(theirs)) folder.addJournalist(leftOut);
        roster = folder.roster();
    }

    private void startHost(Administration folder, int number) throws IOException {
        try {
            HostKey key = HostKey.parse(Files.readString(folder.hostFile(number)));
            var host = new SimHost(world, number, key, number == 1 ? world.story.lies() : List.of());
            world.hosts.add(host);
            world.everyHost.add(host);
            host.start();
        } catch (Malformed e) {
            throw new IOException(e);
        }
    }

    private int today() {
        return world.day(Duration.ZERO);
    }
}
