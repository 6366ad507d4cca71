package org.hollowmere.mail.drop;

import java.util.Arrays;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.wire.Suite;

/** The public key by which hosts know a drop: its owner's address, blinded. It names the drop's boxes and records. */
public final class DropKey extends Id implements Comparable<DropKey> {
    /** A name begins with one of these in ASCII, so that a host can tell from the name alone who may see what it names. */
    private static final String ANY = "drop";

    private static final String LETTERS = ANY + "mail";
    private static final String PASSES = ANY + "pass";
    private static final String OTHERS = ANY + "rest";
    private static final String CARD = ANY + "card";
    private static final String REGISTRATION = ANY + "open";

    public DropKey(byte[] bytes) {
        super(bytes);
    }

    public static boolean isOfAnyDrop(Tag box) {
        return has(box, LETTERS) || has(box, PASSES) || has(box, OTHERS);
    }

    /** From any of the drop's boxes, or its card. */
    public static RecordId registrationOf(Id name) {
        return new RecordId(renamed(name.reveal(), REGISTRATION));
    }

    public static Position positionOf(RecordId letter) {
        byte[] id = letter.reveal();
        int at = RecordId.SIZE - Position.SIZE;
        return new Position(Integer.toUnsignedLong(Bytes.i32(id, at)), Bytes.i64(id, at + 4), Bytes.i64(id, at + 12));
    }

    public Tag letters() {
        return new Tag(name(LETTERS));
    }

    public Tag passes() {
        return new Tag(name(PASSES));
    }

    public RecordId card() {
        return new RecordId(name(CARD));
    }

    public RecordId letter(Position position) {
        return new RecordId(new WireWriter()
                .bytes(Suite.hash("drop letter id", reveal()), 0, RecordId.SIZE - Position.SIZE)
                .bytes(position.toBytes())
                .toBytes());
    }

    /** For what nobody lists. */
    Tag others() {
        return new Tag(name(OTHERS));
    }

    private byte[] name(String prefix) {
        return renamed(Suite.hash("drop name", reveal()), prefix);
    }

    private static byte[] renamed(byte[] name, String prefix) {
        System.arraycopy(Bytes.ascii(prefix), 0, name, 0, prefix.length());
        return name;
    }

    private static boolean has(Id name, String prefix) {
        return Arrays.equals(name.reveal(), renamed(name.reveal(), prefix));
    }

    @Override
    public int compareTo(DropKey other) {
        return compareBytes(other);
    }
}
