package org.hollowmere.core.netdb.membership.proxy;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timer;

/**
 * Goes through an unlisted router's peers when its proxies do not answer at a start, quickly enough for promise 4. Its
 * line may only be late, so each peer gets a single packet, one after another, and the first sign of life stops that
 * for a while. Only those that are tried within about a round trip of the line's return see it.
 */
final class PeerSweep {
    /** The 255 peers that a router saves take 25 s. */
    private static final long INTERVAL_MILLIS = 100;

    /** A single packet may be lost, so a short list is gone through again. */
    private static final int MAX_PASSES = 3;

    private static final int NO_PASS_AFTER_PACKETS = 128;

    /** For the proxies to answer, once anybody has. It is also how long a packet may have been on its way by then. */
    private static final long GRACE_MILLIS = 1_000;

    private static final long NEVER_HEARD = Long.MIN_VALUE;

    private final Proxies proxies;
    private final LongSupplier heardAt;
    private final Consumer<Contact> pingOnce;
    private final Timer step;
    private final Deque<Contact> waiting = new ArrayDeque<>();
    private final Set<Contact> tried = new HashSet<>();
    private final ExpiringMap<Contact, Boolean> justTried;
    private boolean isLineUp;

    PeerSweep(Environment env, Proxies proxies, LongSupplier heardAt, Consumer<Contact> pingOnce) {
        this.proxies = proxies;
        this.heardAt = heardAt;
        this.pingOnce = pingOnce;
        step = env.timers().timer(this::step);
        justTried = new ExpiringMap<>(env.timers(), GRACE_MILLIS, (int) (GRACE_MILLIS / INTERVAL_MILLIS));
    }

    void start() {
        List<Contact> peers = proxies.inOrderOfSweep();
        waiting.clear();
        for (int pass = 0; pass < MAX_PASSES && waiting.size() < NO_PASS_AFTER_PACKETS; pass++) waiting.addAll(peers);
        noticeLine();
        step.after(0);
    }

    void stop() {
        noticeLine();
        waiting.clear();
    }

    boolean isRunning() {
        return !waiting.isEmpty();
    }

    boolean hasTried(Contact peer) {
        return tried.contains(peer);
    }

    private void step() {
        if (noticeLine()) {
            step.after(GRACE_MILLIS);
            return;
        }
        Contact peer = waiting.poll();
        if (peer == null) return;
        tried.add(peer);
        if (isLineUp) proxies.onExposedTo(peer);
        else justTried.put(peer, true);
        pingOnce.accept(peer);
        step.after(INTERVAL_MILLIS);
    }

    /** Returns whether the first packet of this run has arrived since the last call. */
    private boolean noticeLine() {
        if (isLineUp || heardAt.getAsLong() == NEVER_HEARD) return false;
        isLineUp = true;
        justTried.keys().forEach(proxies::onExposedTo);
        return true;
    }
}
