package org.hollowmere.lab.newsroom;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.lab.faults.LyingHost;
import org.hollowmere.lab.machine.SimDisk;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimProcess;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.host.NewsroomHost;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.platform.BootMemory;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.upgrade.newsroom.NewsroomConverter;
import org.jspecify.annotations.Nullable;

/** A real {@link NewsroomHost} on a simulated machine, and its operator. */
final class SimHost {
    private static final long QUOTA = 64 << 20;

    static {
        // Thousands of simulated hosts would log their faults, which the stories already tell.
        System.setProperty("org.slf4j.simpleLogger.log.host", "off");
        System.setProperty("org.slf4j.simpleLogger.log.store", "off");
    }

    final SimMachine machine;
    final SeatKey key;
    final int number;

    /** What it had when it was last looked at. */
    final Set<ItemId> held = new HashSet<>();

    /** The journalists whose removal it had then. */
    final Set<String> removals = new HashSet<>();

    /** Another has been signed into its seat, though it may not know. */
    boolean removed;

    /** It was replaced as one that may have been seized, so nothing is copied from it. */
    boolean seized;

    int starts;
    long startedAt;
    int diskLossesAtStart;

    private final World world;
    private final List<LyingHost.Lie> lies;
    private final HostDisk disk;
    private SimDisk.Image backup = SimDisk.Image.EMPTY;
    private @Nullable NewsroomHost running;

    SimHost(World world, int number, SeatKey key, List<LyingHost.Lie> lies) {
        this.world = world;
        this.number = number;
        this.key = key;
        this.lies = lies;
        machine = world.newMachine("host " + number);
        disk = new HostDisk(machine.disk().folder(), newsroom());
    }

    boolean isHonest() {
        return lies.isEmpty();
    }

    HostDisk.Contents contents() {
        return disk.read();
    }

    /** Empty unless it is running. */
    Optional<Standing> standing() {
        return Optional.ofNullable(running)
                .filter(_ -> machine.isRunning())
                .map(host -> host.store().standing());
    }

    boolean serves() {
        return standing().filter(it -> it.state() == Standing.State.SERVING).isPresent();
    }

    /** The hosts that it last knew to hold seats. */
    List<Address> knownHosts() {
        return (running == null ? key.view() : running.store().standing().view()).hosts();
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
                var host =
                        new NewsroomHost(machine.disk().folder(), key, QUOTA, new NewsroomConverter(), BootMemory.NONE);
                var service = isHonest()
                        ? host
                        : new LyingHost(
                                host,
                                key,
                                new Records(newsroom()),
                                () -> lies,
                                process.random(),
                                process.random().nextBoolean() ? 1 : 0.3);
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

    /** What {@code status} shows its operator, but for the advice to add a third host. */
    List<String> warnings() {
        return running != null && machine.isRunning()
                ? running.warnings().stream()
                        .filter(text -> !text.contains(HostStatus.Warning.VACANT_SEAT.text()))
                        .toList()
                : List.of("It is not running.");
    }

    boolean says(HostStatus.Warning warning) {
        return warnings().stream().anyMatch(text -> text.contains(warning.text()));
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

    private NewsroomId newsroom() {
        return NewsroomId.of(key.view().group());
    }
}
