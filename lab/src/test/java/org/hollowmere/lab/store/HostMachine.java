package org.hollowmere.lab.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.hollowmere.lab.faults.LyingHost;
import org.hollowmere.lab.machine.SimDisk;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimNetwork;
import org.hollowmere.lab.machine.SimProcess;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.disk.Holdings;
import org.hollowmere.store.disk.Importer;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.host.StoreHost;
import org.hollowmere.store.platform.BootMemory;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.jspecify.annotations.Nullable;

/** A real {@link StoreHost} on a simulated machine, and what only the judge can know of its disk. */
final class HostMachine {
    final SimMachine machine;
    final SeatKey key;
    final int seat;
    final List<LyingHost.Lie> lies;

    /** What its disk has, by the numbers of the records. */
    final Map<RecordId, Long> versions = new HashMap<>();

    /** As in seats.pml: each counts until the host has caught up. */
    boolean old;

    boolean blank;

    /** The machines that it cannot reach, by their numbers. */
    int cut;

    boolean hasBootMemory;
    boolean isCramped;
    boolean allowsArbiters = true;

    long quota = 1L << 30;

    SimDisk.Image snapshot = SimDisk.Image.EMPTY;

    private byte[] inBootMemory = {};
    private @Nullable StoreHost host;
    private @Nullable SimProcess process;

    HostMachine(SimMachine machine, SeatKey key, List<LyingHost.Lie> lies) {
        this.machine = machine;
        this.key = key;
        this.lies = lies;
        seat = key.view().runOf(key.address()).orElseThrow().seating().seat();
    }

    boolean isHonest() {
        return lies.isEmpty();
    }

    /** Empty if it is not running. */
    Optional<Standing> standing() {
        return Optional.ofNullable(host).filter(_ -> machine.isRunning()).map(StoreHost::standing);
    }

    boolean serves() {
        return standing().filter(it -> it.state() == Standing.State.SERVING).isPresent();
    }

    /** What it tells clients, if that is that it serves. */
    Optional<Standing> servingClients() {
        return Optional.ofNullable(host)
                .filter(_ -> machine.isRunning())
                .map(StoreHost::standingForClients)
                .filter(it -> it.state() == Standing.State.SERVING);
    }

    /** As its router would say. */
    void setDuplicated(boolean duplicated) {
        if (host != null && machine.isRunning()) host.onDuplicated(duplicated);
    }

    boolean mayBeRetiredAsTwin() throws IOException {
        if (standing().filter(it -> it.state() == Standing.State.OUSTED).isEmpty()) return false;

        List<HostStatus.Warning> warnings = ask(StoreHost::status).warnings();
        return warnings.contains(HostStatus.Warning.TWIN) && !warnings.contains(HostStatus.Warning.HANDING_OVER);
    }

    void start(SimNetwork network, boolean founding) {
        if (machine.isRunning()) return;
        host = null;
        SimProcess started = machine.launch();
        process = started;
        started.start(() -> {
            try {
                Importer.Migration migration = founding ? Importer::found : Importer.Migration.NONE;
                var opened = new StoreHost(
                        machine.disk().folder(),
                        key,
                        new Mirror(),
                        quota,
                        migration,
                        hasBootMemory ? new Memory(started) : BootMemory.NONE);
                network.listen(
                        started,
                        key.address(),
                        isHonest()
                                ? opened
                                : new LyingHost(
                                        opened,
                                        key,
                                        new SampleRecords(),
                                        () -> lies,
                                        started.random(),
                                        started.random().nextBoolean() ? 1 : 0.3));
                opened.start(network.join(started, key.address()));
                host = opened;
            } catch (IOException _) {
                started.kill();
            }
        });
    }

    void losePower() throws IOException {
        machine.disk().losePower();
        inBootMemory = new byte[0];
    }

    /** In the host's own process. */
    <T> T ask(Function<StoreHost, T> question) throws IOException {
        var answer = new CompletableFuture<T>();
        requireNonNull(process).start(() -> answer.complete(question.apply(requireNonNull(host))));
        return Futures.await(answer, Duration.ofMinutes(1));
    }

    private final class Memory implements BootMemory {
        private final SimProcess owner;

        Memory(SimProcess owner) {
            this.owner = owner;
        }

        @Override
        public byte[] read() {
            return inBootMemory;
        }

        @Override
        public void write(byte[] bytes) {
            if (owner.isAlive()) inBootMemory = bytes;
        }
    }

    /** Keeps {@link #versions}, so that the judge need not use the disk, where a crash may be waiting. */
    private final class Mirror extends SampleRecords {
        @Override
        public boolean allowsArbiters() {
            return allowsArbiters;
        }

        @Override
        public long leavesFree(Entry entry) {
            return isCramped && entry.version() == 0 && entry.id().revealPrefix() % 2 == 0 ? Long.MAX_VALUE / 2 : 0;
        }

        @Override
        public void onOpened(Holdings holdings) throws IOException {
            versions.clear();
            holdings.list(ALL, 0, Integer.MAX_VALUE).forEach(line -> versions.put(line.id(), line.version()));
        }

        @Override
        public void onStored(Entry entry, Holdings holdings) {
            versions.put(entry.id(), entry.version());
        }
    }
}
