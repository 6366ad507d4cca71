package org.hollowmere.mail.drop;

import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.facts.Series;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * What lets a stream be answered on another, as Reply-To, Message-ID and In-Reply-To do in e-mail. It is the {@link Message#header}
 * of a stream's first message, and of each letter's.
 *
 * <p>A <i>ticket</i> is a stream's label, sealed by its sender for one peer. An answer brings it back. So the sender keeps nothing, and
 * the peer can neither read a label nor name one that was used for somebody else.
 *
 * @param replyTo the sender's own drop
 * @param ticket of this stream, or empty
 * @param answers the ticket of the stream that this one answers, or empty
 */
public record Heading(Optional<DropAddress> replyTo, byte[] ticket, byte[] answers, Optional<Series> series) {
    public static final Heading NONE = new Heading(Optional.empty(), new byte[0], new byte[0], Optional.empty());

    /** A label is padded to a multiple of this, which has room for a UUID. */
    private static final int LABEL_STEP = 48;

    private static final int SHORTEST_TICKET = Long.BYTES + LABEL_STEP + Crypto.TAG;

    /** For a label of 256 characters. */
    private static final int LONGEST_TICKET = SHORTEST_TICKET + 16 * LABEL_STEP;

    /** Of one with two tickets for short labels, a series, and no drop. */
    static final int USUAL_BYTES = 1 + 2 * (Short.BYTES + SHORTEST_TICKET) + Series.SIZE;

    /** A header is the peer's word. One that does not parse, or names somebody else's drop, says nothing. */
    public static Heading of(byte[] header, Address from) {
        try {
            Heading it = header.length == 0 ? NONE : Encoding.whole(header, Heading::read);
            return it.replyTo.stream().allMatch(drop -> drop.owner().equals(from)) ? it : NONE;
        } catch (Malformed _) {
            return NONE;
        }
    }

    /** For a label, which is a string or a number. */
    public static byte[] ticket(Seed own, Address peer, Object label) {
        var text = new WireWriter().flag(label instanceof Long);
        if (label instanceof Long number) text.i64(number);
        else Encoding.writeText(text, label.toString());
        text.zeros(Math.floorMod(-text.length(), LABEL_STEP));
        long nonce = Platform.current().random().nextLong();
        return new WireWriter()
                .i64(nonce)
                .bytes(Suite.seal(key(own, peer), nonce, text.toBytes()))
                .toBytes();
    }

    /** The label of the reader's own stream to that peer, if this answers one. */
    public Optional<Object> answeredLabel(Seed own, Address peer) {
        if (answers.length < SHORTEST_TICKET) return Optional.empty();
        try {
            var sealed = new WireReader(answers);
            var text = new WireReader(Suite.open(key(own, peer), sealed.i64(), sealed.rest()));
            return Optional.of(text.flag() ? (Object) text.i64() : Encoding.text(text));
        } catch (Malformed _) {
            return Optional.empty();
        }
    }

    public Heading withReplyTo(Optional<DropAddress> drop) {
        return new Heading(drop, ticket, answers, series);
    }

    /** Empty if it says nothing. */
    public byte[] toBytes() {
        if (replyTo.isEmpty() && series.isEmpty() && ticket.length + answers.length == 0) return new byte[0];
        var out = new WireWriter();
        Encoding.writeOptional(out, replyTo, DropAddress::write);
        out.blob(ticket).blob(answers);
        series.ifPresent(it -> it.write(out));
        return out.toBytes();
    }

    private static Heading read(WireReader in) throws Malformed {
        var it = new Heading(
                Encoding.optional(in, DropAddress::read),
                in.blob(),
                in.blob(),
                in.remaining() == 0 ? Optional.empty() : Optional.of(Series.read(in)));
        if (Math.max(it.ticket.length, it.answers.length) > LONGEST_TICKET) throw new Malformed("a ticket is too long");
        return it;
    }

    private static byte[] key(Seed own, Address peer) {
        return Suite.derive(own.reveal(), "answer ticket", peer.reveal());
    }
}
