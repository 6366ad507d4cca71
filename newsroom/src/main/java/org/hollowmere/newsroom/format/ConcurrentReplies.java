package org.hollowmere.newsroom.format;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Finds the replies whose order can only be guessed. A desk that cannot see a reply uses its number again, and each of the
 * two branches may go on counting. From that number on, only their days would tell which reply came first.
 */
public final class ConcurrentReplies {
    private ConcurrentReplies() {}

    public static <T> List<T> among(List<T> replies, ToIntFunction<T> day, ToIntFunction<T> number) {
        var concurrent = new ArrayList<T>();
        int highestEarlier = -1;
        for (List<T> ofDay : replies.stream()
                .collect(Collectors.groupingBy(day::applyAsInt, TreeMap::new, Collectors.toList()))
                .values()) {
            int[] numbers = ofDay.stream().mapToInt(number).sorted().toArray();
            int fork = lowestUsedAgain(numbers, highestEarlier);
            if (fork >= 0)
                ofDay.stream().filter(reply -> number.applyAsInt(reply) >= fork).forEach(concurrent::add);
            highestEarlier = Math.max(highestEarlier, numbers[numbers.length - 1]);
        }
        return concurrent;
    }

    /** Or -1. If all of a day's numbers have started again, as after a deletion, there is only one branch. */
    private static int lowestUsedAgain(int[] sorted, int highestEarlier) {
        if (sorted[0] <= highestEarlier && highestEarlier < sorted[sorted.length - 1]) return sorted[0];
        for (int i = 0; i + 1 < sorted.length; i++) {
            if (sorted[i] == sorted[i + 1]) return sorted[i];
        }
        return -1;
    }
}
