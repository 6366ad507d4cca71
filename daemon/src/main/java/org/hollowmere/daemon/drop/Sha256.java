package org.hollowmere.daemon.drop;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Chosen because both ends can check a file against {@code sha256sum}. */
final class Sha256 {
    static final int SIZE = 32;

    private Sha256() {}

    static byte[] of(byte[] bytes) {
        return start().digest(bytes);
    }

    /** Copies exactly {@code length} bytes, and returns their hash. */
    static byte[] copy(InputStream in, long length, OutputStream out) throws IOException {
        MessageDigest hash = start();
        byte[] buffer = new byte[64 << 10];
        for (long left = length; left > 0; ) {
            int count = in.read(buffer, 0, (int) Math.min(buffer.length, left));
            if (count < 0) throw new EOFException("the file is shorter than it was");
            hash.update(buffer, 0, count);
            out.write(buffer, 0, count);
            left -= count;
        }
        return hash.digest();
    }

    private static MessageDigest start() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
