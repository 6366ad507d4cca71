package org.hollowmere.upgrade.mail;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.mail.box.Parcel;
import org.hollowmere.mail.box.Records;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Asker;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.hollowmere.store.wire.Suite;

/**
 * The first releases could store two streams under one label of a reader's, with nothing to tell them apart but that {@code seq} begins
 * again. An ack outlives its letter, and would reach both. So the later stream's parcels are written again, with an asker of their own.
 */
final class SharedLabels {
    /** No connection gives it to a stream. */
    private static final long NO_NUMBER = -1;

    /** It takes the place of the first version, at hosts too. */
    private static final long VERSION = 2;

    private record Last(long seq, Asker asker) {}

    private SharedLabels() {}

    /** It can be repeated, wherever it was cut short. */
    static void separate(Records records, boolean isRemote) throws StorageFailure {
        Map<Long, Last> streams = new HashMap<>();
        records.forEachPage(Section.PARCELS, items -> {
            var changed = new ArrayList<Item>();
            for (Item item : items) {
                if (item.version() != 0 && item.version() != VERSION) continue; // It is void.
                Parcel parcel = Parcel.of(item);
                Asker asker = parcel.asker();
                if (!parcel.hasReadersLabel() || !(asker.equals(Asker.UNKNOWN) || asker.number() == NO_NUMBER))
                    continue;
                StoredLetter letter = parcel.askedBy(Asker.UNKNOWN).toLetter(isRemote);
                Last last = streams.getOrDefault(letter.stream(), new Last(-1, Asker.UNKNOWN));
                Asker own = letter.first() > last.seq ? last.asker : askerFrom(parcel);
                streams.put(letter.stream(), new Last(letter.last(), own));
                if (asker.equals(Asker.UNKNOWN) && !own.equals(asker))
                    changed.add(new Item(
                            item.name(), VERSION, parcel.askedBy(own).toItem().body()));
            }
            if (!changed.isEmpty()) records.write(changed);
        });
    }

    private static Asker askerFrom(Parcel first) {
        return new Asker(Bytes.i64(Suite.hash("mail asker", first.position().toBytes()), 0), NO_NUMBER);
    }
}
