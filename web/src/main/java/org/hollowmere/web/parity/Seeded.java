package org.hollowmere.web.parity;

import java.util.random.RandomGenerator;
import org.hollowmere.core.wire.Bytes;

/** The two class libraries draw bounded numbers in different ways, so this has its own. */
final class Seeded implements RandomGenerator {
    private long count;

    @Override
    public long nextLong() {
        return Bytes.scatter(count++);
    }

    @Override
    public long nextLong(long bound) {
        return (nextLong() >>> 1) % bound;
    }

    @Override
    public long nextLong(long origin, long bound) {
        return origin + nextLong(bound - origin);
    }

    @Override
    public int nextInt(int bound) {
        return (int) nextLong(bound);
    }

    @Override
    public int nextInt(int origin, int bound) {
        return (int) nextLong(origin, bound);
    }

    @Override
    public void nextBytes(byte[] bytes) {
        for (int i = 0; i < bytes.length; i += Long.BYTES)
            System.arraycopy(Bytes.of(nextLong()), 0, bytes, i, Math.min(Long.BYTES, bytes.length - i));
    }
}
