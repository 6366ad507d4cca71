package org.hollowmere.mail.hosts;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.hollowmere.mail.box.FactFormat;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;

/**
 * Joins the labels of acknowledged answers into records of their hashes, and erases the single ones, since a start lists them all.
 * A joined record is first on all three hosts, so any log that has lost a single one has that. Any thread may use it.
 */
final class LabelCompaction {
    /** A later run finds the others. */
    private static final int MAX_KNOWN = 1 << 16;

    private static final int PER_RECORD = 2048;
    private static final Duration WRITE_WITHIN = Duration.ofSeconds(30);

    private final int worthwhile = Platform.current().bound("labels worth joining", 1024, 1);
    private final HostedRecords records;
    private final Map<Name, Fact.Label> singles = new LinkedHashMap<>();
    private int newSinceLastTry;
    private volatile boolean hasTombstones;

    LabelCompaction(HostedRecords records) {
        this.records = records;
    }

    /** Some host has that record. */
    synchronized void onStored(Name name, Fact.Label label) {
        if (singles.size() < MAX_KNOWN && singles.putIfAbsent(name, label.withoutText()) == null) newSinceLastTry++;
    }

    void onJoinedRecord() {
        hasTombstones = true;
    }

    /** Whether the hosts may have tombstones of labels, which then need a floor. They are no newer than their joined record. */
    boolean hasTombstones() {
        return hasTombstones;
    }

    /** True once for each batch of new labels that is worth the round trips. */
    synchronized boolean takeTurn() {
        if (newSinceLastTry < worthwhile) return false;

        newSinceLastTry = 0;
        return true;
    }

    /** It ends early if a host is silent or short of room. */
    void run(Predicate<Fact.Label> isAcknowledged) throws StorageFailure {
        List<Map.Entry<Name, Fact.Label>> spent = known();
        spent.removeIf(it -> !isAcknowledged.test(it.getValue()));
        spent.sort(Comparator.comparing(it -> it.getKey().position()));
        for (var some : spent.stream().gather(Gatherers.windowFixed(PER_RECORD)).toList()) {
            List<Name> names = some.stream().map(Map.Entry::getKey).toList();
            List<Fact.Label> labels = some.stream().map(Map.Entry::getValue).toList();
            List<Entry> joined = List.of(records.sealer.seal(
                    FactFormat.joinLabels(labels, names.getLast().position().began())));
            if (records.hosts
                            .writeToAll(joined, MailFormat.canWait(), WRITE_WITHIN)
                            .took(joined)
                            .assurance()
                    != Assurance.ALL) return;

            onJoinedRecord();
            records.erase(names);
            forget(names);
        }
    }

    private synchronized List<Map.Entry<Name, Fact.Label>> known() {
        var copy = new ArrayList<Map.Entry<Name, Fact.Label>>();
        singles.forEach((name, label) -> copy.add(Map.entry(name, label)));
        return copy;
    }

    private synchronized void forget(List<Name> names) {
        names.forEach(singles::remove);
    }
}
