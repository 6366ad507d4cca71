package org.hollowmere.core.netdb.membership.gossip;

import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.MembershipSync;
import org.hollowmere.core.netdb.membership.Report;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.membership.self.LocalRouterInfo;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Asks a peer what its floodfill table has that ours lacks, and for its list of relays. */
final class SyncClient {
    /** Receives the answer, or null after a failure. */
    @FunctionalInterface
    interface Listener {
        void onOutcome(@Nullable Report report);
    }

    /** Hears of each outcome before its listener does. */
    @FunctionalInterface
    interface Observer {
        void onOutcome(Contact peer, long askedAt, @Nullable Report report);
    }

    private final Environment env;
    private final PeerRpc peerRpc;
    private final FloodfillTable table;
    private final LocalRouterInfo localInfo;
    private final MembershipSync.RouterInfoReader reader;
    private final Observer observer;

    SyncClient(
            Environment env,
            PeerRpc peerRpc,
            FloodfillTable table,
            LocalRouterInfo localInfo,
            MembershipSync.RouterInfoReader reader,
            Observer observer) {
        this.env = env;
        this.peerRpc = peerRpc;
        this.table = table;
        this.localInfo = localInfo;
        this.reader = reader;
        this.observer = observer;
    }

    /**
     * Compares so many buckets, from a random one on.
     *
     * @param mayProbe whether to also request a dial-back, if one is due
     */
    void compare(Contact peer, int buckets, boolean wantsRelays, boolean mayProbe, Listener listener) {
        int first = env.random().nextInt(FloodfillTable.BUCKETS);
        int[] digests = new int[buckets];
        for (int i = 0; i < buckets; i++) digests[i] = table.digest((first + i) % FloodfillTable.BUCKETS, first);
        ask(peer, first, digests, wantsRelays, mayProbe, listener);
    }

    void ask(Contact peer, int first, int[] digests, boolean wantsRelays, boolean mayProbe, Listener listener) {
        boolean probe = mayProbe && localInfo.takeProbeRequest();
        var question =
                new MembershipSync.Question(first, digests, wantsRelays, probe, localInfo.routerInfoToShow(probe));
        long askedAt = env.now();
        send(peer, question, report -> {
            observer.onOutcome(peer.withoutZeroRttKey(), askedAt, report);
            listener.onOutcome(report);
        });
    }

    /** Puts an earlier question to another peer. The observer is not told. */
    void repeat(Report earlier, Contact peer, Listener listener) {
        send(peer, earlier.question().forVerifier(), listener);
    }

    private void send(Contact peer, MembershipSync.Question question, Listener listener) {
        Contact plain = peer.withoutZeroRttKey();
        peerRpc.call(plain, NetDbFrame.SYNC, question.toBytes(), new PeerRpc.Caller() {
            @Override
            public void onCalling(long id) {
                if (question.wantsProbe()) localInfo.reachability().onRequested(id);
            }

            @Override
            public void onAnswer(WireReader in) throws Malformed {
                if (question.wantsProbe()) localInfo.reachability().onRequestAnswered();
                listener.onOutcome(new Report(plain, question, MembershipSync.Answer.read(in, reader)));
            }

            @Override
            public void onFailure() {
                listener.onOutcome(null);
            }
        });
    }
}
