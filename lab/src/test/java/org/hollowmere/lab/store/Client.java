package org.hollowmere.lab.store;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.lab.faults.Log;
import org.hollowmere.lab.machine.Scheduler;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimNetwork;
import org.hollowmere.lab.machine.SimProcess;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.HostChannel;
import org.hollowmere.store.client.Page;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.client.Slice;
import org.hollowmere.store.group.View;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.rpc.RpcTransport;
import org.jspecify.annotations.Nullable;

/** A caller that lasts for the whole story. Any number of its requests can be under way. */
final class Client {
    private static final byte[] NO_CREDENTIAL = {};
    private static final Duration LIMIT = Duration.ofSeconds(45);

    final SimMachine machine;

    /** The machines that it cannot reach, by their numbers. */
    int cut;

    private final SimProcess process;
    private final RpcTransport network;
    private final View first;
    private final Judge judge;
    private final Log log;
    private final Scheduler scheduler;
    private final boolean remembers;
    private final Map<RecordId, Long> read = new HashMap<>();
    private @Nullable GroupClient group;
    private Cursor cursor = Cursor.START;
    private boolean isReading;
    private List<Address> known;

    @FunctionalInterface
    private interface Use {
        void of(GroupClient group) throws IOException;
    }

    /** One that {@code remembers} nothing may reach any machine, even a replaced one. */
    Client(
            SimMachine machine,
            SimNetwork network,
            View first,
            boolean remembers,
            Judge judge,
            Log log,
            Scheduler scheduler) {
        this.machine = machine;
        this.first = first;
        this.remembers = remembers;
        this.judge = judge;
        this.log = log;
        this.scheduler = scheduler;
        process = machine.launch();
        this.network = network.join(process, new Address(Bytes.random(process.random(), Id.SIZE)));
        known = first.hosts();
    }

    /** As if it had been given a new invitation. */
    void invite(View view) {
        known = view.hosts();
        group = null;
    }

    void write(List<Entry> entries) {
        var _ = start(hosts -> write(hosts, entries));
    }

    void writeChunks(long number, int chunks, Address to) {
        var _ = start(hosts -> {
            write(hosts, List.of(SampleRecords.withChunks(number, chunks)));
            try (HostChannel host = hosts.connect(to)) {
                for (int i = 0; i < chunks; i++)
                    host.ask(
                            new Request.PutChunk(
                                    NO_CREDENTIAL, SampleRecords.id(number), i, SampleRecords.chunk(number, i)),
                            Response.Holdings.class);
            }
        });
    }

    CompletableFuture<Void> read(boolean scan) {
        return start(hosts -> {
            long startedAt = scheduler.now();
            if (scan) {
                Slice slice = hosts.scan(SampleRecords.BOX, Optional.empty(), NO_CREDENTIAL, patience());
                var found = new HashMap<RecordId, Long>();
                note(
                        Stream.concat(slice.found().stream(), slice.floor().stream())
                                .toList(),
                        found);
                if (slice.next().isEmpty()) onRead(startedAt, found, slice.quorum());
            } else if (!isReading) {
                isReading = true;
                Page last = hosts.readToEnd(
                        process.random().nextBoolean() ? SampleRecords.ALL : SampleRecords.ALL.inlined(),
                        NO_CREDENTIAL,
                        cursor,
                        line -> line.version() > read.getOrDefault(line.id(), Holding.ABSENT),
                        patience(),
                        page -> note(page.found(), read));
                cursor = last.next();
                isReading = false;
                onRead(startedAt, read, last.complete());
            }
        });
    }

    private void onRead(long startedAt, Map<RecordId, Long> versions, Quorum quorum) {
        log.note(
                machine.name(),
                "has read "
                        + versions.keySet().stream()
                                .map(Id::revealPrefix)
                                .sorted()
                                .toList() + ": " + quorum.assurance());
        judge.onRead(machine.name(), startedAt, versions, quorum);
    }

    private void write(GroupClient hosts, List<Entry> entries) throws IOException {
        long offeredAt = scheduler.now();
        Quorum took = hosts.write(entries, NO_CREDENTIAL, patience()).took(entries);
        log.note(
                machine.name(),
                "has written "
                        + entries.stream()
                                .map(entry -> entry.id().revealPrefix())
                                .toList() + ": " + took.assurance());
        judge.onWritten(entries, offeredAt, took);
    }

    private Patience patience() {
        return switch (process.random().nextInt(3)) {
            case 0 -> Patience.all(LIMIT);
            case 1 -> Patience.confirmed(LIMIT);
            default -> new Patience(Assurance.CONFIRMED, Assurance.ALL, LIMIT);
        };
    }

    private CompletableFuture<Void> start(Use use) {
        var done = new CompletableFuture<Void>();
        process.start(() -> {
            if (group == null || !remembers)
                group = new GroupClient(network, new SampleRecords(), View.empty(first.group()), known);
            try {
                use.of(group);
            } catch (IOException _) {
                // A chunk has not arrived.
            }
            done.complete(null);
        });
        return done;
    }

    private static void note(List<Found> found, Map<RecordId, Long> versions) {
        for (Found each : found) versions.merge(each.entry().id(), each.entry().version(), Math::max);
    }
}
