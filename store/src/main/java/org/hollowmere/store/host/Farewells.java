package org.hollowmere.store.host;

import java.io.IOException;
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

    /** The checkpoint is told of service so far ahead, so that few requests write to it. */
    private static final Duration AHEAD = Duration.ofSeconds(10);

    private final SeatKey key;
    private final Checkpoint checkpoint;
    private final Map<Integer, Farewell> bySeat = new HashMap<>();
    private @Nullable View servedIn;
    private long servedAt;
    private @Nullable Farewell own;

    /** The network's time as it was last given, and when that was. */
    private long time;

    private long timeAt;

    Farewells(SeatKey key, Checkpoint checkpoint) {
        this.key = key;
        this.checkpoint = checkpoint;
    }

    void onTime(long now) {
        time = now;
        timeAt = Platform.current().nanoTime();
        if (servedIn != null) return;

        checkpoint.service().ifPresent(earlier -> {
            servedIn = earlier.view();
            servedAt = timeAt
                    - Duration.ofMillis(Math.max(0, now - earlier.until())).toNanos();
        });
    }

    /** Before that client has its response. */
    void onServedClient(View view) throws IOException {
        servedIn = view;
        servedAt = Platform.current().nanoTime();
        own = null;
        long now = time + Futures.since(timeAt).toMillis();
        if (checkpoint
                .service()
                .filter(it -> it.view().equals(view) && now <= it.until())
                .isEmpty()) checkpoint.save(new Checkpoint.Service(view, now + AHEAD.toMillis()));
    }

    /** For a host that is ousted. One machine alone confirms nothing, so another seat must have had a new run too. */
    void onOusted(View view, long now) {
        View last = servedIn;
        if (last == null || own != null) return;
        long servedUntil = now - Futures.since(servedAt).toMillis();
        int seat = last.runOf(key.address()).orElseThrow().seating().seat();
        boolean hasServedOn = view.runs().stream()
                .filter(it -> it.seating().seat() == seat && !last.runs().contains(it))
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
