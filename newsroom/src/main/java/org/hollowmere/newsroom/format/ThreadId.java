package org.hollowmere.newsroom.format;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.store.wire.Suite;

/** The hash of a thread's {@link ThreadKeys}. Hosts never see it. */
public final class ThreadId extends Id implements Comparable<ThreadId> {
    private static final int WORDS = 3;

    public ThreadId(byte[] bytes) {
        super(bytes);
    }

    /** A made-up name, the same on every desk. */
    public String name() {
        byte[] hash = Suite.hash("thread name", reveal());
        return IntStream.range(0, WORDS)
                .mapToObj(i -> Words.ALL.get(Bytes.u16(hash, 2 * i) % Words.ALL.size()))
                .collect(Collectors.joining("-"));
    }

    @Override
    public int compareTo(ThreadId other) {
        return compareBytes(other);
    }
}
