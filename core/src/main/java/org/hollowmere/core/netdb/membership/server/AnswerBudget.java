package org.hollowmere.core.netdb.membership.server;

import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.membership.rpc.SubnetBuckets;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Internet;

/**
 * What a router spends on answering others' calls. Half of its burst is a reserve, of which each subnet has a small
 * share, so one asker cannot leave a starting router without an answer.
 */
final class AnswerBudget {
    private static final int SHARES = 16;
    private static final int SIGNATURES_PER_SECOND = 500;
    /** Enough to start four routers a second with the full table. */
    private static final int IDS_PER_SECOND = 10_000;

    /** With its packet's headers, as an honest one travels. */
    private static final double KBIT_PER_PONG = 0.8;

    private static final int MIN_PONGS_PER_SECOND = 100;

    private final double reserve;
    private final TokenBucket routerInfos;
    private final SubnetBuckets sharesOfReserve;
    private final SubnetBuckets signatures;
    private final SubnetBuckets ids;
    private final SubnetBuckets pongs;

    AnswerBudget(Timers timers, Internet internet, int upKbit) {
        double perSecond = upKbit / 4.0; // About a third of the uplink.
        reserve = Math.max(2_000, upKbit) / 2.0;
        routerInfos = new TokenBucket(timers, perSecond, 2 * reserve);
        sharesOfReserve = new SubnetBuckets(timers, internet, perSecond / SHARES, reserve / 2);
        signatures = new SubnetBuckets(timers, internet, SIGNATURES_PER_SECOND, 4 * SIGNATURES_PER_SECOND);
        ids = new SubnetBuckets(timers, internet, IDS_PER_SECOND, 4 * IDS_PER_SECOND);
        double pongRate = Math.max(MIN_PONGS_PER_SECOND, upKbit / KBIT_PER_PONG / SHARES);
        pongs = new SubnetBuckets(timers, internet, pongRate, 2 * pongRate);
    }

    boolean mayServe(Link asker) {
        return routerInfos.has(reserve) || (routerInfos.has() && sharesOfReserve.has(asker));
    }

    void onServed(Link asker, int count) {
        if (!routerInfos.has(reserve)) sharesOfReserve.spend(asker, count);
        routerInfos.spend(count);
    }

    /** One packet holds dozens of calls, and each signature takes the router's thread. */
    boolean takeSignature(Link asker) {
        return signatures.take(asker);
    }

    /** Each short id is a new hash, so a wide line could send more than the router's thread can make. */
    boolean takeIds(Link asker, int count) {
        if (!ids.has(asker)) return false;
        ids.spend(asker, count);
        return true;
    }

    /** A pong is longer than its ping. A forged address must not spend the share of a subnet's proven links. */
    boolean takePong(Link asker) {
        return !asker.isProven() || pongs.take(asker);
    }
}
