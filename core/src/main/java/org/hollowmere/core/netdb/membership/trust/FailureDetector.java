package org.hollowmere.core.netdb.membership.trust;

import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.membership.rpc.Pong;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;

/**
 * Removes dead floodfills from the table. As in SWIM, a peer's report only makes one a suspect; our own ping decides.
 */
public final class FailureDetector {
    private static final int FIRST_AT_ONCE = 4;
    private static final int MAX_AT_ONCE = 64;
    /** A check stops after this many suspects prove alive, so a false report costs only a few pings. */
    private static final int MAX_FALSE_ALARMS = 4;

    /** Of floodfills that come back together, at least so many are pinged, and at least one in so many. */
    private static final int MIN_SAMPLE = 4;

    private static final int MAX_GROUP = 16;
    private static final long RETURN_LASTS_MILLIS = 10_000;

    /**
     * Why floodfills are pinged. Except after a peer's report, a timeout counts only if another peer was heard
     * meanwhile.
     */
    public enum Cause {
        REPORT,
        ROUTINE,
        AUDIT
    }

    private final Timers timers;
    private final PeerRpc peerRpc;
    private final FloodfillTable table;
    private final BooleanSupplier isFloodfill;
    private final SignsOfLife signsOfLife;
    private final RateMeter takenBack = new RateMeter(RETURN_LASTS_MILLIS);
    private final Set<RouterId> checking = new HashSet<>();
    /** Those of {@link #checking} that enter the table if they answer. */
    private final Set<RouterId> admitting = new HashSet<>();

    private final ExpiringMap<RouterId, Boolean> alive;
    /** Tombstones, kept until the removal has spread, so that gossip does not add these floodfills again. */
    private final ExpiringMap<RouterId, RouterInfo> justDead;
    /** Contacted occasionally, so that the sides of a partition find each other again. */
    private final ExpiringMap<RouterId, RouterInfo> longDead;

    public FailureDetector(Timers timers, PeerRpc peerRpc, FloodfillTable table, BooleanSupplier isFloodfill) {
        this.isFloodfill = isFloodfill;
        signsOfLife = new SignsOfLife(timers);
        this.timers = timers;
        this.peerRpc = peerRpc;
        this.table = table;
        alive = new ExpiringMap<>(timers, 4_000, 256);
        justDead = new ExpiringMap<>(timers, 20_000, 2048);
        longDead = new ExpiringMap<>(timers, 6 * 3_600_000, 32);
    }

    boolean justDied(RouterInfo routerInfo) {
        RouterInfo dead = justDead.get(routerInfo.id());
        return dead != null && dead.issuedAt() >= routerInfo.issuedAt();
    }

    public List<RouterInfo> longDead() {
        return longDead.values();
    }

    public void onAlive(RouterId id) {
        justDead.remove(id);
        longDead.remove(id);
    }

    /** Adds a floodfill to the table if it answers a ping, or {@linkplain SignsOfLife has returned}. */
    void admitIfAlive(RouterInfo routerInfo) {
        if (sparesPings() && table.at(table.position(routerInfo)) == null && signsOfLife.showsReturn(routerInfo)) {
            table.put(routerInfo);
        } else {
            admitWith(routerInfo, List.of());
        }
    }

    /** Whether it was lately removed, and its place is still free. */
    boolean isBack(RouterInfo routerInfo) {
        return signsOfLife.wasRemoved(routerInfo) && table.at(table.position(routerInfo)) == null;
    }

    /**
     * Pings a sample of floodfills that are said to be {@linkplain #isBack back}, as thousands are after a partition. Each that
     * answers brings its group along. The order must be random, so that whoever names dead ones cannot choose the sample.
     */
    void admitBySample(List<RouterInfo> shuffled) {
        // An answer has room for only a few of them, so those that have just come back count as of the same return.
        int together = shuffled.size() + (int) takenBack.recentTotal(timers.now());
        int size = Math.clamp(together / MIN_SAMPLE, 1, MAX_GROUP);
        for (int i = 0; i < shuffled.size(); i += size)
            admitWith(shuffled.get(i), shuffled.subList(i + 1, Math.min(i + size, shuffled.size())));
    }

