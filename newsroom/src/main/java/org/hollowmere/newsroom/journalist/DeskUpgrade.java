package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.SeenTips;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;
import org.hollowmere.newsroom.journalist.Vault.Kind;
import org.hollowmere.newsroom.upgrade.Converter;
import org.hollowmere.newsroom.upgrade.EarlierDesk;
import org.hollowmere.newsroom.upgrade.EarlierDesk.KeptLetter;
import org.hollowmere.newsroom.upgrade.EarlierDesk.ThreadLabels;
import org.hollowmere.store.wire.Encoding;

/** Rewrites an {@link EarlierDesk}'s records in today's form, in one transaction. Ids do not change, so attachments stay where they are. */
record DeskUpgrade(Vault vault, NewsroomId newsroom, Converter converter) {
    private record Place(ItemId id, ThreadId thread, boolean isTip, long arrivalOfThread, int day, long position) {
        static final Comparator<Place> ORDER = Comparator.comparingLong(Place::arrivalOfThread)
                .thenComparingInt(Place::day)
                .thenComparingLong(Place::position);
    }

    void runIfDue() throws IOException {
        if (!vault.hasEarlierVersion() && !hasOldRecords()) return;
        vault.upgrade(() -> {
            rewriteLetters(rewriteLabels());
            rewriteOutbox();
            var prekeys = new ArrayList<EarlierDesk.Prekey>();
            vault.forEach(Kind.PREKEY, record -> prekeys.add(converter.desk().prekey(record)));
            Keyring.adopt(vault, prekeys);
            if (vault.hasAny(Kind.LOST_MAIL)) new StoredWarnings(vault).raise(StoredWarnings.Topic.MAY_HAVE_LOST);
        });
    }

    /** A file whose header was destroyed is mended with today's version. No old desk has a chain. */
    private boolean hasOldRecords() throws IOException {
        return !vault.hasAny(Kind.CHAIN)
                && (hasOneLike(Kind.PREKEY, in -> converter.desk().prekey(in))
                        || hasOneLike(Kind.LETTER, in -> converter.desk().letter(in)));
    }

    private boolean hasOneLike(Kind kind, Encoding.Reader<?> form) throws IOException {
        return vault.all(kind, record -> fits(record.rest(), form)).contains(true);
    }

    private static boolean fits(byte[] record, Encoding.Reader<?> form) {
        try {
            var _ = Encoding.whole(record, form);
            return true;
        } catch (Malformed _) {
            return false;
        }
    }

    private Map<ThreadId, ThreadLabels> rewriteLabels() throws IOException {
        var all = new HashMap<ThreadId, ThreadLabels>();
        vault.forEach(Kind.LABELS, record -> {
            ThreadLabels old = converter.desk().labels(record);
            all.put(old.thread(), old);
            Inbox.save(vault, old.thread(), new Labels(old.starred(), old.name(), old.draft(), old.draftHadFiles(), 0));
        });
        return all;
    }

    /** They are read twice, so that they need not all fit in memory. */
    private void rewriteLetters(Map<ThreadId, ThreadLabels> labels) throws IOException {
        var places = new ArrayList<Place>();
        vault.forEach(Kind.LETTER, record -> {
            KeptLetter old = converter.desk().letter(record);
            Letter letter = old.letter();
            ThreadId thread = letter.thread().id();
            long arrival = labels.containsKey(thread) ? labels.get(thread).arrival() : 0;
            places.add(new Place(old.id(), thread, !letter.isReply(), arrival, letter.day(), letter.position()));
        });
        places.sort(Place.ORDER);
        var deletedTips = new HashMap<ThreadId, ItemId>();
        for (Place place : places) {
            ThreadLabels ofThread = labels.get(place.thread);
            if (place.isTip && ofThread != null && ofThread.deletedElsewhere()) deletedTips.put(place.thread, place.id);
        }
        long arrival = 0;
        for (Place place : places) {
            KeptLetter old = vault.get(
                            Kind.LETTER, place.id, in -> converter.desk().letter(in))
                    .orElseThrow();
            StoredLetter letter = new StoredLetter(
                            place.id, old.author(), Set.of(), old.tombstone(), old.letter(), SeenTips.UNKNOWN)
                    .withArrival(++arrival)
                    .with(Mark.UNREAD, old.unread())
                    .with(Mark.DELETED_ELSEWHERE, place.id.equals(deletedTips.get(place.thread)));
            vault.put(Kind.LETTER, place.id, letter::write);
            Inbox.saveWords(vault, place.id, old.letter());
        }
    }

    private void rewriteOutbox() throws IOException {
        var outbox = new Outbox(vault, newsroom);
        List<JournalistId> readers = vault.get(Kind.ROSTER, null, converter.desk()::roster)
                .map(EarlierDesk.Members::journalists)
                .orElse(List.of());
        vault.forEach(
                Kind.OUTBOX,
                record -> outbox.add(new Outbox.Reply(converter.desk().unsentReply(record, newsroom), readers)));
        vault.forEach(Kind.TOMBSTONE, record -> outbox.add(converter.desk().unsentTombstone(record)));
    }
}
