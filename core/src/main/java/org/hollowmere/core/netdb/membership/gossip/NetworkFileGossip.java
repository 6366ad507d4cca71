package org.hollowmere.core.netdb.membership.gossip;

import org.hollowmere.core.env.Environment;
import org.hollowmere.core.flow.FairTokenBucket;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.networkfile.Edition;
import org.hollowmere.core.networkfile.HeldFile;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/**
 * Spreads the network file among listed routers, by push-pull gossip with floodfills. A call names the caller's edition. A newer
 * file comes back as the answer, and a router that has an older one calls back on the same link.
 */
public final class NetworkFileGossip {
    /** Of n floodfills, about n / e^8 miss a round of news, and get it at their next poll. */
    private static final int FANOUT = 8;

    /** Few, since many routers may be restarting together. If its file is news, those pass it on. */
    private static final int FANOUT_AT_START = 2;

    private static final long SOON_MILLIS = 1_000;

    /** By then others have a new floodfill in their tables, and tell it of news. */
    private static final long KNOWN_AFTER_MILLIS = 10_000;

    private static final long POLL_MILLIS = 600_000;
    private static final int MAX_QUEUED = 256;

    private final Environment env;
    private final PeerRpc peerRpc;
    private final FloodfillTable table;
    private final HeldFile held;
    private final Timer next;
    private final FairTokenBucket filesSent;

    /** To verify the longest file takes some tens of milliseconds, and anyone can claim to have a newer one. */
    private final FairTokenBucket callsBack;

    private int fanout;
    private boolean hasStarted;
    private boolean isFloodfill;
    private boolean isNewFloodfill;

    public NetworkFileGossip(Environment env, PeerRpc peerRpc, FloodfillTable table, HeldFile held) {
        this.env = env;
        this.peerRpc = peerRpc;
        this.table = table;
        this.held = held;
        next = env.timers().timer(this::gossip);
        filesSent = new FairTokenBucket(env.timers(), 1, 32);
        callsBack = new FairTokenBucket(env.timers(), 0.2, 8);
        held.onChanged(() -> {
            fanout = hasStarted ? FANOUT : FANOUT_AT_START;
            next.after(env.jitter(SOON_MILLIS));
        });
    }

    /** Only floodfills are told of news, so a relay that becomes one may be behind, and would hand out its older file. */
    public void onRole(boolean isFloodfillNow) {
        if (isFloodfillNow && !isFloodfill && hasStarted) {
            isNewFloodfill = true;
            fanout = Math.max(fanout, FANOUT_AT_START);
            next.after(0);
        }
        isFloodfill = isFloodfillNow;
    }

    public void onCall(Link link, long id, Edition theirs) {
        if (!link.isProven() || !link.hasRoomBelow(MAX_QUEUED)) return;
        long subnet = table.subnet(link.origin());
        NetworkFile own = held.file();
        boolean sends = own != null && own.edition().isNewerThan(theirs) && filesSent.take(subnet);
        PeerRpc.answer(link, id, sends ? held.bytesToPassOn(env.time()) : new byte[0]);
        if (own != null && theirs.isNewerThan(own.edition()) && callsBack.take(subnet))
            peerRpc.callBack(link, NetDbFrame.NETWORK_FILE, own.edition().toBytes(), new Answer());
    }

    private void gossip() {
        NetworkFile own = held.file();
        if (own == null || !env.time().isSynchronised() || table.size() == 0) {
            next.after(env.jitter(SOON_MILLIS));
            return;
        }
        for (RouterInfo floodfill : table.any(fanout, env)) {
            peerRpc.call(
                    floodfill.contact().withoutZeroRttKey(),
                    NetDbFrame.NETWORK_FILE,
                    own.edition().toBytes(),
                    new Answer());
        }
        fanout = isNewFloodfill ? FANOUT_AT_START : 1;
        hasStarted = true;
        next.after(env.jitter(isNewFloodfill ? KNOWN_AFTER_MILLIS : POLL_MILLIS));
        isNewFloodfill = false;
    }

    private final class Answer implements PeerRpc.Caller {
        @Override
        public void onAnswer(WireReader answer) throws Malformed {
            if (answer.remaining() > 0) held.onFetched(answer.rest(), env.time());
        }

        @Override
        public void onFailure() {
            // The next poll asks another.
        }
    }
}
