package org.hollowmere.mail.drop;

import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * A sealed {@link Letter}, without its postage. Its position is its time and then its hash, so nobody can put another in its
 * place, and a scan gives a stream's letters in order.
 */
public record Envelope(DropKey to, Position position, byte[] sealed) {
    /** A time is in seconds, with a fraction that only counts a sender's letters, and so shows nothing of its clock. */
    private static final int FRACTION_BITS = 16;

    /** The earliest that follows {@code last}. */
    public static long timeAfter(long last, long networkMillis) {
        return Math.max(last + 1, (networkMillis / 1000) << FRACTION_BITS);
    }

    /** Of a letter that has been verified. */
    public static Envelope of(Entry letter) throws Malformed {
        WireReader in = DropFormat.fields(letter.bytes());
        in.skip(Long.BYTES + (letter.kind() == DropFormat.FREE ? Pass.Certificate.SIZE : 0));
        return new Envelope(DropFormat.keyOf(letter.bytes()), DropKey.positionOf(letter.id()), in.rest());
    }

    public static long timeOf(Position letter) {
        return (letter.began() << FRACTION_BITS) | (letter.writer() >>> (Long.SIZE - FRACTION_BITS));
    }

    public RecordId id() {
        return to.letter(position);
    }

    public Entry paidWith(long nonce) {
        return entry(DropFormat.PAID, Postage.proof(nonce), new byte[0]);
    }

    public Entry freeWith(Pass pass) {
        return entry(DropFormat.FREE, pass.use(id()), Encoding.bytesOf(pass.certificate()::write));
    }

    static Envelope of(DropKey to, long time, byte[] sealed) {
        byte[] hash = Suite.hash(
                "drop envelope", to.reveal(), Bytes.of(time), Suite.crypto().hash(sealed));
        long middle = (time << (Long.SIZE - FRACTION_BITS)) | (Bytes.i64(hash, 0) >>> FRACTION_BITS);
        return new Envelope(to, Position.inDrop(time >>> FRACTION_BITS, middle, Bytes.i64(hash, Long.BYTES)), sealed);
    }

    static Envelope read(DropKey to, WireReader in) throws Malformed {
        long time = in.i64();
        if (time >>> (Integer.SIZE + FRACTION_BITS) != 0) throw new Malformed("a letter's time is wrong");
        return of(to, time, in.rest());
    }

    long time() {
        return timeOf(position);
    }

    private Entry entry(int kind, byte[] proof, byte[] pass) {
        WireWriter out = DropFormat.begin(proof, kind, to, pass.length + Long.BYTES + sealed.length);
        return DropFormat.letter(
                kind, to, position, out.bytes(pass).i64(time()).bytes(sealed).toBytes());
    }
}
