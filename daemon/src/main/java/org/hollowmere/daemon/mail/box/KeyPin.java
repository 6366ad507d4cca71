package org.hollowmere.daemon.mail.box;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * Names the letter that a reader is shown of those with one key. It is written first, so that every later run shows the same
 * one, although another may have turned up ahead of it.
 */
record KeyPin(MessageKey key, Position parcel, long seq) {
    /** Of their records, which are among the records of keys, and expire as those do. */
    static final long RECORD_VERSION = 1;

    static final int MAX_PER_RECORD = 4096;

    static byte[] toBytes(List<KeyPin> pins) {
        var out = new WireWriter();
        for (KeyPin pin : pins) pin.key.write(out).bytes(pin.parcel.toBytes()).i64(pin.seq);
        return out.toBytes();
    }

    static List<KeyPin> parse(byte[] bytes) throws Malformed {
        var pins = new ArrayList<KeyPin>();
        for (var in = new WireReader(bytes); in.remaining() > 0; )
            pins.add(new KeyPin(MessageKey.read(in), Position.read(in), in.i64()));
        return pins;
    }
}
