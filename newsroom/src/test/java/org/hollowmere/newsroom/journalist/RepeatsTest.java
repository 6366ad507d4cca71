package org.hollowmere.newsroom.journalist;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.hollowmere.core.wire.Id;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.SeenTips;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;
import org.junit.jupiter.api.Test;

class RepeatsTest {
    private static final ThreadId THREAD = new ThreadId(new byte[Id.SIZE]);

    @Test
    void aStrangersListsOfSeenTipsAreNotCopied() {
        SeenTips longest =
                SeenTips.of(IntStream.range(-127, 0).mapToObj(RepeatsTest::id).toList());
        List<Entry> thread =
                IntStream.range(0, 5_000).mapToObj(n -> tip(n, n + 1, longest)).toList();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        // The first call also loads classes and links lambdas, which allocates megabytes.
        var _ = Repeats.in(IntStream.range(0, 50)
                .mapToObj(n -> tip(5_000 + n, n + 1, longest))
                .toList());

        long before = threads.getCurrentThreadAllocatedBytes();
        int size = Repeats.in(thread).size();
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(size).isEqualTo(thread.size());
        assertThat(allocated / thread.size()).isLessThan(2_000);
    }

    @Test
    void aTipIsNoRepeatOfOneThatHadSeenItWhateverTheirOrder() {
        Entry seen = tip(1, 7, SeenTips.of(List.of()));
        Entry later = tip(0, 7, SeenTips.of(List.of(seen.id())));

        assertThat(Repeats.in(List.of(seen, later))).hasSize(2);
    }

    private static Entry tip(int number, long fingerprint, SeenTips seen) {
        return new Entry(
                id(number), THREAD, 0, 1, number, 0, number, false, Set.of(), null, fingerprint, seen, 1, 0, "");
    }

    private static ItemId id(int number) {
        return new ItemId(ByteBuffer.allocate(Id.SIZE).putInt(number).array());
    }
}
