package org.hollowmere.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.rpc.Timeouts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a host that comes back must fetch before it serves, and what it need not. */
class CatchingUpTest {
    private static final Duration LONG = Duration.ofMinutes(5);

    private final AtomicInteger checked = new AtomicInteger();
    private final Set<Address> askedForRecords = ConcurrentHashMap.newKeySet();
    private final Set<RecordId> withheld = ConcurrentHashMap.newKeySet();
    private final List<CompletableFuture<Void>> mayAnswer =
            List.of(new CompletableFuture<>(), new CompletableFuture<>());
    private FakeGroup group;
    private GroupClient client;

    /** Host 2 is down, and the client never reaches it. Its requests for records wait until their donor may answer. */
    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        group = new FakeGroup(folder, key -> new SampleRecords() {
            @Override
            public void verifyCopy(Entry entry) {
                if (key.address().equals(key.view().hosts().getLast())) checked.incrementAndGet();
            }
        });
        group.kill(2);
        Timeouts usual = group.network.timeouts;
        group.network.timeouts = new Timeouts(usual.retry(), usual.straggler(), LONG, LONG);
        client = group.client(new SampleRecords());
        group.network.tap = (from, to, request) -> {
            if (from.equals(client.network().address()) && to.equals(group.address(2)))
                throw new IOException("not_found");
            if (!from.equals(group.address(2)) || !(parse(request) instanceof Request.Get get)) return;
            askedForRecords.add(to);
            mayAnswer.get(to.equals(group.address(0)) ? 0 : 1).join();
            if (get.ids().stream().anyMatch(withheld::contains)) throw new IOException("timeout");
        };
    }

    @AfterEach
    void stop() throws IOException {
        mayAnswer.forEach(it -> it.complete(null));
        client.close();
        group.close();
    }

    @Test
    void aHostServesWithoutTheMailThatHasArrivedMeanwhileButNotWithoutWhatErasedOlderMail() throws Exception {
        write(List.of(SampleRecords.record(1), SampleRecords.record(2)));
        restartUntilBothDonorsAreAsked();
        withheld.add(SampleRecords.id(3));
        write(List.of(SampleRecords.record(3), SampleRecords.floor(1)));
        mayAnswer.forEach(it -> it.complete(null));

        group.awaitServing(2);
        assertThat(has(SampleRecords.record(2))).isTrue();
        assertThat(has(SampleRecords.floor(1))).isTrue();

        withheld.clear();
        Polling.await("the rest", () -> has(SampleRecords.record(3)));
    }

    @Test
    void aHostServesThoughSomethingThatItHasListedIsErasedBeforeEveryFetch() throws Exception {
        var last = new AtomicInteger(1);
        write(List.of(SampleRecords.tombstone(1)));
        group.network.tap = (from, to, request) -> {
            if (from.equals(client.network().address()) && to.equals(group.address(2)))
                throw new IOException("not_found");
            if (!from.equals(group.address(2)) || !(parse(request) instanceof Request.Get)) return;
            int erased = last.getAndIncrement();
            var put = new Request.Put(
                    new byte[0],
                    List.of(
                            SampleRecords.floor(erased).bytes(),
                            SampleRecords.tombstone(erased + 1L).bytes()));
            for (int donor : List.of(0, 1))
                group.host(donor)
                        .answer(client.network().address(), new Request.Envelope(group.seatings(), put).toBytes());
        };
        group.start(2);

        group.awaitServing(2);
        assertThat(has(SampleRecords.floor(1))).isTrue();
    }

    @Test
    void aDonorThatStallsHoldsUpNoRecordAndIsNotAskedForWhatTheOtherHasGiven() throws Exception {
        for (int first = 0; first < 60; first += 10) {
            write(LongStream.range(first, first + 10)
                    .mapToObj(number -> SampleRecords.record(number, new byte[100_000]))
                    .toList());
        }
        restartUntilBothDonorsAreAsked();
        mayAnswer.getFirst().complete(null);
        Polling.await("one donor's records", () -> group.host(2).status().records() == 60);
        mayAnswer.getLast().complete(null);

        group.awaitServing(2);
        assertThat(checked)
                .as("up to four answers of two records were on their way")
                .hasValueBetween(60, 60 + 4 * 2);
    }

    @Test
    void aHostThatWaitsForADeadDonorGoesOnCopyingFromTheOther() throws Exception {
        write(List.of(SampleRecords.record(1)));
        group.kill(1);
        mayAnswer.getFirst().complete(null);
        group.start(2);
        group.awaitState(2, Standing.State.CATCHING_UP);
        Polling.await("the older record", () -> has(SampleRecords.record(1)));

        var _ = client.write(
                List.of(SampleRecords.record(2)),
                new byte[0],
                new Patience(Assurance.ONE_HOST, Assurance.ONE_HOST, LONG));
        Polling.await("the newer record", () -> has(SampleRecords.record(2)));
        assertThat(group.host(2).standing().state()).isEqualTo(Standing.State.CATCHING_UP);
    }

    private void restartUntilBothDonorsAreAsked() throws Exception {
        group.start(2);
        Polling.await("both donors to be asked", () -> askedForRecords.size() == 2);
    }

    private void write(List<Entry> entries) throws IOException {
        assertThat(client.write(entries, new byte[0], new Patience(Assurance.CONFIRMED, Assurance.CONFIRMED, LONG))
                        .took(entries)
                        .assurance())
                .isEqualTo(Assurance.CONFIRMED);
    }

    private boolean has(Entry entry) throws IOException {
        return group.host(2).read(disk -> disk.get(entry.id())).isPresent();
    }

    private Request parse(byte[] request) {
        try {
            return Request.Envelope.parse(request, group.seatings()).request();
        } catch (Malformed e) {
            throw new AssertionError(e);
        }
    }
}
