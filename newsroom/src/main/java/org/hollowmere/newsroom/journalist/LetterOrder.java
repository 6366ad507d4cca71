package org.hollowmere.newsroom.journalist;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;

/**
 * The order of a thread's letters on a desk. Within a day the tips go by their numbers, and a reply follows the last tip
 * that its author knew. A tip's own count of replies is not used, since a source forgets those that they have deleted.
 */
final class LetterOrder {
    /** A day, or the part of one before or after a colleague deleted the thread and its numbers started again. */
    private record Period(int day, int restarts) {}

    private record Placed(Entry entry, int tipsBefore) {}

    private static final Comparator<Placed> WITHIN_A_PERIOD = Comparator.comparingInt(Placed::tipsBefore)
            .thenComparing(placed -> !placed.entry.reply())
            .thenComparingInt(placed -> placed.entry.number())
            .thenComparingLong(placed -> placed.entry.arrival());

    private LetterOrder() {}

    /** Oldest first. */
    static List<Entry> of(List<Entry> thread) {
        var ordered = new ArrayList<Entry>();
        int numbersUsed = 0;
        for (List<Entry> period : periodsOf(thread).values()) {
            ordered.addAll(sort(period, numbersUsed));
            for (Entry entry : period) {
                if (!entry.reply()) numbersUsed = Math.max(numbersUsed, Letter.after(entry.number()));
            }
        }
        return ordered;
    }

    /** Each has its letters in the order of their arrival. */
    private static SortedMap<Period, List<Entry>> periodsOf(List<Entry> thread) {
        var periods = new TreeMap<Period, List<Entry>>(
                Comparator.comparingInt(Period::day).thenComparingInt(Period::restarts));
        var deleted = new HashSet<Integer>();
        int restarts = 0;
        for (Entry entry :
                thread.stream().sorted(Comparator.comparingLong(Entry::arrival)).toList()) {
            if (!entry.reply() && deleted.contains(entry.number())) {
                restarts++;
                deleted.clear();
            }
            if (entry.has(Mark.DELETED_ELSEWHERE)) deleted.add(entry.number());
            periods.computeIfAbsent(new Period(entry.day(), restarts), _ -> new ArrayList<>())
                    .add(entry);
        }
        return periods;
    }

    /**
     * A source whose tips have left the hosts uses their numbers again. A reply's count does not show which of those
     * tips its author knew, so it follows the ones that arrived before it.
     */
    private static List<Entry> sort(List<Entry> period, int numbersUsed) {
        var placed = new ArrayList<Placed>();
        int usedAgain = 0;
        for (Entry entry : period) {
            if (entry.reply()) {
                placed.add(new Placed(entry, entry.answers() > numbersUsed ? entry.answers() : usedAgain));
            } else {
                placed.add(new Placed(entry, entry.number()));
                if (entry.number() < numbersUsed) usedAgain = Math.max(usedAgain, Letter.after(entry.number()));
            }
        }
        return placed.stream().sorted(WITHIN_A_PERIOD).map(Placed::entry).toList();
    }
}
