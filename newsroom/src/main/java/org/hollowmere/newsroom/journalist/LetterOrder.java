package org.hollowmere.newsroom.journalist;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.SeenTips;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;

/**
 * The order of a thread's letters on a desk. Within a day the tips go by their numbers, and a reply follows the last tip
 * that its author knew. A tip's own count of replies is not used, since a source forgets those that they have deleted.
 */
final class LetterOrder {
    /** A day, or the part of one before or after a colleague deleted the thread and its numbers started again. */
    private record Period(int day, int restarts) {}

    /**
     * A letter's place: that of a tip, or of the last tip that a reply follows.
     *
     * @param use counts the tips of that number, from 1
     */
    private record Placed(Entry entry, int number, int use) {}

    private static final Comparator<Placed> WITHIN_A_PERIOD = Comparator.comparingInt(Placed::number)
            .thenComparingInt(Placed::use)
            .thenComparing(placed -> placed.entry.reply())
            .thenComparingInt(placed -> placed.entry.number());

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

    /** Each has its letters {@link #inCausalOrder}. */
    private static SortedMap<Period, List<Entry>> periodsOf(List<Entry> thread) {
        var periods = new TreeMap<Period, List<Entry>>(
                Comparator.comparingInt(Period::day).thenComparingInt(Period::restarts));
        var deleted = new HashSet<Integer>();
        int restarts = 0;
        List<Entry> arrived =
                thread.stream().sorted(Comparator.comparingLong(Entry::arrival)).toList();
        for (Entry entry : inCausalOrder(arrived)) {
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
     * As they arrived, except that a tip follows those of its own number that it names. This is a depth-first
     * topological sort, without recursion since a stranger chooses the depth.
     */
    private static List<Entry> inCausalOrder(List<Entry> arrived) {
        var tips = new HashMap<Integer, Entry>();
        var numbers = new HashSet<Integer>();
        for (Entry entry : arrived) {
            if (!entry.reply() && !numbers.add(entry.number())) tips.put(SeenTips.tagOf(entry.id()), entry);
        }
        // Only a tip that arrived after another of its number can be out of place.
        if (tips.isEmpty()) return arrived;
        // Boxing every tag would let a stranger's lists churn the memory.
        int[] late = tips.keySet().stream().mapToInt(tag -> tag).sorted().toArray();
        var visited = new HashSet<ItemId>();
        var ordered = new LinkedHashMap<ItemId, Entry>();
        var stack = new ArrayDeque<Entry>(arrived);
        while (!stack.isEmpty()) {
            Entry top = stack.getFirst();
            visited.add(top.id());
            top.seen()
                    .tags()
                    .filter(tag -> Arrays.binarySearch(late, tag) >= 0)
                    .mapToObj(tips::get)
                    .filter(tip -> tip.number() == top.number() && !visited.contains(tip.id()))
                    .findFirst()
                    .ifPresentOrElse(stack::push, () -> ordered.putIfAbsent(top.id(), stack.pop()));
        }
        return List.copyOf(ordered.values());
    }

    /**
     * A source uses a number again if its tip got no receipt, cannot be seen or has left the hosts. A reply's count does
     * not show which of those tips its author knew, so it follows the ones that arrived before it. The sort is stable.
     */
    private static List<Entry> sort(List<Entry> period, int numbersUsed) {
        var placed = new ArrayList<Placed>();
        var uses = new HashMap<Integer, Integer>();
        int usedAgain = 0;
        for (Entry entry : period) {
            if (entry.reply()) {
                int follows = (entry.answers() > numbersUsed ? entry.answers() : usedAgain) - 1;
                placed.add(new Placed(entry, follows, uses.getOrDefault(follows, 1)));
            } else {
                placed.add(new Placed(entry, entry.number(), uses.merge(entry.number(), 1, Integer::sum)));
                if (entry.number() < numbersUsed) usedAgain = Math.max(usedAgain, Letter.after(entry.number()));
            }
        }
        return placed.stream().sorted(WITHIN_A_PERIOD).map(Placed::entry).toList();
    }
}
