package org.hollowmere.daemon.mail.box;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * Names one stored copy of a keyed message. Written to the hosts, it asks every run to show that copy and no other. It never
 * lets anything be erased.
 */
record KeyPin(MessageKey key, Position parcel, long seq) {
    /** Of their records, which are among the records of keys, and expire as those do. */
    static final long RECORD_VERSION = 1;

    static final int MAX_PER_RECORD = 4096;

    static KeyPin of(Parcel parcel, Parcel.Letter letter) {
        return new KeyPin(new MessageKey(letter.digest(), parcel.storedAt()), parcel.position(), letter.seq());
    }

    /** A message with its key that is stored by then repeats it. */
    long until() {
        return key.storedAt() + (parcel.isInDrop() ? MessageKey.LIFE_IN_DROP_MILLIS : MessageKey.LIFE_MILLIS);
    }

    boolean isSameCopy(KeyPin other) {
        return parcel.equals(other.parcel) && seq == other.seq;
    }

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
