package org.hollowmere.core.tunnel;

import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.time.Timer;
import org.jspecify.annotations.Nullable;

/** One relay of the sample that first hops come from, and our link to it. */
final class Guard {
    private static final long FIRST_RETRY_MILLIS = 4_000;
    private static final long LONGEST_RETRY_MILLIS = 600_000;
    /** Tunnels in a row that were built through it but carried nothing, before it is the suspect. */
    private static final int MOST_STRIKES = 3;

    private static final double FAILURES_HALVE_IN_MILLIS = 3_600_000;
    private static final double MOST_FAILURES = 16;
    /** So a guard stands still if one build in three fails. */
    private static final double FORGIVEN_PER_SUCCESS = 0.5;

    final RelayList.Entry relay;
    private final Essentials essentials;
    private final Links links;
    private final Timer retry;
    private @Nullable Link link;
    private boolean down;
    private long downSince;
    private long restingUntil = Long.MIN_VALUE;
    private long distrustedUntil = Long.MIN_VALUE;
    private int strikes;
    private double failures;
    private long failuresAt;

    Guard(RelayList.Entry relay, Essentials essentials, Links links) {
        this.relay = relay;
        this.essentials = essentials;
        this.links = links;
        this.failuresAt = essentials.now();
        this.retry = essentials.timers().timer(this::probe);
    }

    Contact contact() {
        return relay.contact();
    }

    /**
     * A link of its own, so that nobody who uses us as a relay can find out whether we have one. A dial
     * that cannot be made counts as one that failed, and the guard is not tried before its next probe.
     */
    @Nullable
    Link link() {
        if (link != null && link.isAlive()) return link;
        link = links.dialApart(contact().withoutEarlyKey());
        if (link == null) rest(markDown(false));
        return link;
    }

    boolean isDown() {
        if (down && link != null && link.isAlive() && link.isProven()) {
            down = false;
            retry.cancel();
        }
        return down;
    }

    long downForMillis() {
        return isDown() ? essentials.now() - downSince : 0;
    }

    boolean isResting() {
        return essentials.now() < restingUntil || isDistrusted();
    }

    /** It refused a build. */
    void rest(long millis) {
        restingUntil = Math.max(restingUntil, essentials.now() + millis);
    }

    /** Recent builds and tunnels through it that failed, whoever was to blame, less what successes have made up. */
    double failures() {
        return failures * StrictMath.pow(0.5, (essentials.now() - failuresAt) / FAILURES_HALVE_IN_MILLIS);
    }

    void onBuildEnded(boolean built) {
        addFailures(built ? -FORGIVEN_PER_SUCCESS : 1);
    }

    /** As bad as if its build had failed. */
    void onTunnelCutShort() {
        addFailures(1 + FORGIVEN_PER_SUCCESS);
    }

    void onTunnelWorked() {
        strikes = 0;
    }

    void onTunnelCarriedNothing() {
        if (++strikes < MOST_STRIKES) return;
        strikes = MOST_STRIKES - 1;
        distrustedUntil = essentials.now() + LONGEST_RETRY_MILLIS;
    }

    boolean isDistrusted() {
        return essentials.now() < distrustedUntil;
    }

    void forgive() {
        strikes = 0;
        distrustedUntil = Long.MIN_VALUE;
    }

    void onFailed(Link failed) {
        if (failed == link) markDown(failed.isProven());
    }

    /** Returns the time until the next probe, which grows with the time that it has been down. */
    private long markDown(boolean hadAnswered) {
        if (!down || hadAnswered) downSince = essentials.now();
        down = true;
        link = null;
        long backoff =
                essentials.jitter(Math.clamp(essentials.now() - downSince, FIRST_RETRY_MILLIS, LONGEST_RETRY_MILLIS));
        retry.after(backoff);
        return backoff;
    }

    void forget() {
        retry.cancel();
    }

    private void addFailures(double count) {
        failures = Math.clamp(failures() + count, 0, MOST_FAILURES);
        failuresAt = essentials.now();
    }

    void probe() {
        if (!isDown()) return;
        Link probe = link();
        if (probe == null) return;
        probe.send(TunnelFrame.bare(TunnelFrame.KEEPALIVE, 0));
        retry.after(FIRST_RETRY_MILLIS); // To look at the result, unless the link fails first.
    }
}
