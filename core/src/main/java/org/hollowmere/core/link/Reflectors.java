package org.hollowmere.core.link;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Internet;

/**
 * Measures the queue in our own modem, by pinging a few routers that we chose ourselves. That queue delays every packet,
 * so the least of their delays bounds it: one honest reflector refutes all the others, and strangers have no say.
 */
final class Reflectors {
    private static final int COUNT = 4;

    /** Or those that take care to stay alive would in time hold every place. */
    private static final long TERM_MILLIS = 600_000;

    /** Often enough to keep their links open, and their least delays current. */
    private static final long REFRESH_MILLIS = 20_000;

    /** Once most have answered, the rest get this long: liars must not win by being nearer. */
    private static final long STRAGGLER_MILLIS = 300;

    private static final long TIMEOUT_MILLIS = 3_000;

    /** Hears exactly one of the two for each measurement. */
    interface Listener {
        /** {@code queueMillis} is the least delay of a ping, and {@code jitterMillis} what jitter may have added to it. */
        void onMeasured(int queueMillis, int jitterMillis);

        void onNotMeasured();
    }

    private static final class Reflector {
        final LinkEnd link;
        final long chosenAt;
        /** The ping's packet number, until it or a later packet is acknowledged. */
        long awaited = Long.MAX_VALUE;

        Reflector(LinkEnd link, long chosenAt) {
            this.link = link;
            this.chosenAt = chosenAt;
        }
    }

    private final Timers timers;
    private final Internet internet;
    private final Listener listener;
    private final List<Reflector> all = new ArrayList<>(COUNT);
    private final Timer deadline;
    private final Timer refresh;
    private int asked;
    private int answered;
    private int queueMillis;
    private int jitterMillis;

    Reflectors(Timers timers, Internet internet, Listener listener) {
        this.timers = timers;
        this.internet = internet;
        this.listener = listener;
        deadline = timers.timer(this::finish);
        refresh = timers.timer(this::refresh);
    }

    /** Takes a link that no stranger had a hand in, if a place is free and its subnet has none. */
    void offer(LinkEnd link) {
        all.removeIf(reflector -> !reflector.link.isAlive());
        long subnet = internet.subnet(link.endpoint());
        if (all.stream().anyMatch(reflector -> internet.subnet(reflector.link.endpoint()) == subnet)) return;
        if (all.size() == COUNT) {
            if (timers.now() - all.getFirst().chosenAt < TERM_MILLIS) return;
            all.removeFirst();
        }
        all.add(new Reflector(link, timers.now()));
        refresh.noLaterThan(timers.now() + REFRESH_MILLIS);
    }

    boolean isMeasuring() {
        return deadline.isSet();
    }

    void measure() {
        asked = 0;
        answered = 0;
        for (Reflector reflector : all) {
            if (!reflector.link.isAlive() || !reflector.link.isProven()) continue;
            reflector.awaited = reflector.link.ping();
            asked++;
        }
        deadline.after(TIMEOUT_MILLIS);
    }

    /** Any link's packet has been acknowledged. */
    @SuppressWarnings("ReferenceEquality")
    void onSample(LinkEnd link, long packet, OneWayDelay delay) {
        for (int i = 0; i < all.size() && isMeasuring(); i++) {
            Reflector reflector = all.get(i);
            if (reflector.link != link || packet < reflector.awaited) continue;
            reflector.awaited = Long.MAX_VALUE;
            if (answered++ == 0 || delay.excessMillis() < queueMillis) {
                queueMillis = delay.excessMillis();
                jitterMillis = delay.jitterMillis();
            }
            if (answered == asked || queueMillis < CapacityEstimator.TARGET_MILLIS) finish();
            else if (hasQuorum()) deadline.noLaterThan(timers.now() + STRAGGLER_MILLIS);
        }
    }

    private boolean hasQuorum() {
        return answered >= 2 && 2 * answered > asked;
    }

    private void finish() {
        deadline.cancel();
        for (Reflector reflector : all) reflector.awaited = Long.MAX_VALUE;
        boolean refuted = answered > 0 && queueMillis < CapacityEstimator.TARGET_MILLIS;
        if (refuted || hasQuorum()) listener.onMeasured(queueMillis, jitterMillis);
        else listener.onNotMeasured();
    }

    private void refresh() {
        all.removeIf(reflector -> !reflector.link.isAlive());
        for (Reflector reflector : all) reflector.link.ping();
        if (!all.isEmpty()) refresh.after(REFRESH_MILLIS);
    }
}
