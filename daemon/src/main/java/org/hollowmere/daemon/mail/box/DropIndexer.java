package org.hollowmere.daemon.mail.box;

import java.util.List;
import org.hollowmere.core.stream.Message;
import org.hollowmere.daemon.mail.box.MailStore.Shown;

/** Enters the letters of one {@link Drop.Walk} in the {@link ParcelIndex}, and collects the messages that its pass is to show. */
record DropIndexer(ParcelIndex parcels, long pass, List<Shown> shown, boolean hasMetOldMail) implements Drop.Sink {
    @Override
    public boolean has(Position letter) throws StorageFailure {
        return parcels.hasMet(letter, pass);
    }

    @Override
    public void take(Drop.Delivery it) throws StorageFailure {
        var parcel = new Parcel(
                it.position(), it.label(), it.from(), 1000 * it.position().began());
        for (Message message : it.messages()) {
            long seq = it.first() + parcel.letters().size();
            parcel.letters().add(new Parcel.Letter(seq, MessageKey.digest(it.from(), message.key()), message.data()));
        }
        if (it.followsGap()) parcels.onGap(it.label(), pass);
        for (Shown next : parcels.add(parcel, pass, new ParcelIndex.Novelty(it.isNew(), hasMetOldMail))) {
            var posting = new StoredMessage.Posting(it.replyTo(), parcels.takeGap(it.label(), pass));
            shown.add(new Shown(
                    new StoredMessage(
                            it.label(),
                            next.message().seq(),
                            it.from(),
                            next.message().data(),
                            posting),
                    next.number(),
                    next.mayBeKnown()));
        }
    }
}
