package org.hollowmere.mail.facts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.store.wire.Suite;

/**
 * What one page of letters says of earlier messages that have failed. One host may have such a message, and bring it out after its
 * sender's later ones. So those that a connection has not met when it meets the next stream of their {@link Series} are withdrawn, by a
 * skip in which the series stands for a stream.
 */
final class Withdrawals {
    /** They must be written before the page is planned. */
    final List<Fact.Skip> skips = new ArrayList<>();

    private final Progress progress;
    private final Map<Long, Long> metUpTo = new HashMap<>();

    Withdrawals(Facts facts, Progress progress, List<StoredLetter> page, FactStore store) {
        this.progress = progress;
        for (StoredLetter letter : page) store.seriesOf(letter).ifPresent(series -> add(facts, letter, series));
    }

    /** A letter is stored whole. So if its first message had a receipt, none of it is withdrawn. */
    static boolean cover(Facts facts, StoredLetter letter, Series series) {
        return facts.isSkipped(new MessageName(streamOf(letter, series), series.first() + letter.first()));
    }

    void commit() {
        metUpTo.forEach((series, number) -> progress.onMetInSeries(new MessageName(series, number)));
    }

    private void add(Facts facts, StoredLetter letter, Series series) {
        long stream = streamOf(letter, series);
        long met = metUpTo.computeIfAbsent(stream, progress::metInSeries);
        var unmet = new Fact.Skip.Range(Math.max(met + 1, series.first() - series.failed()), series.first() - 1);
        if (letter.previous().equals(Position.START)
                && unmet.first() <= unmet.last()
                && !facts.hasSkip(stream, unmet, true))
            skips.add(new Fact.Skip(letter.position(), stream, List.of(unmet)));
        metUpTo.put(stream, Math.max(met, series.first() + letter.last()));
    }

    private static long streamOf(StoredLetter letter, Series series) {
        return Bytes.i64(Suite.hash("mail series", letter.from().reveal(), Bytes.of(series.id())), 0);
    }
}
