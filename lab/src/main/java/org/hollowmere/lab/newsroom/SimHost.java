package org.hollowmere.lab.newsroom;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.hollowmere.lab.newsroom.machine.SimDisk;
import org.hollowmere.lab.newsroom.machine.SimMachine;
import org.hollowmere.lab.newsroom.machine.SimProcess;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.host.HostStore;
import org.hollowmere.newsroom.host.NewsroomHost;
import org.jspecify.annotations.Nullable;

/** A real {@link NewsroomHost} on a simulated machine, and its operator. */
final class SimHost {
    private static final long QUOTA = 64 << 20;

    static {
        // Thousands of simulated hosts would log their faults, which the stories already tell.
        System.setProperty("org.slf4j.simpleLogger.log.host", "off");
    }

    final SimMachine machine;
    final HostKey key;
    final int number;

    /** What it had when it was last looked at. */
    final Set<ItemId> held = new HashSet<>();

    /** The journalists whose removal it had then. */
    final Set<String> removals = new HashSet<>();

    /** The roster no longer names it, though it may not know. */
    boolean removed;

    /** It was removed by {@code --force}, or by {@code --abandon} while it was silent. */
    boolean abandoned;

    /** The number of the first roster that does not name it. */
    int removedBy = Integer.MAX_VALUE;

    int starts;
    long startedAt;
    int diskLossesAtStart;

    private final World world;
    private final List<HostileHost.Lie> lies;
    private final HostDisk disk;
    private SimDisk.Image backup = SimDisk.Image.EMPTY;
    private @Nullable NewsroomHost running;

    SimHost(World world, int number, HostKey key, List<HostileHost.Lie> lies) {
        this.world = world;
        this.number = number;
        this.key = key;
        this.lies = lies;
        machine = world.newMachine("host " + number);
        disk = new HostDisk(machine.disk().folder(), key.roster().newsroom());
    }

    boolean isHonest() {
        return lies.isEmpty();
    }

    HostDisk.Contents contents() {
        return disk.read();
    }

    Roster.Terms roster() {
        KeyDirectory directory = contents().directory();
        return (directory == null ? key.roster() : directory.roster()).terms();
    }

    int rosterNumber() {
        return roster().number();
    }

    /** Does nothing if it is running. */
    void start() {
        if (machine.isRunning()) return;
        starts++;
        running = null;
        startedAt = world.scheduler.now();
        diskLossesAtStart = world.truth.diskLosses();
        SimProcess process = machine.launch();
        process.start(() -> {
            try {
                var store = new HostStore(machine.disk().folder(), key.roster().newsroom());
                var host = new NewsroomHost(key, store, QUOTA);
                var service = isHonest() ? host : new HostileHost(host, key, lies, process.random());
                world.network.listen(process, key.address(), service);
                host.start(world.network.join(process, key.address()));
                running = host;
                world.log.note(machine.name(), "is online");
            } catch (IOException e) {
                world.log.note(machine.name(), "cannot start: " + e.getMessage());
                process.kill();
            }
        });
    }

    /** What {@code status} shows its operator. */
    List<String> warnings() {
        return running != null && machine.isRunning() ? running.warnings() : List.of("It is not running.");
    }

    boolean saysItIsStale() {
        return warnings().stream().anyMatch(warning -> warning.contains("cannot check its disk"));
    }

    boolean saysRostersHaveForked() {
        return warnings().stream().anyMatch(warning -> warning.contains("have signed different rosters"));
    }

    void backUp() throws IOException {
        backup = machine.disk().image();
    }

    /** Stops it, and gives it its last backup or an empty disk. */
    void loseDisk(boolean restoreBackup) throws IOException {
        world.truth.onDiskLoss(this, () -> {
            close();
            machine.disk().restore(restoreBackup ? backup : SimDisk.Image.EMPTY);
            held.clear();
            removals.clear();
        });
    }

    void close() throws IOException {
        machine.kill();
        disk.close();
    }
}
