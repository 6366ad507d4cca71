package org.hollowmere.lab.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.hollowmere.attachment.Attachment;

/** The bytes of a transfer, which both ends can work out. They repeat after a prime length, so a misplaced piece shows. */
record Payload(long length) implements Attachment {
    private static final byte[] PERIOD = new byte[1_000_003];
    private static final int PIECE = 64 << 10;

    static {
        new SplittableRandom(1).nextBytes(PERIOD);
    }

    /** Fails as soon as it is given a wrong byte, or one too many. */
    final class Check extends OutputStream {
        private long position;

        @Override
        public void write(int oneByte) throws IOException {
            write(new byte[] {(byte) oneByte});
        }

        @Override
        public synchronized void write(byte[] bytes, int start, int count) throws IOException {
            if (position + count > length
                    || !Arrays.equals(bytes, start, start + count, read(position, count), 0, count))
                throw new IOException("wrong bytes after " + position);
            position += count;
        }

        synchronized boolean isComplete() {
            return position == length;
        }

        void requireComplete() throws IOException {
            if (!isComplete()) throw new IOException("cut short after " + position + " bytes");
        }
    }

    @Override
    public String name() {
        return "payload";
    }

    @Override
    public byte[] read(long offset, int count) {
        byte[] bytes = new byte[count];
        for (int at = 0; at < count; ) {
            int from = (int) ((offset + at) % PERIOD.length);
            int run = Math.min(count - at, PERIOD.length - from);
            System.arraycopy(PERIOD, from, bytes, at, run);
            at += run;
        }
        return bytes;
    }

    /** Up to {@code most} bytes. */
    byte[] pieceAt(long offset, int most) {
        return read(offset, (int) Math.min(most, length - offset));
    }

    void writeTo(OutputStream out) throws IOException {
        for (long at = 0; at < length; at += PIECE) out.write(pieceAt(at, PIECE));
    }

    /** Returns at its last byte. */
    void expectFrom(InputStream in) throws IOException {
        var check = new Check();
        byte[] buffer = new byte[PIECE];
        for (int count; !check.isComplete() && (count = in.read(buffer)) >= 0; ) check.write(buffer, 0, count);
        check.requireComplete();
    }
}
