package org.hollowmere.mail.drop;

import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.record.Chunks;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/** A drop's records as hosts see them. Only a registration names the tenant, and no sender is shown that. */
public final class DropFormat {
    /** A sender has given up within a minute of a letter's time, and the rest is for clocks. Hosts admit none later. */
    public static final long LATEST_MILLIS = 70_000;

    /** A letter that is paid for with a proof of work. */
    public static final int PAID = 16;
    /** A letter with a {@link Pass}. */
    public static final int FREE = 17;
    /** Takes the place of a letter. */
    public static final int ERASURE = 18;
    /** The key that letters are sealed to. */
    public static final int CARD = 19;
    /** A pass for another drop, which the owner keeps here, sealed. */
    public static final int KEPT_PASS = 20;
    /** Says whose quota the drop uses, and whether it is open. */
    public static final int REGISTRATION = 21;

    /** The version of an erasure of what was never shown. That of an acknowledged letter is a tombstone. */
    public static final long DISCARDED = Entry.TOMBSTONE - 1;

    /** Until a host has found the registration. */
    public static final Tag NO_TENANT = Tag.numbered(REGISTRATION);

    /** The rest of its first day, and thirty more. */
    static final int DAYS_KEPT = 31;

    static final int FIELDS_AT = Crypto.SIGNATURE + 2 + Crypto.KEY;

    /** It stands where a mailbox's own records have their version, which is below 128. */
    private static final int VERSION = 0x81;
    /** An erasure outlives its letter, also at a host whose clock is days behind. */
    private static final int ERASURE_DAYS = 8;
    /** Roughly what a host's row and its indexes take besides the record. */
    private static final int ROW_BYTES = 400;

    private static final int MAX_OWNERS_BYTES = 2048;
    private static final String OWNERS = "drop record";

    private DropFormat() {}

    public static boolean isOfDrop(byte[] record) {
        return record.length > FIELDS_AT && record[Crypto.SIGNATURE] < 0;
    }

    public static boolean isLetter(Entry entry) {
        return entry.kind() == PAID || entry.kind() == FREE;
    }

    /** A proof of work is left to {@link Postage}, since it takes a millisecond or two. */
    public static Entry verify(byte[] record) throws Malformed {
        var in = new WireReader(record);
        byte[] proof = in.bytes(Crypto.SIGNATURE);
        Encoding.version(in, VERSION, VERSION);
        int kind = in.u8();
        var key = new DropKey(in.bytes(Crypto.KEY));
        boolean isLetter = kind == PAID || kind == FREE;
        if (record.length > (isLetter ? Entry.MAX_BYTES : MAX_OWNERS_BYTES))
            throw new Malformed("a record is too long");
        if (!isLetter) {
            Suite.verify(key.reveal(), proof, OWNERS, Arrays.copyOfRange(record, proof.length, record.length));
            return ownersEntry(kind, key, in, record);
        }
        Pass.Certificate pass = kind == FREE ? Pass.Certificate.read(in, key) : null;
        Entry entry = letter(kind, key, Envelope.read(key, in).position(), record);
        if (pass == null) Postage.verifyForm(proof);
        else pass.verifyUse(entry.id(), proof);
        return entry;
    }

    /** The day on which a letter is erased unread. */
    public static int expiry(Position letter) {
        return Days.of(1000 * letter.began()) + DAYS_KEPT;
    }

    /** The same in Unix milliseconds, with a minute to spare for clocks. */
    public static long until(Position letter) {
        return Duration.ofDays(expiry(letter)).minusMinutes(1).toMillis();
    }

    /** What follows the drop's key in a record that has been verified. */
    public static WireReader fields(byte[] record) {
        return new WireReader(record, FIELDS_AT, record.length - FIELDS_AT);
    }

    public static DropKey keyOf(byte[] record) {
        return new DropKey(Arrays.copyOfRange(record, FIELDS_AT - Crypto.KEY, FIELDS_AT));
    }

    static WireWriter begin(byte[] proof, int kind, DropKey key, int fieldBytes) {
        return new WireWriter(FIELDS_AT + fieldBytes)
                .bytes(proof)
                .u8(VERSION)
                .u8(kind)
                .bytes(key.reveal());
    }

    static Entry sign(Crypto.Signer owner, int kind, byte[] fields) {
        var key = new DropKey(owner.publicKey());
        byte[] signed =
                begin(new byte[0], kind, key, fields.length).bytes(fields).toBytes();
        byte[] record = new WireWriter()
                .bytes(Suite.sign(owner, OWNERS, signed))
                .bytes(signed)
                .toBytes();
        try {
            return ownersEntry(kind, key, fields(record), record);
        } catch (Malformed e) {
            throw new AssertionError("it has just been written", e);
        }
    }

    static Entry letter(int kind, DropKey key, Position position, byte[] record) {
        return entry(key.letter(position), 0, kind, key.letters(), expiry(position), record);
    }

    private static Entry ownersEntry(int kind, DropKey key, WireReader in, byte[] record) throws Malformed {
        return switch (kind) {
            case ERASURE -> {
                Position letter = Position.read(in);
                long version = in.end(in.flag()) ? Entry.TOMBSTONE : DISCARDED;
                yield entry(key.letter(letter), version, kind, key.others(), expiry(letter) + ERASURE_DAYS, record);
            }
            case CARD -> entry(key.card(), 0, kind, key.others(), Entry.NEVER, record);
            case KEPT_PASS -> {
                var id = new RecordId(Suite.hash("drop kept pass", key.reveal(), in.bytes(Id.SIZE)));
                int expires = Encoding.number(in);
                yield entry(id, expires, kind, key.passes(), expires, record);
            }
            case REGISTRATION -> {
                long time = in.i64();
                if (time < 0) throw new Malformed("a registration's time is wrong");
                yield entry(DropKey.registrationOf(key.card()), time, kind, key.others(), Entry.NEVER, record);
            }
            default -> throw new Malformed("unknown kind of record");
        };
    }

    private static Entry entry(RecordId id, long version, int kind, Tag box, int expires, byte[] record) {
        return new Entry(
                id,
                version,
                kind,
                box,
                expires,
                NO_TENANT,
                record.length + ROW_BYTES,
                Chunks.NONE,
                Optional.empty(),
                record);
    }
}
