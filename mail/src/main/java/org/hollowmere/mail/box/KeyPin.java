package org.hollowmere.mail.box;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.store.wire.Suite;

/** Names one stored copy of a keyed message. */
record KeyPin(MessageKey key, Position parcel, long seq) {

    static KeyPin of(Parcel parcel, Parcel.Letter letter) {
        return new KeyPin(new MessageKey(letter.digest(), parcel.storedAt()), parcel.position(), letter.seq());
    }

    /** A message with its key that is stored by then repeats it. */
    long until() {
        return key.storedAt() + (parcel.isInDrop() ? MessageKey.LIFE_IN_DROP_MILLIS : MessageKey.LIFE_MILLIS);
    }

    /** That under which it is shown once it has been detached from its stream. */
    String ownLabel() {
        return StreamLabels.of(Bytes.i64(Suite.hash("mail repeat", parcel.toBytes(), Bytes.of(seq)), 0));
    }

    /** Whether two copies with one digest are so close in time that one repeats the other. */
    boolean overlaps(KeyPin other) {
        return key.storedAt() <= other.until() && other.key.storedAt() <= until();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof KeyPin it && parcel.equals(it.parcel) && seq == it.seq;
    }

    @Override
    public int hashCode() {
        return Objects.hash(parcel, seq);
    }

    static KeyPin read(WireReader in) throws Malformed {
        return new KeyPin(MessageKey.read(in), Position.read(in), in.i64());
    }

    WireWriter write(WireWriter out) {
        return key.write(out).bytes(parcel.toBytes()).i64(seq);
    }

    static byte[] toBytes(List<KeyPin> pins) {
        var out = new WireWriter();
        for (KeyPin pin : pins) pin.write(out);
        return out.toBytes();
    }

    static List<KeyPin> parse(byte[] bytes) throws Malformed {
        var pins = new ArrayList<KeyPin>();
        for (var in = new WireReader(bytes); in.remaining() > 0; ) pins.add(read(in));
        return pins;
    }
}
