package org.hollowmere.lab.check;

import static org.hollowmere.lab.check.Findings.at;

import org.hollowmere.lab.history.Events;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;

/**
 * No lookup ends as {@code not_found} if its address is online, and was published when it began. A partition excuses both
 * of its sides: see journal/bugs/not-found-in-a-partition.md.
 */
final class AbsenceCheck {
    /** An acknowledgement counts for so long. It is also the time to publish again after being frozen or cut off. */
    private static final long PUBLISHED_MS = 30_000;

    private static final int TARGET = Kind.DENIED.column("target");
    private static final int TOOK = Kind.DENIED.column("took_ms");

    private AbsenceCheck() {}

    static void check(Events network, Timeline timeline, Findings findings) {
        Table denied = network.of(Kind.DENIED);
        Table starts = network.of(Kind.STARTED);
        findings.examine(Promise.ABSENCE, denied.size());
        for (int row = 0; row < denied.size(); row++) {
            int target = denied.getInt(row, TARGET);
            if (target == HistoryWriter.NOBODY) continue;
            int host = timeline.hostOf(target);
            long toldAt = denied.time(row);
            long askedAt = toldAt - denied.get(row, TOOK);
            long since = askedAt - PUBLISHED_MS;
            while (starts.next(host, since + 1) <= askedAt) since = starts.next(host, since + 1);
            long renewedAt = network.of(Kind.RENEWED).next(target, since);
            if (renewedAt > askedAt || timeline.isDisturbed(host, since, toldAt)) continue;
            int reader = denied.who(row);
            if (timeline.wasIsolated(timeline.hostOf(reader), askedAt - PUBLISHED_MS, toldAt)) continue;
            String story = ("At %s, destination %d (router %d) was told that destination %d (router %d) is not online."
                            + " It was, and floodfills had acknowledged its record at %s.")
                    .formatted(at(toldAt), reader, timeline.hostOf(reader), target, host, at(renewedAt));
            findings.violate(Promise.ABSENCE, toldAt, story);
        }
    }
}
