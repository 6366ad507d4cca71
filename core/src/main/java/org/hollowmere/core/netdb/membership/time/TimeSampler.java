package org.hollowmere.core.netdb.membership.time;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.clock.NetworkClock;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.membership.rpc.Pong;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;

/**
 * Samples peers' clocks: many at once until the clock is synchronised, and afterwards one a minute, or when a link
 * fails.
 *
 * <p>A machine can be paused with both of its clocks standing still. If no guard's packets show that, all that it can
 * notice is that its links are dead, and that its pings then get another time, or no answer from anyone. Either is a <i>warning</i>. One warning makes the
 * router ask a few more peers, and three in a row put the time {@linkplain NetworkClock#doubt in doubt}.
 */
public final class TimeSampler {
    private static final int ASK_AT_ONCE = 14;
    private static final long ROUND_MILLIS = 700;
    private static final long REFRESH_MILLIS = 60_000;
    /** Any neighbour can make a link fail, and any peer can give a warning. Each then causes pings only this often. */
    private static final long MIN_CHECK_GAP_MILLIS = 5_000;

    private static final int ASK_AFTER_WARNING = 4;
    private static final int WARNINGS_TO_DOUBT = 3;
    /** In subnets. With fewer, a single subnet could set the clock. */
    private static final int MIN_QUORUM = 3;
    /** Time enough to ask every subnet of a small network twice. Whoever has given no sample by then is not awaited. */
    private static final long PATIENCE_MILLIS = 5_000;

    /** While the time is lacking, a subnet that has answered is asked again after this, as its clock may have been set. */
    private static final long ASK_AGAIN_MILLIS = 5_000;

    private final Environment env;
    private final Internet internet;
    private final NetworkClock clock;
    private final PeerRpc peerRpc;
    private final TimeSources sources;
    private final Consumer<Endpoint> onSeenAs;
    private final Runnable onSynchronised;
    private final Timer next;
    private final Timer nextCheck;
    private final Timer followUp;
    /** When each subnet was sent the ping that is still open. */
    private final Map<Long, Long> asking = new HashMap<>();

    private final ExpiringMap<Long, Boolean> silent;
    /** A hostile guard could otherwise keep the time in doubt. */
    private final TokenBucket guardsWords;
    /** Since when samples have been arriving without synchronising the clock. */
    private long hearingSince = Timers.NEVER;

    /** From a failure until a peer agrees with our time. Pings then take new links, since the old ones may be dead. */
    private boolean checking;

    private long checkedAt = Long.MIN_VALUE;
    private long followedUpAt = Long.MIN_VALUE;
    private long roundAt = Long.MIN_VALUE;
    private int warnings;
    /** When peers last set or confirmed the time. Earlier pings had their say in that, and give no warning. */
    private long settledAt = Long.MIN_VALUE;

    /** @param onSynchronised also called when the time has moved by more than its error */
    public TimeSampler(
            Environment env,
            Internet internet,
            NetworkClock clock,
            PeerRpc peerRpc,
            TimeSources sources,
            Consumer<Endpoint> onSeenAs,
            Runnable onSynchronised) {
        this.env = env;
        this.internet = internet;
        this.clock = clock;
        this.peerRpc = peerRpc;
        this.sources = sources;
        this.onSeenAs = onSeenAs;
        this.onSynchronised = onSynchronised;
        this.silent = new ExpiringMap<>(env.timers(), 4_000, 256);
        this.guardsWords = new TokenBucket(env.timers(), 1000.0 / REFRESH_MILLIS, 2);
        this.next = peerRpc.whenOpen(this::round);
        this.nextCheck = env.timers().timer(this::checkNow);
        this.followUp = env.timers().timer(this::followUp);
    }

    public void askSoon() {
        if (!clock.isSynchronised()) next.noLaterThan(env.now());
    }

    /** A neighbour has stopped answering, as all do after a pause. */
    public void check() {
        if (!clock.isSynchronised()) return;
        nextCheck.noLaterThan(Math.max(env.now(), checkedAt + MIN_CHECK_GAP_MILLIS));
    }

    /** A guard says that our clock has stood still. Messages that came through it may be old, so this cannot wait. */
    public void onTimeLost() {
        if (clock.isSynchronised() && guardsWords.take()) doubt();
    }

    /** No earlier sample counts until peers have confirmed the time. */
    public void onWoken() {
        warnings = 0;
        checking = false;
        if (clock.isSynchronised()) clock.doubt();
        else clock.forget();
        askSoon();
    }

    private void checkNow() {
        checkedAt = env.now();
        checking = true;
        if (clock.isSynchronised()) askSome(1);
    }

    private void round() {
        settle();
        long undecidedUntil = clock.undecidedUntil(quorum());
        if (undecidedUntil == Timers.NEVER && !waitsForOwnThread()) {
            roundAt = env.now();
            askSome(clock.isSynchronised() && clock.sampleCount() >= NetworkClock.QUORUM ? 1 : ASK_AT_ONCE);
        }
        next.after(env.jitter(clock.isSynchronised() ? REFRESH_MILLIS : ROUND_MILLIS));
        next.noLaterThan(undecidedUntil);
    }

