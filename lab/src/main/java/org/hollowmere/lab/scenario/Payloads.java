package org.hollowmere.lab.scenario;

import java.util.function.IntUnaryOperator;
import org.hollowmere.core.wire.Bytes;

/**
 * The bytes of messages. Each begins with its conversation and index, and the rest follows from those, its size, its
 * two ends and the seed, so a receiver can check every byte without contacting the sender.
 *
 * @param addressOf gives the same number for all the destinations that share an address
 */
public record Payloads(long seed, IntUnaryOperator addressOf) {
    /** A smaller size in a scenario is raised to this, the label and four bytes that check it. */
    static final int MIN_SIZE = 16;

    private static final int LABEL = Long.BYTES + Integer.BYTES;
    private static final long STEP = 0x9e3779b97f4a7c15L;

    public byte[] make(Conversation conversation, int index) {
        int size = conversation.sizes()[index];
        byte[] bytes = new byte[size];
        Bytes.putI64(bytes, 0, conversation.id());
        Bytes.putI32(bytes, Long.BYTES, index);
        long start = start(bytes, conversation.from(), conversation.to());
        int at = LABEL;
        for (; at + Long.BYTES <= size; at += Long.BYTES) Bytes.putI64(bytes, at, word(start, at));
        for (; at < size; at++) bytes[at] = (byte) word(start, at);
        return bytes;
    }

    /**
     * Whether these are exactly the bytes of a message from one destination to another. Only then is the label true.
     */
    public boolean isIntact(byte[] bytes, int from, int to) {
        if (bytes.length < MIN_SIZE) return false;
        long start = start(bytes, from, to);
        long wrong = 0;
        int at = LABEL;
        for (; at + Long.BYTES <= bytes.length; at += Long.BYTES) wrong |= Bytes.i64(bytes, at) ^ word(start, at);
        for (; at < bytes.length; at++) wrong |= bytes[at] ^ (byte) word(start, at);
        return wrong == 0;
    }

    public static long conversationOf(byte[] intact) {
        return Bytes.i64(intact, 0);
    }

    public static int indexOf(byte[] intact) {
        return Bytes.i32(intact, Long.BYTES);
    }

    private long start(byte[] bytes, int from, int to) {
        long ends = SeededRandom.mix(
                SeededRandom.mix(seed) + ((long) addressOf.applyAsInt(from) << 32) + addressOf.applyAsInt(to));
        return SeededRandom.mix(
                SeededRandom.mix(ends + conversationOf(bytes)) + ((long) indexOf(bytes) << 32) + bytes.length);
    }

    private static long word(long start, int at) {
        return SeededRandom.mix(start + at * STEP);
    }
}
