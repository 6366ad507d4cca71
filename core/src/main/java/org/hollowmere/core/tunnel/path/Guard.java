package org.hollowmere.core.tunnel.path;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.jspecify.annotations.Nullable;

/** One relay in the {@link GuardSet}: its failure history, and our link to it. */
public final class Guard {
    private static final long FIRST_RETRY_MILLIS = 4_000;
    private static final long LONGEST_RETRY_MILLIS = 600_000;
    /** Beyond that, it waits for a quarter of the time that it has been down. Twenty dead guards would cost 5 MB a day. */
    private static final long LONGEST_RETRY_IF_LONG_DOWN_MILLIS = 6 * 3_600_000;

    /** A guard is distrusted after this many tunnels in a row were built through it but carried nothing. */
    private static final int MAX_STRIKES = 3;

    /** So whoever makes honest guards fail gets at most one more draw for each of them a day. */
    private static final long MAX_FAILING_MILLIS = 86_400_000;

    /** A day alone shows nothing of a router that is seldom on, and a few failures may be other hops' fault. */
    private static final int FAILURES_IN_A_ROW_TO_LEAVE = 2 * MAX_STRIKES;

    private static final double FAILURES_HALVE_IN_MILLIS = 3_600_000;
    private static final double MAX_FAILURES = 16;
    /** With this, a guard's failure count stays level if one build in three fails. */
    private static final double FORGIVEN_PER_SUCCESS = 0.5;

    /** Time for a link to another guard on a failed path to fail too, and for a new dial to. */
    private static final long APPEAL_MILLIS = 30_000;

    private static final int MAX_RECENT_FAILURES = 32;

    private record Failure(long at, double count, List<Contact> path) {}

    final RelayList.Entry relay;
    /** Whether it was drawn in this run, from a {@linkplain RelayList#isProvisional provisional} list. */
    final boolean provisional;

    /** How many relays must be listed for it to be dropped. Only one that was drawn in a new network ever is. */
    int outgrownAt = Integer.MAX_VALUE;

    private final Environment env;
    private final Links links;
    private final Predicate<Contact> mayProbe;
    private final Timer retry;
    private final ArrayDeque<Failure> recentFailures = new ArrayDeque<>(0);
    private @Nullable Link link;
    private boolean down;
    private long downSince;
    private boolean redialling;
    /** On the network's clock. */
    private long failingSince = SavedGuards.NOT;

    private int failedInARow;
    private boolean stoppedRelaying;
    private long backoffUntil = Long.MIN_VALUE;
    private long distrustedUntil = Long.MIN_VALUE;
    private int strikes;
    /** Like the strikes, but not forgiven when trust is restored. */
    private int silentTunnels;

    private long silentUntil = Long.MIN_VALUE;
    private double failures;
    private long failuresAt;

    Guard(RelayList.Entry relay, boolean provisional, Environment env, Links links, Predicate<Contact> mayProbe) {
        this.provisional = provisional;
        this.relay = relay;
        this.env = env;
        this.links = links;
        this.mayProbe = mayProbe;
        this.failuresAt = env.now();
        this.retry = env.timers().timer(this::probe);
    }

    /** One that was down is not waited for, but is probed at once, and has its place back if it answers. */
    static Guard restored(SavedGuards.Member saved, Environment env, Links links, Predicate<Contact> mayProbe) {
        var guard = new Guard(saved.relay(), false, env, links, mayProbe);
        guard.failingSince = saved.failingSince();
        guard.failedInARow = saved.failedInARow();
        if (saved.downSince() != SavedGuards.NOT) {
            guard.down = true;
            guard.downSince = env.now() - Math.max(0, env.time().now() - saved.downSince());
            guard.retry.after(0);
        }
        return guard;
    }

    SavedGuards.Member saved() {
        return new SavedGuards.Member(
                relay, isDown() ? env.time().now() - downForMillis() : SavedGuards.NOT, failingSince, failedInARow);
    }

    public Contact contact() {
        return relay.contact();
    }

    /**
     * Returns a dedicated link, so that nobody who uses us as a relay can detect whether we have a link to this guard.
     * A dial that cannot be made counts as a failure, and the guard is not tried before its next probe.
     */
    public @Nullable Link link() {
        if (link != null && link.isAlive()) return link;
        link = links.dialApart(contact().withoutZeroRttKey());
        if (link == null) backOff(markDown(false));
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
        return isDown() ? env.now() - downSince : 0;
    }

    boolean isBackingOff() {
        return env.now() < backoffUntil || isDistrusted();
    }

    /** Avoids the guard for a while, after a refused build or a failed dial. */
    public void backOff(long millis) {
        backoffUntil = Math.max(backoffUntil, env.now() + millis);
    }

    /** It has itself refused a tunnel of the smallest class. */
    public void onRefused() {
        onNotRelaying();
    }

