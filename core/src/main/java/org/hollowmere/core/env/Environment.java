package org.hollowmere.core.env;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;

/**
 * The cryptography, randomness, time and memory that nearly every part of a router needs. It holds no per-destination state.
 */
public record Environment(Crypto crypto, RandomGenerator random, Timers timers, NetworkTime time, MemoryPlan memory) {
    public Environment(Crypto crypto, RandomGenerator random, Timers timers, NetworkTime time) {
        this(crypto, random, timers, time, MemoryPlan.SHIPPED);
    }

    /** The same, with timers of a {@linkplain Timers#newScope new scope}. */
    public Environment newScope() {
        return new Environment(crypto, random, timers.newScope(), time, memory);
    }

    public long now() {
        return timers.now();
    }

    /** A random time between 0.5 and 1.5 times {@code millis}, so that routers' timers do not synchronise. */
    public long jitter(long millis) {
        return millis / 2 + random.nextLong(millis + 1);
    }

    public byte[] randomKey() {
        return Bytes.random(random, Crypto.KEY);
    }

    /** Up to {@code count} different elements of {@code from}, in random order. */
    public <T> List<T> sample(List<T> from, int count) {
        var pool = new ArrayList<>(from);
        int size = Math.min(count, pool.size());
        for (int i = 0; i < size; i++) Collections.swap(pool, i, random.nextInt(i, pool.size()));
        return new ArrayList<>(pool.subList(0, size));
    }
}
