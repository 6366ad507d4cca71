package org.hollowmere.core.stream;

/** What an application sends. A mailbox stores two messages with the same non-empty {@code key} only once. */
public record Message(byte[] data, byte[] key) {
    public static final int MAX_DATA = 1 << 20;
    public static final int MAX_KEY = 32;

    public Message(byte[] data) {
        this(data, new byte[0]);
    }
}
