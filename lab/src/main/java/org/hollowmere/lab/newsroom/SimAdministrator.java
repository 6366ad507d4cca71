package org.hollowmere.lab.newsroom;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.lab.newsroom.machine.SimProcess;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.Publication;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.node.problem.Problem;
import org.jspecify.annotations.Nullable;

/** Uses {@link Administration} as {@code hollowmere newsroom} does. Their own clock is right. */
final class SimAdministrator extends Person {
    @FunctionalInterface
    private interface Change {
        void make(Administration folder) throws Problem, IOException;
    }

    private final Map<String, Integer> dismissals = new TreeMap<>();
    private @Nullable Invitation invitation;
    private @Nullable Roster roster;
    private int lastChangeOfHosts;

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
        change("removes host " + host.number, folder -> {
            folder.removeHost(host.number);
            host.removedBy = folder.roster().terms().number();
            world.truth.onDiskLoss(host, () -> host.removed = true);
            // An invitation whose only remaining host is hostile leads nowhere, whatever the programs do.
            if (world.honestHosts().stream()
                    .anyMatch(other -> invitation().hosts().contains(other.key.address()))) return;
            world.log.count("invitations replaced");
            invitation = folder.invite(List.of());
        });
    }

    private void change(String what, Change change) {
        start(what, process -> {
            Administration folder = Administration.open(machine.disk().folder(), today());
            change.make(folder);
            Roster.Terms terms = folder.roster().terms();
            if (!terms.hosts().equals(roster().terms().hosts())) {
                lastChangeOfHosts = terms.number();
                world.calm.onInterruption();
            }
            roster = folder.roster();
            publish(folder, process);
        });
    }

    private void publish(Administration folder, SimProcess process) throws Problem, IOException {
        // A hostile host can keep the others from ever catching up.
        boolean abandon = world.hasHostileHost();
        Set<Address> informed = new Publication(folder.history(), dial(process).network(), abandon, _ -> {
                    throw new AssertionError("the only folder is told that another has signed");
                })
                .run();
        List<Integer> numbers = world.hosts.stream()
                .filter(host -> informed.contains(host.key.address()))
                .map(host -> host.number)
                .toList();
        told("Roster " + roster().terms().number() + " is on hosts " + numbers + ".");
        for (SimHost host : List.copyOf(world.hosts)) {
            if (!host.removed) continue;
            world.log.note(name, "switches off " + host.machine.name());
            host.close();
            world.switchedOffAt = world.scheduler.now();
            world.hosts.remove(host);
        }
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
