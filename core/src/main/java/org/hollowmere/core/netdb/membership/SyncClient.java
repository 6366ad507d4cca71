package org.hollowmere.core.netdb.membership;

import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/** Asks a peer what its floodfill table has that ours lacks, and for its list of relays. */
final class SyncClient {
    /** Exactly one method is called. */
    interface Listener {
        void onAnswer(Contact peer, MembershipSync.Question question, MembershipSync.Answer answer);

        void onFailure(Contact peer);
    }

    private final PeerRpc peerRpc;
    private final FloodfillTable table;
    private final LocalRouterInfo localInfo;
    private final MembershipSync.RouterInfoReader reader;

    SyncClient(
            PeerRpc peerRpc, FloodfillTable table, LocalRouterInfo localInfo, MembershipSync.RouterInfoReader reader) {
        this.peerRpc = peerRpc;
        this.table = table;
        this.localInfo = localInfo;
        this.reader = reader;
    }

    /**
     * @param mayProbe whether to also request a dial-back, if one is due
     */
    void ask(Contact peer, int firstBucket, int buckets, boolean wantsRelays, boolean mayProbe, Listener listener) {
        int[] digests = new int[buckets];
        for (int i = 0; i < buckets; i++)
            digests[i] = table.digest((firstBucket + i) % FloodfillTable.BUCKETS, firstBucket);
        send(peer, firstBucket, digests, wantsRelays, mayProbe, listener);
    }

    /** Asks as if our table were empty. A digest is too short to show that a peer holds what a liar has given us. */
    void askInFull(
            Contact peer, int firstBucket, int buckets, boolean wantsRelays, boolean mayProbe, Listener listener) {
        send(peer, firstBucket, new int[buckets], wantsRelays, mayProbe, listener);
    }

    private void send(
            Contact peer, int firstBucket, int[] digests, boolean wantsRelays, boolean mayProbe, Listener listener) {
        boolean probe = mayProbe && localInfo.takeProbeRequest();
        var question = new MembershipSync.Question(
                firstBucket, digests, wantsRelays, probe, localInfo.routerInfoToShow(probe));
        Contact plain = peer.withoutZeroRttKey();
        peerRpc.call(plain, NetDbFrame.SYNC, question.toBytes(), new PeerRpc.Caller() {
            @Override
            public void onCalling(long id) {
                if (probe) localInfo.reachability().onRequested(id);
            }

            @Override
            public void onAnswer(WireReader in) throws Malformed {
                if (probe) localInfo.reachability().onRequestAnswered();
                listener.onAnswer(plain, question, MembershipSync.Answer.read(in, reader));
            }

            @Override
            public void onFailure() {
                listener.onFailure(plain);
            }
        });
    }
}
