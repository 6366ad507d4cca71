package org.hollowmere.mail.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.store.Polling;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Its clock moves only while a request is on its way. */
@Timeout(240)
class WriteCombinerTest {
    private static final Address HOST = new Address(new byte[Address.SIZE]);

    private record Sent(int records, int credentialBytes, boolean sparesAHost) {}

    private final AtomicLong clock = new AtomicLong();
    private final List<Sent> sent = new CopyOnWriteArrayList<>();
    private final WriteCombiner combiner = new WriteCombiner(this::answer, clock::get);
    private volatile CompletableFuture<Void> mayAnswer = CompletableFuture.completedFuture(null);
    private volatile Duration roundTrip = Duration.ofMillis(500);

    @Test
    void onAnIdlePathEachWriteGoesAtOnceAndToAllHosts() throws Exception {
        for (int i = 0; i < 3; i++) assertThat(write(i)).containsExactly(SampleRecords.id(i));

        assertThat(sent).hasSize(3).containsOnly(new Sent(1, 1, false));
    }

    @Test
    void onACongestedOneWritesShareARequestAndEachGetsItsOwnReceipts() throws Exception {
        roundTrip = Duration.ofSeconds(5);
        write(0);
        List<FutureTask<List<RecordId>>> writes = startTenWrites();
        clock.addAndGet(roundTrip.toNanos());

        for (int i = 0; i < writes.size(); i++) assertThat(writes.get(i).get()).containsExactly(SampleRecords.id(i));
        assertThat(sent).containsExactly(new Sent(1, 1, false), new Sent(10, 10, true));
    }

    /** Each used to be a request of its own, which kept a mailbox that restarted in a surge from answering. */
    @Test
    void soDoThoseThatComeBeforeTheFirstAnswer() throws Exception {
        mayAnswer = new CompletableFuture<>();
        var first = new FutureTask<>(() -> write(0));
        Thread.ofPlatform().start(first);
        Polling.await("the first request", () -> !sent.isEmpty());
        List<FutureTask<List<RecordId>>> writes = startTenWrites();
        clock.addAndGet(Duration.ofSeconds(2).toNanos());
        Polling.await("the second request", () -> sent.size() > 1);
        mayAnswer.complete(null);

        first.get();
        for (FutureTask<List<RecordId>> write : writes) write.get();
        assertThat(sent).extracting(Sent::records).containsExactly(1, 10);
    }

    private List<FutureTask<List<RecordId>>> startTenWrites() throws Exception {
        List<FutureTask<List<RecordId>>> writes = IntStream.range(0, 10)
                .mapToObj(i -> new FutureTask<>(() -> write(i)))
                .toList();
        for (Runnable write : writes) {
            Thread thread = Thread.ofPlatform().start(write);
            Polling.await("the write to wait", () -> thread.getState() == Thread.State.TIMED_WAITING);
        }
        return writes;
    }

    private List<RecordId> write(long number) throws IOException {
        return combiner
                .write(List.of(SampleRecords.record(number)), new byte[1], Duration.ofMinutes(1))
                .holdings()
                .values()
                .stream()
                .flatMap(List::stream)
                .map(Holding::id)
                .toList();
    }

    private Receipts answer(List<Entry> entries, byte[] credential, Patience patience) {
        sent.add(new Sent(
                entries.size(), credential.length, !patience.hedgeAfter().isZero()));
        mayAnswer.join();
        clock.addAndGet(roundTrip.toNanos());
        return new Receipts(
                new Quorum(Map.of(), Map.of()),
                Map.of(HOST, entries.stream().map(it -> Holding.absent(it.id())).toList()));
    }
}
