package org.hollowmere.core.netdb;

import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.membership.MembershipSync;
import org.hollowmere.core.netdb.membership.rpc.CallProxy;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.membership.rpc.Pong;
import org.hollowmere.core.netdb.membership.rpc.SignedCall;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/** Answers pings and syncs as it likes, directly or through a proxy, and is a faithful proxy itself. */
public abstract class AnsweringIntruder extends Intruder {
    private final CallProxy proxy = new CallProxy(env.timers(), Internet.PUBLIC, links);

    protected AnsweringIntruder(VirtualNetwork network, Endpoint endpoint) {
        super(network, endpoint);
    }

    /** The asker is the proxy, if there is one. */
    protected abstract MembershipSync.Answer answer(Endpoint asker, MembershipSync.Question question);

    protected long claimedTime() {
        return now();
    }

    @Override
    protected void onFrame(Link link, int type, WireReader body) throws Malformed {
        switch (type) {
            case NetDbFrame.PING, NetDbFrame.SYNC -> PeerRpc.answer(link, body.i64(), answer(link, type, body));
            case NetDbFrame.SIGNED_CALL -> {
                SignedCall call = SignedCall.read(body.i64(), body);
                byte[] answer = answer(link, call.type(), new WireReader(call.question()));
                PeerRpc.answer(link, call.id(), call.sign(answer, env.crypto().signer(seed.reveal()), env.crypto()));
            }
            case NetDbFrame.FORWARD -> proxy.onForward(link, body);
            case NetDbFrame.RETURN -> proxy.onReturn(link, body.i64(), body);
            default -> {}
        }
    }

    private byte[] answer(Link link, int type, WireReader question) throws Malformed {
        return type == NetDbFrame.PING
                ? new Pong(claimedTime(), link.endpoint(), true).toBytes()
                : answer(link.endpoint(), MembershipSync.Question.read(question))
                        .toBytes();
    }
}
