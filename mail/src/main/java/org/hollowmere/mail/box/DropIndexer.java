package org.hollowmere.mail.box;

import org.hollowmere.core.stream.Message;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.jspecify.annotations.Nullable;

/** Enters the letters of one {@link Drop.Walk} in the {@link ParcelIndex}, and in the {@link Lineup} of its pass, if it has one. */
record DropIndexer(ParcelIndex parcels, long pass, @Nullable Lineup lineup, boolean hasMetOldMail)
        implements Drop.Sink {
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
        var posting = new StoredMessage.Posting(it.replyTo(), it.followsGap());
        if (lineup == null) parcels.add(parcel);
        else lineup.add(parcel, new Lineup.Context(it.label(), it.isNew(), hasMetOldMail, posting));
    }
}
