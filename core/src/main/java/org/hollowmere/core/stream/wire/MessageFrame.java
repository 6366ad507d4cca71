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
    public static final int MAX_SIZE = HEADER + Message.MAX_KEY + Message.MAX_DATA;

    public static int sizeOf(Message message) {
        return HEADER + message.key().length + message.data().length;
    }

    public static MessageFrame read(byte[] bytes) throws Malformed {
        var in = new WireReader(bytes);
        long deadline = in.u32() * 1000;
        byte[] key = in.bytes(in.u8());
        if (key.length > Message.MAX_KEY || in.remaining() > Message.MAX_DATA) throw new Malformed("too large");
        return new MessageFrame(deadline, new Message(in.rest(), key));
    }

    public Fragment fragment(long seq, int index) {
        int size = sizeOf(message);
        int length = Fragment.length(size, index);
        var out = new WireWriter(length);
        if (index == 0) out.u32(deadline / 1000).u8(message.key().length).bytes(message.key());
        int from = Math.max(0, index * Fragment.MAX_BYTES - HEADER - message.key().length);
        out.bytes(message.data(), from, length - out.length());
        return new Fragment(seq, size, index, out.toBytes());
    }
}
