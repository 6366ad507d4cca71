package org.hollowmere.core.wire;

import org.jspecify.annotations.Nullable;

/**
 * A 32-byte identifier or key. Each kind has its own class, so that two kinds cannot be confused. {@link #toString}
 * hides the bytes, so they can leak only through a {@code reveal} method, which is easy to search for.
 *
 * <p>Each kind must itself declare that it is comparable. Only then does a {@link java.util.HashMap} keep colliding keys in
 * order, and so stay fast when a peer chooses them.
 */
public abstract class Id {
    public static final int SIZE = 32;

    private final long first;
    private final long second;
    private final long third;
    private final long fourth;

    protected Id(byte[] bytes) {
        if (bytes.length != SIZE) throw new IllegalArgumentException("expected 32 bytes");
        first = Bytes.i64(bytes, 0);
        second = Bytes.i64(bytes, 8);
        third = Bytes.i64(bytes, 16);
        fourth = Bytes.i64(bytes, 24);
    }

    public final byte[] reveal() {
        byte[] bytes = new byte[SIZE];
        Bytes.putI64(bytes, 0, first);
        Bytes.putI64(bytes, 8, second);
        Bytes.putI64(bytes, 16, third);
        Bytes.putI64(bytes, 24, fourth);
        return bytes;
    }

    /** The first eight bytes, which are enough to select one of a few ids that both sides already know. */
    public final long revealPrefix() {
        return first;
    }

    protected final int compareBytes(Id other) {
        if (first != other.first) return Long.compare(first, other.first);
        if (second != other.second) return Long.compare(second, other.second);
        return third != other.third ? Long.compare(third, other.third) : Long.compare(fourth, other.fourth);
    }

    @Override
    public final boolean equals(@Nullable Object other) {
        return other instanceof Id id && compareBytes(id) == 0 && id.getClass() == getClass();
    }

    @Override
    public final int hashCode() {
        return Long.hashCode(first);
    }

    @Override
    public final String toString() {
        return getClass().getSimpleName() + "[hidden]";
    }
}
