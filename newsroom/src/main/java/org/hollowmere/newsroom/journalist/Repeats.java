package org.hollowmere.newsroom.journalist;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hollowmere.newsroom.format.ResumeNote;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;

/**
 * A source whose program was stopped seals a tip again, if the first is only on hosts that do not answer. A desk keeps
 * both, since either's files may be lost, and shows one. The repeat is given the first's arrival, which ties them.
 */
final class Repeats {
    private record Tip(long arrival, long fingerprint) {}

    private Repeats() {}

    /** The earlier tip of the thread that this one repeats. */
    static Optional<Entry> originalOf(Entry tip, ThreadIndex index) {
        if (tip.fingerprint() == 0) return Optional.empty();
        return index.entriesOf(tip.thread()).stream()
                .filter(first -> first.fingerprint() == tip.fingerprint())
                .max(Comparator.comparingLong(Entry::arrival).thenComparing(Entry::id))
                .filter(first -> isResumed(first, tip) || isSentAgain(first, tip));
    }

    /** Each letter with its repeats. */
    static Collection<List<Entry>> grouped(Stream<Entry> entries) {
        return entries.collect(Collectors.groupingBy(Repeats::keyOf, LinkedHashMap::new, Collectors.toList()))
                .values();
    }

    /** One of each, and of a tip with repeats the one with the most bytes of its files. */
    static List<Entry> once(List<Entry> entries, ToLongFunction<Entry> bytesFetched) {
        Comparator<Entry> bestFirst = Comparator.comparingLong(bytesFetched)
                .reversed()
                .thenComparingInt(Entry::day)
                .thenComparingInt(Entry::number)
                .thenComparing(Entry::id);
        return grouped(entries.stream()).stream()
                .map(group -> group.stream().min(bestFirst).orElseThrow())
                .toList();
    }

    /** The same for a letter and its repeats. */
    static Object keyOf(Entry entry) {
        return entry.fingerprint() == 0 ? entry.id() : new Tip(entry.arrival(), entry.fingerprint());
    }

    private static boolean isResumed(Entry one, Entry other) {
        return one.number() == other.number()
                && Arrays.equals(
                        requireNonNull(one.files()).payloadDigest(),
                        requireNonNull(other.files()).payloadDigest());
    }

    /**
     * A source who could not see the first has used its number again. One with a higher number may be meant, and must be
     * the last word. And if the first is known to be lost or deleted, the journalist must be told of this one.
     */
    private static boolean isSentAgain(Entry first, Entry tip) {
        if (first.has(Mark.FILES_LOST) || first.has(Mark.DELETED_ELSEWHERE)) return false;
        return first.number() == tip.number() && areClose(first, tip);
    }

    /** Numbers start again once a thread has expired. */
    private static boolean areClose(Entry one, Entry other) {
        return Math.abs(one.day() - other.day()) < ResumeNote.LIFETIME_DAYS;
    }
}
