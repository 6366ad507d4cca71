package org.hollowmere.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.HostChannel;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.rpc.RpcTransport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What only one of two machines with the same key has. Calls to their address reach the other. */
@Execution(ExecutionMode.CONCURRENT)
class HandoverTest {
    private static final byte[] NO_CREDENTIAL = {};
    private static final int CHUNKS = 20;

    /** More than one page of the log, whose last record has chunks. */
    private static final int RECORDS = Entry.MAX_BATCH + 10;

    private final SampleRecords policy = new SampleRecords();
    private FakeGroup group;
    private GroupClient client;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        group = new FakeGroup(folder, _ -> policy);
        client = group.client(policy);
    }

    @AfterEach
    void stop() throws IOException {
        client.close();
        group.close();
    }

    @Test
    void anOustedTwinHandsOverItsRecordsAndChunksBeforeItMayBeSwitchedOff() throws Exception {
        writeOnlyToTheFirstHost();
        group.host(0).onDuplicated(true);
        group.start(group.twinOf(0));
        group.network.tap = (_, _, _) -> {};

        group.awaitState(0, Standing.State.OUSTED);
        Polling.await("the handover", () -> !isHandingOver(0));
        group.kill(0);

        assertHasEverything(1);
        assertHasEverything(2);
    }

    @Test
    void soDoesOneThatHoldsTheSeatWhileCallsReachItsTwin() throws Exception {
        writeOnlyToTheFirstHost();
        group.network.services.remove(group.address(0));
        group.host(0).onDuplicated(true);
        group.network.tap = (_, _, _) -> {};

        Polling.await("the handover", () -> !isHandingOver(0));

        assertHasEverything(1);
        assertHasEverything(2);
    }

    @Test
    void itWarnsForAsLongAsOneHostLacksThem() throws Exception {
        writeOnlyToTheFirstHost();
        group.kill(2);
        group.network.services.remove(group.address(0));
        group.host(0).onDuplicated(true);
        group.network.tap = (_, _, _) -> {};

        Polling.await("the second host to have all", () -> holding(1, RECORDS).whole());

        assertThat(isHandingOver(0)).isTrue();
    }

    @Test
    void aStrangerCanHandNothingOver() throws Exception {
        try (HostChannel host = client.connect(group.address(0))) {
            for (Request request : List.of(
                    new Request.TakeRecords(List.of(SampleRecords.record(1).bytes())),
                    new Request.TakeChunk(SampleRecords.id(1), 0, Entry.NEVER, SampleRecords.chunk(1, 0)))) {
                assertThatThrownBy(() -> host.ask(request, Response.Holdings.class))
                        .hasMessage("not_allowed");
            }
        }
        assertThat(holding(0, 1).isAbsent()).isTrue();
    }

    /** It leaves the hosts cut off from each other. */
    private void writeOnlyToTheFirstHost() throws Exception {
        RpcTransport writer = group.network.join();
        group.network.tap = (from, _, _) -> {
            if (!from.equals(writer.address())) throw new IOException("cut off");
        };
        try (var host = new HostChannel(writer, group.address(0), group::seatings, _ -> {})) {
            List<byte[]> records = LongStream.rangeClosed(1, RECORDS)
                    .mapToObj(n -> n < RECORDS ? SampleRecords.record(n) : SampleRecords.withChunks(n, CHUNKS))
                    .map(Entry::bytes)
                    .toList();
            for (List<byte[]> half : List.of(records.subList(0, RECORDS / 2), records.subList(RECORDS / 2, RECORDS)))
                host.ask(new Request.Put(NO_CREDENTIAL, half), Response.Holdings.class);
            for (int i = 0; i < CHUNKS; i++) {
                host.ask(
                        new Request.PutChunk(
                                NO_CREDENTIAL, SampleRecords.id(RECORDS), i, SampleRecords.chunk(RECORDS, i)),
                        Response.Holdings.class);
            }
        }
    }

    private boolean isHandingOver(int host) {
        return group.host(host).status().warnings().contains(HostStatus.Warning.HANDING_OVER);
    }

    private void assertHasEverything(int host) throws IOException {
        assertThat(group.host(host).status().records()).isEqualTo(RECORDS);
        assertThat(holding(host, RECORDS).chunks()).isEqualTo(CHUNKS);
    }

    private Holding holding(int host, long number) throws IOException {
        return group.host(host).read(disk -> disk.holding(SampleRecords.id(number)));
    }
}