    /** The last round's answers may be unread, or new ones would be read only after the table, and so too late. */
    private boolean waitsForOwnThread() {
        long delay = peerRpc.ownDelayMillis();
        if (delay == 0 || roundAt == Long.MIN_VALUE) return false;
        return !sources.isComplete() || (!asking.isEmpty() && env.now() < roundAt + delay);
    }

    private void followUp() {
        if (warnings == 0 || !clock.isSynchronised()) return;
        followedUpAt = env.now();
        askSome(ASK_AFTER_WARNING);
    }

    private void askSome(int count) {
        var peers = new ArrayList<>(sources.draw(4 * count));
        peers.removeIf(peer -> isBeingAsked(subnet(peer)) || hasJustAnswered(subnet(peer)));
        // They come last and are not left out, since it may be our own connection that failed.
        peers.sort(Comparator.comparing(peer -> silent.has(subnet(peer))));
        peers.stream().limit(count).forEach(peer -> ask(peer, false));
    }

    private boolean isBeingAsked(long subnet) {
        Long askedAt = asking.get(subnet);
        return askedAt != null && clock.countsPingSentAt(askedAt);
    }

    private boolean hasJustAnswered(long subnet) {
        return !clock.isSynchronised() && clock.hasSampleFrom(subnet, env.now() - ASK_AGAIN_MILLIS);
    }

    private void ask(Contact peer, boolean again) {
        long subnet = subnet(peer);
        long askedAt = env.now();
        asking.put(subnet, askedAt);
        clock.onAsked(subnet);
        Pong.Listener listener = pong -> {
            asking.remove(subnet, askedAt);
            clock.onPingEnded(subnet, askedAt);
            if (pong == null) {
                silent.put(subnet, true);
                if (!peerRpc.heardSince(askedAt)) onWarning(askedAt);
            } else {
                if (clock.isContradictedBy(askedAt, pong.wallClock())) onWarning(askedAt);
                else onAgreement();
                clock.addSample(subnet, askedAt, pong.wallClock());
                onSeenAs.accept(pong.seenAs());
                if (!again && wasReadTooLate(subnet, askedAt)) ask(peer, true);
            }
            settle();
        };
        if (checking && !again) Pong.askAfresh(peerRpc, peer, listener);
        else Pong.ask(peerRpc, peer, listener);
    }

    /** A ping on a new link takes two of our own turns. If those are slow, only one on an open link can give a sample. */
    private boolean wasReadTooLate(long subnet, long askedAt) {
        return peerRpc.ownDelayMillis() > 0 && !clock.isSynchronised() && !clock.hasSampleFrom(subnet, askedAt);
    }

    private void onAgreement() {
        warnings = 0;
        checking = false;
    }

    private void onWarning(long askedAt) {
        if (!clock.isSynchronised() || askedAt < settledAt) return;
        checking = true;
        if (++warnings < WARNINGS_TO_DOUBT) {
            followUp.noLaterThan(Math.max(env.now(), followedUpAt + MIN_CHECK_GAP_MILLIS));
            return;
        }
        doubt();
    }

    private void doubt() {
        warnings = 0;
        checking = true;
        clock.doubt();
        askSoon();
    }

    private void settle() {
        boolean wasSynchronised = clock.isSynchronised();
        long before = clock.now();
        clock.settle(quorum());
        boolean hearing = !clock.isSynchronised() && clock.sampleCount() >= MIN_QUORUM;
        hearingSince = hearing ? Math.min(hearingSince, env.now()) : Timers.NEVER;
        boolean stepped = Math.abs(clock.now() - before) > NetworkTime.MAX_ERROR_MILLIS;
        if (clock.isSynchronised() && (!wasSynchronised || stepped)) {
            settledAt = env.now();
            onSynchronised.run();
        }
        if (wasSynchronised) askSoon();
    }

    /**
     * Nine. Once every listed subnet has had its chance to answer, a third of them is enough, since half may be down.
     * Saved peers do not count, as they may be dead.
     */
    private int quorum() {
        if (clock.sampleCount() >= NetworkClock.QUORUM || !sources.isComplete()) return NetworkClock.QUORUM;
        int third = Math.clamp(sources.subnetCount() / 3, MIN_QUORUM, NetworkClock.QUORUM);
        if (clock.sampleCount() < third) return NetworkClock.QUORUM;
        boolean waited = clock.isSynchronised()
                || hearingSince <= env.now() - PATIENCE_MILLIS
                || sources.listed(3 * NetworkClock.QUORUM).stream()
                        .allMatch(peer -> clock.hasSampleFrom(subnet(peer)) || silent.has(subnet(peer)));
        return waited ? third : NetworkClock.QUORUM;
    }

    private long subnet(Contact peer) {
        return internet.subnet(peer.endpoint());
    }
}
