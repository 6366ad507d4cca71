package org.hollowmere.newsroom.host;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.hollowmere.newsroom.format.FilesKey;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.NewsroomRecord.Kind;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.disk.Holdings;
import org.hollowmere.store.host.StoreHost;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.record.Tag;

/** The letters on a host that no present journalist's desk has fetched. It remembers only their days. */
final class UnfetchedMail {
    private static final Selection LETTERS = Records.select(List.of(), Kind.LETTER, Kind.PROVISIONAL_LETTER);

    /** So that requests get the disk in between. */
    private static final int LETTERS_AT_ONCE = 32;

    private final Records records;
    private final HeldRoster roster;

    /** The earliest expiry of each day's, as of the last count and with those that have come since. */
    private TreeMap<Integer, Integer> expiries = new TreeMap<>();

    private TreeMap<Integer, Integer> counting = new TreeMap<>();

    /** The journalists whose marks the last count may have gone by. */
    private Optional<Set<Journalist>> countedWith = Optional.empty();

    UnfetchedMail(Records records, HeldRoster roster) {
        this.records = records;
        this.roster = roster;
    }

    static Selection marksOf(RecordId letter) {
        return Records.select(List.of(new Tag(letter.reveal())), Kind.FETCHED);
    }

    boolean isFetched(RecordId letter, Holdings holdings) throws IOException {
        for (Listed line : holdings.list(marksOf(letter), 0, Entry.MAX_BATCH)) {
            if (holdings.get(line.id()).map(records::open).orElse(null) instanceof NewsroomRecord.Fetched fetched
                    && roster.isPresent(fetched.mark().journalist())) return true;
        }
        return false;
    }

    synchronized void add(Item.Header letter) {
        for (var days : List.of(expiries, counting)) days.merge(letter.day(), letter.expires(), Math::min);
    }

    synchronized boolean mayLinkTo(Item.Header files) {
        return !isCounted() || hasDayLinkingTo(expiries.navigableKeySet(), files.day());
    }

    /** A host cannot see which files are a letter's, so it goes by the days that writers keep to. */
    static boolean hasDayLinkingTo(NavigableSet<Integer> daysOfLetters, int dayOfFiles) {
        int first = dayOfFiles - FilesKey.MAX_DAYS_AFTER_LETTER;
        int last = dayOfFiles + FilesKey.MAX_DAYS_BEFORE_LETTER;
        return !daysOfLetters.subSet(first, true, last, true).isEmpty();
    }

    /** A removal makes letters unfetched again. */
    synchronized boolean isCounted() {
        return countedWith.filter(roster.present()::containsAll).isPresent();
    }

    /** Reads every letter that has no mark, and returns the earliest expiry of each day's. One thread at a time. */
    Map<Integer, Integer> count(StoreHost host) throws IOException {
        synchronized (this) {
            counting = new TreeMap<>();
        }
        var journalists = new HashSet<Journalist>();
        for (OptionalLong at = OptionalLong.of(0); at.isPresent(); ) {
            long after = at.getAsLong();
            at = host.read(holdings -> {
                journalists.addAll(roster.present());
                return countSome(holdings, after);
            });
        }
        synchronized (this) {
            expiries = counting;
            countedWith = Optional.of(journalists);
            return Map.copyOf(expiries);
        }
    }

    private OptionalLong countSome(Holdings holdings, long after) throws IOException {
        List<Listed> letters = holdings.list(LETTERS, after, LETTERS_AT_ONCE);
        for (Listed line : letters) {
            if (isFetched(line.id(), holdings)) continue;
            if (holdings.get(line.id()).map(records::open).orElse(null) instanceof NewsroomRecord.Mail mail)
                add(mail.item().header());
        }
        return letters.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(letters.getLast().position());
    }
}