    private void admitWith(RouterInfo routerInfo, List<RouterInfo> group) {
        if (justDied(routerInfo) || checking.size() >= MAX_AT_ONCE || !checking.add(routerInfo.id())) return;
        admitting.add(routerInfo.id());
        Pong.ask(peerRpc, routerInfo.contact(), pong -> {
            checking.remove(routerInfo.id());
            if (!admitting.remove(routerInfo.id())) return;
            if (pong == null || !pong.floodfill()) {
                justDead.put(routerInfo.id(), routerInfo);
            } else if (!table.isContested(routerInfo)) {
                table.put(routerInfo);
                if (sparesPings()) signsOfLife.onAnswered(routerInfo);
                for (RouterInfo other : group) {
                    if (!isBack(other) || justDied(other) || !signsOfLife.takeAtItsWord(other)) continue;
                    table.put(other);
                    takenBack.add(1, timers.now());
                }
            }
        });
    }

    /** Other routers ping only when their verifiers are silent. */
    private boolean sparesPings() {
        return isFloodfill.getAsBoolean() && table.isLarge();
    }

    void cancelAdmissions() {
        admitting.clear();
    }

    void declareDead(RouterInfo routerInfo) {
        if (sparesPings()) signsOfLife.onRemoved(routerInfo);
        table.remove(routerInfo);
        justDead.put(routerInfo.id(), routerInfo);
        longDead.put(routerInfo.id(), routerInfo);
    }

    public void check(List<RouterInfo> suspects, Cause cause) {
        new Probe(suspects.iterator(), cause).start();
    }

    /**
     * Checks one list of suspects. Each dead one starts further checks, so a mass failure is found at an exponential
     * rate.
     */
    private final class Probe {
        private final Iterator<RouterInfo> suspects;
        private final Cause cause;
        private int falseAlarms;

        Probe(Iterator<RouterInfo> suspects, Cause cause) {
            this.suspects = suspects;
            this.cause = cause;
        }

        void start() {
            for (int i = table.isSmall() ? table.size() : FIRST_AT_ONCE; i > 0; i--) next();
        }

        void next() {
            while (suspects.hasNext() && falseAlarms < MAX_FALSE_ALARMS && checking.size() < MAX_AT_ONCE) {
                RouterInfo routerInfo = suspects.next();
                if (alive.has(routerInfo.id())
                        || (cause == Cause.REPORT && signsOfLife.isKnownAlive(routerInfo))
                        || !routerInfo.equals(table.at(table.position(routerInfo)))
                        || !checking.add(routerInfo.id())) {
                    continue;
                }
                long askedAt = timers.now();
                Pong.Listener listener = pong -> {
                    checking.remove(routerInfo.id());
                    if (pong != null || cause == Cause.REPORT || peerRpc.couldCallSince(askedAt))
                        onVerdict(routerInfo, pong != null && pong.floodfill());
                };
                if (cause == Cause.AUDIT) Pong.askAfresh(peerRpc, routerInfo.contact(), listener);
                else Pong.ask(peerRpc, routerInfo.contact(), listener);
                return;
            }
        }

        private void onVerdict(RouterInfo routerInfo, boolean isAlive) {
            if (isAlive) {
                alive.put(routerInfo.id(), true);
                if (cause == Cause.REPORT && sparesPings()) signsOfLife.onAnswered(routerInfo);
                falseAlarms++;
            } else {
                declareDead(routerInfo);
                // A subnet's members tend to fail together, and mostly monitor only each other.
                check(table.members(table.position(routerInfo)), cause);
                next();
                next();
            }
            next();
        }
    }
}
