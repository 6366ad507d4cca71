package org.hollowmere.core.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.random.RandomGenerator;

/** Big-endian fields read and written in place, for the paths that must not allocate. */
public final class Bytes {
    /** The web page has no VarHandles, and replaces the four methods that use these. */
    private static final class Views {
        static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
        static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    }

    private Bytes() {}

    public static int u16(byte[] bytes, int at) {
        return (bytes[at] & 0xff) << 8 | (bytes[at + 1] & 0xff);
    }

    public static int i32(byte[] bytes, int at) {
        return (int) Views.INT.get(bytes, at);
    }

    public static long i64(byte[] bytes, int at) {
        return (long) Views.LONG.get(bytes, at);
    }

    public static void putU16(byte[] bytes, int at, int value) {
        bytes[at] = (byte) (value >>> 8);
        bytes[at + 1] = (byte) value;
    }

    public static void putI32(byte[] bytes, int at, int value) {
        Views.INT.set(bytes, at, value);
    }

    public static void putI64(byte[] bytes, int at, long value) {
        Views.LONG.set(bytes, at, value);
    }

    public static byte[] of(long value) {
        byte[] bytes = new byte[Long.BYTES];
        putI64(bytes, 0, value);
        return bytes;
    }

    public static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }

    public static byte[] random(RandomGenerator random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    /** Mixes the bits of a number with one step of SplitMix64. It is not a cryptographic hash. */
    public static long scatter(long value) {
        long mixed = value + 0x9e3779b97f4a7c15L;
        mixed = (mixed ^ mixed >>> 30) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94d049bb133111ebL;
        return mixed ^ mixed >>> 31;
    }
}
