package org.hollowmere.core.stream;

/**
 * What an application sends. A mailbox stores two messages with the same non-empty {@code key} only once.
 *
 * @param header what the sender's router tells the receiver's about it. Mostly it is empty.
 */
public record Message(byte[] data, byte[] key, byte[] header) {
    public static final int MAX_DATA = 1 << 20;
    public static final int MAX_KEY = 32;
    public static final int MAX_HEADER = 2048;

    private static final byte[] NONE = {};

    public Message(byte[] data, byte[] key) {
        this(data, key, NONE);
    }

    public Message(byte[] data) {
        this(data, NONE, NONE);
    }

    public Message withHeader(byte[] other) {
        return new Message(data, key, other);
    }
}
