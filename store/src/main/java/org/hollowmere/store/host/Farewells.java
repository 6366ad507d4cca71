package org.hollowmere.store.host;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.store.group.Farewell;
import org.hollowmere.store.group.Run;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * Notices that this machine may have been part of a split group, and keeps other machines' word of that until it can be passed on.
 * It is used under the lock of its {@link Seat}.
 */
final class Farewells {
    /** A host that can hear its peers learns of a successor well within this. */
    private static final Duration NOTICE = Duration.ofMinutes(1);

    private final SeatKey key;
    private final Map<Integer, Farewell> bySeat = new HashMap<>();
    private @Nullable View servedIn;
    private long servedAt;
    private @Nullable Farewell own;

    Farewells(SeatKey key) {
        this.key = key;
    }

    void onServedClient(View view) {
        servedIn = view;
        servedAt = Platform.current().nanoTime();
        own = null;
    }

    /** For a host that is ousted. One machine alone confirms nothing, so another seat must have had a new run too. */
    void onOusted(View view, long now) {
        View last = servedIn;
        if (last == null || own != null) return;
        long servedUntil = now - Futures.since(servedAt).toMillis();
        int seat = last.runOf(key.address()).orElseThrow().seating().seat();
        boolean hasServedOn = view.runs().stream()
                .filter(it -> it.seating().seat() == seat)
                .map(Run::startedAt)
                .anyMatch(began -> began > 0 && servedUntil - NOTICE.toMillis() > began);
        long newRuns =
                view.runs().stream().filter(it -> !last.runs().contains(it)).count();
        if (hasServedOn && newRuns > 1) own = Farewell.sign(key, servedUntil);
    }

    Optional<Farewell> own() {
        return Optional.ofNullable(own);
    }

    void keep(Farewell farewell, View view) {
        for (Seating seating : view.seatings()) {
            if (farewell.isFor(seating)
                    && of(seating).stream().allMatch(kept -> kept.servedUntil() < farewell.servedUntil()))
                bySeat.put(seating.seat(), farewell);
        }
    }

    Optional<Farewell> of(Seating seating) {
        return Optional.ofNullable(bySeat.get(seating.seat())).filter(it -> it.isFor(seating));
    }
}
