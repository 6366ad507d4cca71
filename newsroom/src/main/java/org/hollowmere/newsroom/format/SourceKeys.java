package org.hollowmere.newsroom.format;

import java.util.OptionalInt;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.DecryptionKey;
import org.hollowmere.store.wire.Suite;

/** Everything that follows from a source's {@link Phrase} at one newsroom. */
public record SourceKeys(NewsroomId newsroom, Seed secret) {
    public Seed signer() {
        return new Seed(Suite.derive(secret.reveal(), "source signing key"));
    }

    public DecryptionKey replyKey() {
        return new DecryptionKey(new Seed(Suite.derive(secret.reveal(), "source reply key")));
    }

    public ThreadKeys thread() {
        var replyBoxes = new Seed(Suite.derive(secret.reveal(), "source box key"));
        return new ThreadKeys(Suite.publicKey(signer()), replyBoxes, replyKey().publicKey());
    }

    /** Where the source's tips and notes of that day go. Journalists cannot derive it, so one who has left cannot list it. */
    public MailboxTag box(int day) {
        return MailboxTag.of(boxKey(day));
    }

    public boolean isInOwnBox(Item.Header header) {
        int day = header.day();
        return header.listedBox().equals(header.format() == ItemFormat.EARLY_1 ? thread().earlyTipBox(day) : box(day));
    }

    /** The number of the tip that was deleted. Empty for any other tombstone, and for a tip by an earlier version. */
    public OptionalInt numberOfTip(Tombstone tombstone) {
        return DeleteToken.numberIn(
                tombstone.deleteToken(), boxKey(tombstone.header().day()));
    }

    /**
     * Says that the source has been shown the receipt of this tip, which has no files and so no {@link ResumeNote}. It is the
     * tombstone of a note that nobody stores.
     */
    public Tombstone receiptMark(Item tip) {
        Item.Header header = tip.header();
        var token =
                new Seed(Suite.derive(secret.reveal(), "receipt mark", tip.id().reveal()));
        return new Tombstone(
                Item.Header.of(Item.Kind.NOTE, box(header.day()), header.day(), header.expires(), token),
                tip.id().reveal(),
                token);
    }

    Seed boxKey(int day) {
        return new Seed(Suite.derive(
                secret.reveal(), "source box", new WireWriter().u32(day).toBytes()));
    }

    /** Encrypts what a source writes for their own later use. The header is unique, so the key is used once. */
    byte[] ownKey(Item.Header header) {
        return Suite.derive(secret.reveal(), "source own key", header.hashedBytes());
    }
}
