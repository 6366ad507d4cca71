package org.hollowmere.core.netdb.membership.rpc;

import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a ping.
 *
 * @param wallClock the responder's own clock, not its network time, so that errors cannot feed back
 * @param seenAs the source address of the ping
 */
public record Pong(long wallClock, Endpoint seenAs, boolean floodfill) {
    /** Receives the pong, or null after a failure. */
    @FunctionalInterface
    public interface Listener {
        void onPong(@Nullable Pong pong);
    }

    public static void ask(PeerRpc peerRpc, Contact to, Listener listener) {
        peerRpc.call(to, NetDbFrame.PING, new byte[0], caller(listener));
    }

    public static void askAfresh(PeerRpc peerRpc, Contact to, Listener listener) {
        peerRpc.callAfresh(to, NetDbFrame.PING, new byte[0], caller(listener));
    }

    public static PeerRpc.Caller caller(Listener listener) {
        return new PeerRpc.Caller() {
            @Override
            public void onAnswer(WireReader in) throws Malformed {
                listener.onPong(in.end(new Pong(in.i64(), Endpoint.read(in), in.flag())));
            }

            @Override
            public void onFailure() {
                listener.onPong(null);
            }
        };
    }

    public byte[] toBytes() {
        return seenAs.write(new WireWriter().i64(wallClock)).flag(floodfill).toBytes();
    }
}
