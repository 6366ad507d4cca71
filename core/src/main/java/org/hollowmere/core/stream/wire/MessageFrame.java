package org.hollowmere.core.stream.wire;

import org.hollowmere.core.stream.Message;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * A message as it is transmitted, with the network time after which it must not be given to the application. The
 * deadline is sent in whole seconds, so that it does not fingerprint the sender's clock.
 */
public record MessageFrame(long deadline, Message message) {
    static final int HEADER = 5;
    /** What a message without a {@link Message#header} adds to its data, at most. */
    public static final int OVERHEAD = HEADER + Message.MAX_KEY;

    public static final int MAX_SIZE = OVERHEAD + Short.BYTES + Message.MAX_HEADER + Message.MAX_DATA;

    /** In the byte that has the key's length. */
    private static final int HAS_HEADER = 0x80;

    public static int sizeOf(Message message) {
        int header = message.header().length;
        return HEADER + message.key().length + (header == 0 ? 0 : Short.BYTES + header) + message.data().length;
    }

    public static MessageFrame read(byte[] bytes) throws Malformed {
        var in = new WireReader(bytes);
        long deadline = in.u32() * 1000;
        int parts = in.u8();
        byte[] key = in.bytes(parts & ~HAS_HEADER);
        byte[] header = (parts & HAS_HEADER) == 0 ? new byte[0] : in.blob();
        if (key.length > Message.MAX_KEY || header.length > Message.MAX_HEADER || in.remaining() > Message.MAX_DATA)
            throw new Malformed("too large");
        return new MessageFrame(deadline, new Message(in.rest(), key, header));
    }

    public Fragment fragment(long seq, int index) {
        int size = sizeOf(message);
        int count = Fragment.count(size);
        if (index >= count) {
            byte[] parity =
                    Parity.encode(count, index - count, i -> fragment(seq, i).bytes());
            return new Fragment(seq, size, index, parity);
        }
        int length = Fragment.length(size, index);
        int from = index * Fragment.MAX_BYTES;
        int dataAt = size - message.data().length;
        var out = new WireWriter(length);
        if (from < dataAt) out.bytes(beforeData(dataAt), from, Math.min(length, dataAt - from));
        out.bytes(message.data(), Math.max(0, from - dataAt), length - out.length());
        return new Fragment(seq, size, index, out.toBytes());
    }

    private byte[] beforeData(int length) {
        boolean hasHeader = message.header().length > 0;
        var out = new WireWriter(length)
                .u32(deadline / 1000)
                .u8(message.key().length | (hasHeader ? HAS_HEADER : 0))
                .bytes(message.key());
        return (hasHeader ? out.blob(message.header()) : out).toBytes();
    }
}
