package org.hollowmere.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.client.Watch;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchTest {
    private static final byte[] CREDENTIAL = {1};
    private static final Duration LIMIT = Duration.ofMinutes(2);
    private static final Selection BOX = Selection.of(List.of(SampleRecords.KIND), List.of(SampleRecords.BOX));

    private final AtomicInteger refused = new AtomicInteger();
    private final SampleRecords policy = new SampleRecords() {
        @Override
        public Optional<Selection> mayList(Address caller, Selection selection, byte[] credential, boolean serving) {
            if (credential.length > 0) return Optional.of(selection);
            refused.incrementAndGet();
            return Optional.empty();
        }
    };
    private FakeGroup group;
    private GroupClient client;
    private Watch watch;

    @BeforeEach
    void begin(@TempDir Path folder) throws Exception {
        group = new FakeGroup(folder, _ -> policy);
        client = group.client(policy);
        write(List.of(SampleRecords.record(0)));
        watch = client.watch(BOX, CREDENTIAL);
        for (int host = 0; host < 3; host++) {
            Watch.News first = watch.next(LIMIT).orElseThrow();
            assertThat(first.entries()).as("the backlog").isEmpty();
            assertThat(first.mayHaveMissed()).isTrue();
        }
    }

    @AfterEach
    void stop() throws IOException {
        watch.close();
        client.close();
        group.close();
    }

    @Test
    void aRecordComesInTheAnswerThatItsHostHasHeld() throws Exception {
        Polling.await("the hosts to hold it", () -> group.network.held.get() >= 3);
        Entry record = SampleRecords.record(1);

        write(List.of(record));

        for (int host = 0; host < 3; host++) {
            Watch.News news = watch.next(LIMIT).orElseThrow();
            assertThat(news.entries()).map(Entry::bytes).containsExactly(record.bytes());
            assertThat(news.mayHaveMissed()).isFalse();
        }
    }

    @Test
    void aBurstComesOnceAndInOrder() throws Exception {
        List<Entry> burst = LongStream.range(1, 200)
                .mapToObj(i -> SampleRecords.record(i, new byte[(int) i * 10]))
                .toList();
        write(burst);

        var ids = new ArrayList<RecordId>();
        while (ids.size() < burst.size()) {
            Watch.News news = nextOf(0);
            news.entries().forEach(it -> ids.add(it.id()));
            ids.addAll(news.omitted());
        }

        assertThat(ids)
                .isEqualTo(group.host(0).read(disk -> disk.list(BOX, 1, 999)).stream()
                        .map(it -> it.id())
                        .toList());
    }

    @Test
    void aLongRecordIsOnlyAnnounced() throws Exception {
        write(List.of(SampleRecords.record(1, new byte[20_000])));

        Watch.News news = nextOf(0);

        assertThat(news.entries()).isEmpty();
        assertThat(news.omitted()).hasSize(1);
    }

    @Test
    void itGoesOnAtAHostsReplacement() throws Exception {
        group.kill(0);
        int next = group.replace(0, false);
        group.start(next);
        group.awaitServing(next);
        write(List.of(SampleRecords.record(1)));
        assertThat(nextOf(next).mayHaveMissed()).isTrue();

        write(List.of(SampleRecords.record(2)));

        assertThat(nextOf(next).entries()).map(Entry::id).containsExactly(SampleRecords.id(2));
    }

    @Test
    void aCallerWhoMayNotListIsToldNothing() throws Exception {
        try (Watch stranger = client.watch(BOX, new byte[0])) {
            while (refused.get() < 9)
                assertThat(stranger.next(Duration.ofMillis(20))).isEmpty();
        }
    }

    private Watch.News nextOf(int host) throws IOException {
        while (true) {
            Watch.News news = watch.next(LIMIT).orElseThrow();
            if (news.host().equals(group.address(host))) return news;
        }
    }

    private void write(List<Entry> entries) throws IOException {
        assertThat(client.write(entries, CREDENTIAL, new Patience(Assurance.ALL, Assurance.ALL, LIMIT))
                        .took(entries)
                        .assurance())
                .isEqualTo(Assurance.ALL);
    }
}
