package org.hollowmere.mail.drop;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.wire.DecryptionKey;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.EncryptionKey;
import org.hollowmere.store.wire.Suite;

/**
 * Some messages of one stream, as only their sender and the drop's owner see them.
 *
 * @param stream drawn at random by the sender
 * @param first the {@code seq} of the first message
 * @param previous the stream's letter before this one
 * @param isPreviousStored whether two hosts had confirmed that one when this was sealed
 */
public record Letter(
        long stream,
        long first,
        Optional<Position> previous,
        boolean isPreviousStored,
        Optional<ReplyTo> replyTo,
        List<Message> messages) {
    public static final int MAX_MESSAGES = 256;

    private static final int VERSION = 1;
    private static final long MAX_SEQ = 1L << 53;
    private static final int PADDED_TO = 256;
    /** Twice as long as any letter is without an outcome. */
    private static final int UNSETTLED_SECONDS = 120;

    private static final String SENDER = "drop sender";

    /** The sender's own drop, and a pass for it. */
    public record ReplyTo(DropAddress drop, Pass pass) {
        private static ReplyTo read(WireReader in) throws Malformed {
            DropAddress drop = DropAddress.read(in);
            return new ReplyTo(drop, Pass.read(in, drop.key()));
        }

        private void write(WireWriter out) {
            drop.write(out);
            pass.write(out);
        }
    }

    /** With a sender that is proven. */
    public record Opened(Address from, Letter letter) {
        public Heading heading() {
            return Heading.of(letter.messages.getFirst().header(), from).withReplyTo(letter.replyTo.map(ReplyTo::drop));
        }
    }

    public Letter with(Optional<ReplyTo> other) {
        return new Letter(stream, first, previous, isPreviousStored, other, messages);
    }

    /**
     * The sender signs the drop, the time and the content key, and not the content. That proves it to the owner, who alone
     * shares that key, and gives the owner nothing to prove it with to others.
     */
    public Envelope seal(Seed sender, DropKey to, EncryptionKey card, long time) {
        RandomGenerator random = Platform.current().random();
        byte[] key = Bytes.random(random, Crypto.KEY);
        var out = new WireWriter().u8(VERSION).bytes(Suite.publicKey(sender));
        out.bytes(Suite.sign(sender, SENDER, to.reveal(), Bytes.of(time), key))
                .i64(stream)
                .i64(first);
        Encoding.writeOptional(out, previous, (it, _) -> out.bytes(it.toBytes()));
        Encoding.writeOptional(out.flag(isPreviousStored), replyTo, ReplyTo::write);
        Encoding.writeList(out, messages, (it, _) -> Encoding.writeLongBlob(out.blob(it.key()), it.data()));
        byte[] header = messages.getFirst().header();
        // Its length shows neither whether it begins a stream or answers one, nor whether its sender has a drop.
        out.blob(header).zeros(Math.max(0, Heading.USUAL_BYTES - header.length));
        if (previous.isEmpty()) out.zeros(Position.SIZE);
        if (replyTo.isEmpty()) out.zeros(DropAddress.MAX_BYTES + Pass.SIZE);
        byte[] sealed = Suite.seal(
                key, 0, out.zeros(Math.floorMod(-out.length(), PADDED_TO)).toBytes());
        var whole = new WireWriter(EncryptionKey.SLOT + sealed.length);
        return Envelope.of(
                to, time, whole.bytes(card.wrap(key, random)).bytes(sealed).toBytes());
    }

    static Opened open(Envelope envelope, DecryptionKey owners) throws Malformed {
        var sealed = new WireReader(envelope.sealed());
        byte[] key = owners.unwrap(List.of(sealed.bytes(EncryptionKey.SLOT)));
        var in = new WireReader(Suite.open(key, 0, sealed.rest()));
        Encoding.version(in, VERSION, VERSION);
        Address from = Encoding.address(in);
        if (!Suite.crypto().isSigningKey(from.reveal())) throw new Malformed("its sender is no address");
        Suite.verify(
                from.reveal(),
                in.bytes(Crypto.SIGNATURE),
                SENDER,
                envelope.to().reveal(),
                Bytes.of(envelope.time()),
                key);
        Letter letter = read(in);
        if (letter.replyTo.filter(it -> !it.drop.owner().equals(from)).isPresent())
            throw new Malformed("it asks for answers to somebody else's drop");
        if (letter.previous.filter(it -> it.compareTo(envelope.position()) >= 0).isPresent())
            throw new Malformed("it follows a later letter");
        // Such a letter could wait for a month, and keep its room, behind one that it dates before a break.
        if (!letter.isPreviousStored
                && letter.previous
                        .filter(it -> envelope.position().began() - it.began() > UNSETTLED_SECONDS)
                        .isPresent()) throw new Malformed("it follows a letter that had failed");
        return new Opened(from, letter);
    }

    /** What follows the sender's signature. The rest is padding. */
    public static Letter read(WireReader in) throws Malformed {
        var letter = new Letter(
                in.i64(),
                in.i64(),
                Encoding.optional(in, Position::read),
                in.flag(),
                Encoding.optional(in, ReplyTo::read),
                messages(in));
        if (letter.first < 0 || letter.first > MAX_SEQ || letter.previous.isEmpty() != (letter.first == 0))
            throw new Malformed("its numbers are wrong");
        return letter;
    }

    /** A stored letter may be older than headers, and then has only padding there. */
    private static List<Message> messages(WireReader in) throws Malformed {
        var messages = new ArrayList<>(Encoding.list(in, MAX_MESSAGES, Letter::message));
        byte[] header = in.remaining() < Short.BYTES ? new byte[0] : in.blob();
        if (messages.isEmpty() || header.length > Message.MAX_HEADER) throw new Malformed("its messages are wrong");
        messages.set(0, messages.getFirst().withHeader(header));
        return List.copyOf(messages);
    }

    private static Message message(WireReader in) throws Malformed {
        byte[] key = in.blob();
        if (key.length > Message.MAX_KEY) throw new Malformed("a key is too long");
        return new Message(Encoding.longBlob(in, Message.MAX_DATA), key);
    }
}
