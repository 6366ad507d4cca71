package org.hollowmere.mail.facts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.store.wire.Suite;

/**
 * What the letters that a plan takes say of earlier messages that have failed. One host may have such a message, and bring it out after its
 * sender's later ones. So those that a connection has not taken when it takes the next stream of their {@link Series} are withdrawn, by a
 * skip in which the series stands for a stream.
 */
final class Withdrawals {
    /** They must be written before the plan is carried out, and it must then be made anew. */
    final List<Fact.Skip> skips = new ArrayList<>();

    private final Progress progress;

    /** For each series, and the first number of each of its streams, the last that the plan takes. Streams can come in any order. */
    private final Map<Long, NavigableMap<Long, Long>> taken = new HashMap<>();

    Withdrawals(Facts facts, Progress progress, List<Planner.Step> plan, FactStore store) {
        this.progress = progress;
        for (Planner.Step step : plan)
            if (step instanceof Planner.Step.Take)
                store.seriesOf(step.letter()).ifPresent(series -> add(facts, step.letter(), series));
    }

    /** Of a letter in a series. A file may have confirmed a resend by one of its letters, so those are spared after a move. */
    static boolean mayCover(StoredLetter letter) {
        return !letter.position().isMoved();
    }

    /** A letter is stored whole. So if its first message had a receipt, none of it is withdrawn. */
    static boolean cover(Facts facts, StoredLetter letter, Series series) {
        return mayCover(letter)
                && facts.isSkipped(new MessageName(streamOf(letter, series), series.first() + letter.first()));
    }

    void commit() {
        taken.forEach(
                (series, streams) -> streams.forEach((first, last) -> progress.onTakenInSeries(series, first, last)));
    }

    private void add(Facts facts, StoredLetter letter, Series series) {
        long stream = streamOf(letter, series);
        NavigableMap<Long, Long> streams = taken.computeIfAbsent(stream, _ -> new TreeMap<>());
        // Any letter may be the first that is taken, since earlier ones can be acknowledged or expire.
        if (streams.put(series.first(), series.first() + letter.last()) != null || series.failed() == 0) return;

        Map.Entry<Long, Long> earlier = streams.lowerEntry(series.first());
        long upTo = Math.max(progress.takenInSeries(stream, series.first()), earlier == null ? -1 : earlier.getValue());
        var rest = new Fact.Skip.Range(Math.max(upTo + 1, series.first() - series.failed()), series.first() - 1);
        if (rest.first() <= rest.last() && !facts.hasSkip(stream, rest, true))
            skips.add(new Fact.Skip(letter.position(), stream, List.of(rest)));
    }

    private static long streamOf(StoredLetter letter, Series series) {
        return Bytes.i64(Suite.hash("mail series", letter.from().reveal(), Bytes.of(series.id())), 0);
    }
}
