package org.hollowmere.mail.hosts;

import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.box.Parcel;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.drop.DropSecrets;
import org.hollowmere.mail.drop.Envelope;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.store.record.Entry;

/** Opens one mailbox's letters, without calling its hosts. */
public final class SealedLetters {
    private final MailFormat.Sealer sealer;
    private final DropSecrets secrets;

    public SealedLetters(Seed keys, Token token) {
        sealer = new MailFormat.Sealer(keys, token);
        secrets = new DropSecrets(keys, token.group());
    }

    /** None if the record is no letter to this mailbox. */
    public List<byte[]> messagesOf(Entry record) {
        try {
            if (DropFormat.isLetter(record))
                return secrets.open(Envelope.of(record)).letter().messages().stream()
                        .map(Message::data)
                        .toList();
            if (!record.box().equals(sealer.box(Section.PARCELS))
                    || record.floor().isPresent()) return List.of();

            return Parcel.of(sealer.open(Section.PARCELS, record)).letters().stream()
                    .map(Parcel.Letter::data)
                    .toList();
        } catch (Malformed | StorageFailure _) {
            return List.of();
        }
    }
}
