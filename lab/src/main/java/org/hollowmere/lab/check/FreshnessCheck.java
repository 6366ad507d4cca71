package org.hollowmere.lab.check;

import static org.hollowmere.lab.check.Findings.at;

import org.hollowmere.lab.history.Events;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.jspecify.annotations.Nullable;

/** Promise 3: lookups never return an expired lease, or a version superseded 30 s or more before the request. */
final class FreshnessCheck {
    private static final long GRACE_MS = 30_000;
    private static final int BY = Kind.RESOLVED.column("by");
    private static final int TOOK = Kind.RESOLVED.column("took_ms");
    private static final int CACHED = Kind.RESOLVED.column("cached");
    private static final int VERSION = Kind.RESOLVED.column("version");
    private static final int FIRST_EXPIRY = Kind.RESOLVED.column("first_expiry");
    private static final int PUBLISHED_VERSION = Kind.PUBLISHED.column("version");

    private FreshnessCheck() {}

    static void check(Events network, Findings findings) {
        Table resolved = network.of(Kind.RESOLVED);
        findings.examine(Promise.FRESHNESS, resolved.size());
        for (int row = 0; row < resolved.size(); row++) {
            String breach = breach(resolved, row, network.of(Kind.PUBLISHED));
            if (breach == null) continue;
            String story = "At %s, destination %d was given version %d of destination %d's leases by %s, but %s."
                    .formatted(
                            at(resolved.time(row)),
                            resolved.get(row, BY),
                            resolved.get(row, VERSION),
                            resolved.who(row),
                            resolved.is(row, CACHED) ? "its cache" : "a floodfill",
                            breach);
            findings.violate(Promise.FRESHNESS, resolved.time(row), story);
        }
    }

    private static @Nullable String breach(Table resolved, int row, Table published) {
        long expiry = resolved.get(row, FIRST_EXPIRY);
        if (expiry <= resolved.time(row)) return "one of them had expired at " + at(expiry);
        int target = resolved.who(row);
        long askedAt = resolved.time(row) - resolved.get(row, TOOK);
        for (int i = published.start(target); i < published.size() && published.who(i) == target; i++) {
            if (published.time(i) > askedAt - GRACE_MS) break;
            long version = published.get(i, PUBLISHED_VERSION);
            if (version > resolved.get(row, VERSION)) {
                return "version " + version + " had been acknowledged at " + at(published.time(i));
            }
        }
        return null;
    }
}