    /** Whether it answers, but has refused or carried nothing for so long that it must not keep others out. */
    boolean hasStoppedRelaying() {
        return stoppedRelaying;
    }

    /**
     * A decaying count of the builds and tunnels through it that failed, whichever hop was at fault, reduced by
     * successes.
     */
    double failures() {
        return failures * StrictMath.pow(0.5, (env.now() - failuresAt) / FAILURES_HALVE_IN_MILLIS);
    }

    public void onBuildEnded(boolean built, List<Contact> path) {
        if (built) addFailures(-FORGIVEN_PER_SUCCESS);
        else blame(1, path);
    }

    /** Cancels the credit for the tunnel's successful build, and counts one failure. */
    public void onTunnelEndedEarly(List<Contact> path) {
        blame(1 + FORGIVEN_PER_SUCCESS, path);
    }

    /** Takes back its recent failures on paths that went on to that relay. */
    void excuseFailuresAt(Contact dead) {
        for (Failure failure : List.copyOf(recentFailures)) {
            if (env.now() - failure.at > APPEAL_MILLIS
                    || failure.path.stream().skip(1).noneMatch(hop -> hop.id().equals(dead.id()))) continue;
            recentFailures.remove(failure);
            addFailures(-failure.count);
        }
    }

    public void onTunnelWorked() {
        strikes = 0;
        silentTunnels = 0;
        silentUntil = Long.MIN_VALUE;
        failingSince = SavedGuards.NOT;
        failedInARow = 0;
        stoppedRelaying = false;
    }

    public void onTunnelCarriedNothing() {
        onNotRelaying();
        if (++silentTunnels >= MAX_STRIKES) silentUntil = env.now() + LONGEST_RETRY_MILLIS;
        if (++strikes < MAX_STRIKES) return;
        strikes = MAX_STRIKES - 1;
        distrustedUntil = env.now() + LONGEST_RETRY_MILLIS;
    }

    /** Whether its last tunnels all carried nothing, whichever hop was at fault. */
    boolean isSilent() {
        return env.now() < silentUntil;
    }

    boolean isDistrusted() {
        return env.now() < distrustedUntil;
    }

    void restoreTrust() {
        strikes = 0;
        distrustedUntil = Long.MIN_VALUE;
    }

    /** Returns whether the link was this guard's. */
    boolean onFailed(Link failed) {
        if (failed != link) return false;
        markDown(failed.isProven());
        return true;
    }

    /** It may have given up on us while our own line stalled, which one new dial shows. */
    void redial() {
        redialling = true;
        retry.after(0);
    }

    boolean isBeingRedialled() {
        return redialling && isDown();
    }

    /** Returns the time until the next probe, which grows with the time that it has been down. */
    private long markDown(boolean hadAnswered) {
        if (!down || hadAnswered) downSince = env.now();
        down = true;
        redialling = false;
        link = null;
        long downFor = env.now() - downSince;
        long longest = Math.clamp(downFor / 4, LONGEST_RETRY_MILLIS, LONGEST_RETRY_IF_LONG_DOWN_MILLIS);
        boolean mayBeOurLine = links.answeredAt() < env.now() - LONGEST_RETRY_MILLIS;
        long backoff =
                env.jitter(Math.clamp(downFor, FIRST_RETRY_MILLIS, mayBeOurLine ? LONGEST_RETRY_MILLIS : longest));
        retry.after(backoff);
        return backoff;
    }

    void forget() {
        retry.cancel();
    }

    private void onNotRelaying() {
        if (failingSince == SavedGuards.NOT) failingSince = env.time().now();
        failedInARow = Math.min(failedInARow + 1, FAILURES_IN_A_ROW_TO_LEAVE);
        stoppedRelaying =
                failedInARow == FAILURES_IN_A_ROW_TO_LEAVE && env.time().now() - failingSince >= MAX_FAILING_MILLIS;
    }

    private void blame(double count, List<Contact> path) {
        double before = failures();
        addFailures(count);
        recentFailures.removeIf(failure -> env.now() - failure.at > APPEAL_MILLIS);
        if (recentFailures.size() < MAX_RECENT_FAILURES)
            recentFailures.add(new Failure(env.now(), failures - before, path));
    }

    private void addFailures(double count) {
        failures = Math.clamp(failures() + count, 0, MAX_FAILURES);
        failuresAt = env.now();
    }

    void probe() {
        if (!isDown()) return;
        if (!mayProbe.test(contact())) {
            redialling = false;
            retry.after(FIRST_RETRY_MILLIS); // The roles may shift back.
            return;
        }
        Link probe = link();
        if (probe == null) return;
        probe.send(TunnelFrame.bare(TunnelFrame.KEEPALIVE, 0));
        retry.after(FIRST_RETRY_MILLIS); // To look at the result, unless the link fails first.
    }
}
