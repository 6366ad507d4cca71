package org.hollowmere.mail.hosts;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.client.Watch;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.jspecify.annotations.Nullable;

/** Passes on the letters that hosts push, each once a second host has it too. So what a reader is shown outlives any one disk. */
final class DropWatch implements AutoCloseable {
    private static final Duration TICK = Duration.ofSeconds(5);
    private static final Duration SECOND_HOST_WITHIN = Duration.ofSeconds(2);
    private static final int MAX_HEARD_ONCE = 4096;

    /** It is called on the watch's own thread. */
    interface Listener {
        /** The letter is null if the second host had no room to push it. */
        void onPushed(Position position, @Nullable Entry letter);

        void onMayHaveMissed();

        void onPushedByOne(Position position);

        boolean hasMet(Position position);

        /** Every few seconds. True if there is news for the reader. */
        boolean onTick();
    }

    private record Heard(Address host, long at) {}

    private final Watch watch;
    private final Listener listener;
    private final Runnable onNews;
    private final SequencedMap<Position, Heard> heardOnce = new LinkedHashMap<>();
    private final Recent passedOn = new Recent();
    private volatile boolean isClosed;

    /** @param onNews follows the listener's calls */
    DropWatch(Watch watch, Listener listener, Runnable onNews) {
        this.watch = watch;
        this.listener = listener;
        this.onNews = onNews;
        Platform.current().start(this::run);
    }

    @Override
    public void close() {
        isClosed = true;
        watch.close();
    }

    private void run() {
        try {
            while (!isClosed) {
                Optional<Watch.News> news = watch.next(heardOnce.isEmpty() ? TICK : SECOND_HOST_WITHIN);
                news.ifPresent(this::take);
                boolean hasNews = news.isPresent();
                for (; isOldestOverdue(); hasNews = true)
                    listener.onPushedByOne(heardOnce.pollFirstEntry().getKey());
                if (listener.onTick() || hasNews) onNews.run();
            }
        } catch (InterruptedIOException _) {
            // The process is ending.
        }
    }

    private boolean isOldestOverdue() {
        return heardOnce.size() > MAX_HEARD_ONCE
                || (!heardOnce.isEmpty()
                        && Futures.hasPassed(
                                SECOND_HOST_WITHIN, heardOnce.firstEntry().getValue().at));
    }

    private void take(Watch.News news) {
        if (news.mayHaveMissed()) listener.onMayHaveMissed();

        news.entries().forEach(letter -> onHeard(news.host(), letter.id(), letter));
        news.omitted().forEach(id -> onHeard(news.host(), id, null));
    }

    private void onHeard(Address host, RecordId id, @Nullable Entry letter) {
        Position position = DropKey.positionOf(id);
        if (passedOn.has(id, 0) || listener.hasMet(position)) return;

        Heard first = heardOnce.putIfAbsent(
                position, new Heard(host, Platform.current().nanoTime()));
        if (first == null || first.host.equals(host)) return;
        if (mayPassAnEarlierOne(position, first.host, host)) listener.onMayHaveMissed();
        heardOnce.remove(position);
        passedOn.add(id, 0);
        listener.onPushed(position, letter);
    }

    /** Of two hosts that push a letter, one has first pushed each that was confirmed before it was sent. */
    private boolean mayPassAnEarlierOne(Position letter, Address first, Address second) {
        boolean isAhead = true;
        for (Map.Entry<Position, Heard> other : heardOnce.entrySet()) {
            isAhead &= !other.getKey().equals(letter);
            Address host = other.getValue().host;
            if (other.getKey().compareTo(letter) < 0 && (host.equals(second) || (isAhead && host.equals(first))))
                return true;
        }
        return false;
    }
}
