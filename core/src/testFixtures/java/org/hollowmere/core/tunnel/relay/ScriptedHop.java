package org.hollowmere.core.tunnel.relay;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.BuildReply;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** The hop beyond a relay under test. It answers every build, and otherwise sends only what the test tells it to. */
final class ScriptedHop extends Intruder {
    /** The type of each frame. */
    final List<Integer> received = new ArrayList<>();

    boolean answers = true;

    private @Nullable Link near;
    private long hopId;

    ScriptedHop(VirtualNetwork network) {
        super(network);
    }

    Contact contact() {
        return new Contact(links.id(), endpoint, null);
    }

    /** Sends inward on the tunnel that was built last. */
    void send(int type, byte[] body) {
        requireNonNull(near).send(TunnelFrame.start(type, hopId).bytes(body).toBytes());
    }

    void declineAll() {
        requireNonNull(near).send(TunnelFrame.bare(TunnelFrame.DECLINE, TunnelFrame.ALL_BUILDS));
    }

    @Override
    protected void onFrame(Link link, int type, WireReader body) throws Malformed {
        received.add(type);
        if (type != TunnelFrame.BUILD) return;
        near = link;
        hopId = body.i64();
        if (answers) send(TunnelFrame.ANSWER, new byte[BuildReply.SIZE]);
    }
}
