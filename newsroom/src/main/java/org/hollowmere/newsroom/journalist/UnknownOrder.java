package org.hollowmere.newsroom.journalist;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.SeenTips;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;

/**
 * Finds the tips that {@link LetterOrder} can only guess at. A visit that cannot see a tip uses its number again, and each
 * of the two branches may go on counting. From that number on, only their days would tell which tip came first.
 * If the tips before one branch have been deleted, no number is used twice, but a tip does not name the one below it.
 */
final class UnknownOrder {
    private UnknownOrder() {}

    static Set<ItemId> among(List<Entry> ordered) {
        List<Entry> tips = ordered.stream().filter(entry -> !entry.reply()).toList();
        var unknown = new HashSet<ItemId>();
        for (List<Entry> day :
                tips.stream().collect(Collectors.groupingBy(Entry::day)).values()) {
            int fork = hasBrokenLink(day) ? 0 : lowestNumberUsedAgain(day, tips);
            if (fork < 0) continue;
            List<Entry> branches =
                    day.stream().filter(tip -> tip.number() >= fork).toList();
            if (!isChain(branches) && !areEqual(branches)) branches.forEach(tip -> unknown.add(tip.id()));
        }
        return unknown;
    }

    /** Whether a tip has its number from none of those with the next lower one. */
    private static boolean hasBrokenLink(List<Entry> day) {
        List<Entry> below = List.of();
        for (List<Entry> tips : day.stream()
                .collect(Collectors.groupingBy(Entry::number, TreeMap::new, Collectors.toList()))
                .values()) {
            if (!below.isEmpty() && !eachFollowsOneOf(tips, below)) return true;
            below = tips;
        }
        return false;
    }

    /** It uses a sorted array, since a stranger chooses how many tips there are and how many each names. */
    private static boolean eachFollowsOneOf(List<Entry> tips, List<Entry> below) {
        var tags = new int[below.size()];
        Arrays.setAll(tags, i -> SeenTips.tagOf(below.get(i).id()));
        Arrays.sort(tags);
        for (Entry tip : tips) {
            if (!tip.seen().contains(SeenTips.NAMES_LAST_SHOWN)) continue;
            if (tip.seen().tags().noneMatch(tag -> Arrays.binarySearch(tags, tag) >= 0)) return false;
        }
        return true;
    }

    /** Or -1. Numbers also start again once the earlier tips have left the hosts, which is no fork. */
    private static int lowestNumberUsedAgain(List<Entry> day, List<Entry> tips) {
        int today = day.getFirst().day();
        // If none of this day's was deleted with them, the deletion came first.
        boolean deletedSince = day.stream().anyMatch(tip -> tip.has(Mark.DELETED_ELSEWHERE));
        int highestHeld = tips.stream()
                .filter(tip -> tip.day() < today && tip.expires() > today)
                .filter(tip -> deletedSince || !tip.has(Mark.DELETED_ELSEWHERE))
                .mapToInt(Entry::number)
                .max()
                .orElse(-1);
        int[] numbers = day.stream().mapToInt(Entry::number).sorted().toArray();
        for (int i = 0; i + 1 < numbers.length; i++) {
            if (numbers[i] <= highestHeld || numbers[i] == numbers[i + 1]) return numbers[i];
        }
        return -1;
    }

    private static boolean isChain(List<Entry> tips) {
        return IntStream.range(1, tips.size())
                .allMatch(i -> tips.get(i).seen().contains(tips.get(i - 1).id()));
    }

    /** Then any order is as good as another. */
    private static boolean areEqual(List<Entry> tips) {
        long first = tips.getFirst().fingerprint();
        return first != 0 && tips.stream().allMatch(tip -> tip.fingerprint() == first);
    }
}
