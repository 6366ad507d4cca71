package org.hollowmere.web.parity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Random pipelines of the stream operations that a router uses, and arithmetic at the edges of its types. */
final class StreamsParity {
    private static final int PIPELINES = 3000;

    private static final long[] EDGES = {
        0, 1, -1, 7, -7, Integer.MAX_VALUE, Integer.MIN_VALUE, 1L << 53, Long.MAX_VALUE, Long.MIN_VALUE
    };

    private static final List<UnaryOperator<Stream<Integer>>> STAGES = List.of(
            all -> all.filter(each -> each % 3 != 0),
            all -> all.map(each -> each * 7 % 11),
            all -> all.flatMap(each -> Collections.nCopies(each % 3, each + 1).stream()),
            all -> all.flatMap(each -> Stream.of(each, 2, 5).limit(each % 4)),
            Stream::distinct,
            all -> all.sorted(Comparator.comparingInt(each -> each % 4)),
            all -> all.skip(2),
            all -> all.limit(4),
            all -> all.limit(0),
            all -> Stream.concat(all, Stream.of(3, 9)),
            all -> Stream.concat(Stream.ofNullable(4), all),
            all -> all.mapToInt(each -> each)
                    .filter(each -> each != 2)
                    .sorted()
                    .skip(1)
                    .limit(5)
                    .boxed(),
            all -> LongStream.concat(all.mapToLong(each -> each), LongStream.of(6))
                    .distinct()
                    .sorted()
                    .mapToObj(each -> (int) each));

    private static final List<Function<Stream<Integer>, Object>> ENDS = List.of(
            Stream::toList,
            Stream::count,
            all -> all.findFirst().orElse(-1),
            all -> Arrays.toString(all.toArray(Integer[]::new)),
            all -> Arrays.toString(all.mapToLong(each -> each).toArray()),
            all -> all.anyMatch(each -> each == 5),
            all -> all.allMatch(each -> each < 9),
            all -> all.noneMatch(each -> each == 1),
            all -> all.min(Comparator.comparingInt(each -> each % 3)).orElse(-1),
            all -> all.max(Comparator.comparingInt(each -> each % 3)).orElse(-1),
            all -> all.reduce((one, other) -> 2 * one + other).orElse(-1),
            all -> all.mapToInt(each -> each).sum(),
            all -> all.mapToLong(each -> each).max().orElse(-1),
            all -> (long) all.mapToDouble(each -> each).min().orElse(-1),
            all -> new TreeMap<>(all.collect(Collectors.groupingBy(each -> each % 3, Collectors.counting()))),
            all -> all.collect(Collectors.partitioningBy(each -> each > 4)).get(true),
            all -> {
                var seen = new ArrayList<Integer>();
                all.iterator().forEachRemaining(seen::add);
                return seen;
            });

    private StreamsParity() {}

    static String run() {
        var random = new Seeded();
        var report = new StringBuilder();
        for (int pipeline = 0; pipeline < PIPELINES; pipeline++) {
            Stream<Integer> stream =
                    IntStream.range(0, random.nextInt(9)).mapToObj(_ -> random.nextInt(12)).toList().stream();
            for (int left = random.nextInt(4); left > 0; left--) {
                int stage = random.nextInt(STAGES.size());
                report.append(stage).append(' ');
                stream = STAGES.get(stage).apply(stream);
            }
            int end = random.nextInt(ENDS.size());
            report.append("end ").append(end).append(": ");
            try {
                report.append(ENDS.get(end).apply(stream)).append('\n');
            } catch (RuntimeException e) {
                report.append("threw ").append(e).append('\n');
            }
        }
        for (long one : EDGES) {
            for (long other : EDGES)
                report.append(arithmetic(one, other == 0 ? 3 : other)).append('\n');
        }
        return report.toString();
    }

    private static List<Object> arithmetic(long one, long other) {
        return List.of(
                Math.floorDiv(one, other),
                Math.floorMod(one, other),
                Math.ceilDiv(one, other),
                Math.ceilDiv((int) one, (int) other | 1),
                Math.floorMod(one, (int) other | 1),
                Math.clamp(one, -5, 5),
                Long.compareUnsigned(one, other),
                Long.numberOfLeadingZeros(one),
                Long.reverseBytes(one),
                Long.toHexString(one),
                Integer.highestOneBit((int) one),
                Math.round((double) one / other),
                Math.round(one / 2.0),
                (long) ((double) other / one),
                (int) ((double) one / one),
                (long) ((double) one * other),
                (int) ((double) one * other));
    }
}
