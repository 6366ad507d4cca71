package org.hollowmere.core.netdb.membership.rpc;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** Makes calls for routers that hide their address. Parts of answers pass through unbuffered. */
public final class CallProxy {
    /** Less than a caller waits, so that it can tell a dead target from a dead proxy. */
    private static final long ANSWER_WITHIN_MILLIS = 6_000;
    /** A subnet may hold fewer than are still free. A further call is ignored, and its caller asks another proxy. */
    private static final int MAX_OPEN = 256;

    /**
     * What a subnet may have sent to us. An answer can be a thousand times its question, and comes whether or not the
     * caller stays for it, so one caller could otherwise have all floodfills fill our line.
     */
    private static final int BYTES_PER_SECOND = 8_000;

    private static final int BURST_BYTES = 2_000_000;
    /** Charged for each call, so that one caller cannot use up the signatures that a target allows us. */
    private static final int CALL_BYTES = 1_200;

    private static final int MAX_QUEUED = 700;

    private final class Forwarded {
        final Link caller;
        final Link target;
        final Timer timeout;
        int parts;
        /** The caller gets no more of the answer. The call stays open, so that the rest is still charged. */
        boolean abandoned;

        Forwarded(long id, Link caller, Link target) {
            this.caller = caller;
            this.target = target;
            timeout = timers.after(ANSWER_WITHIN_MILLIS, () -> fail(id, this));
        }
    }

    private final Timers timers;
    private final Internet internet;
    private final Links links;
    private final Map<Long, Forwarded> open = new LinkedHashMap<>();
    private final Map<Long, Integer> openBySubnet = new HashMap<>();

    private final SubnetBuckets bytes;

    public CallProxy(Timers timers, Internet internet, Links links) {
        this.timers = timers;
        this.internet = internet;
        this.links = links;
        bytes = new SubnetBuckets(timers, internet, BYTES_PER_SECOND, BURST_BYTES);
    }

    public void onForward(Link caller, WireReader in) throws Malformed {
        int paidBytes = in.remaining();
        long id = in.i64();
        Contact to = Contact.read(in);
        SignedCall call = SignedCall.read(id, in);
        if (!caller.isProven() || !caller.hasRoomBelow(MAX_QUEUED) || open.containsKey(id)) return;
        if (openBySubnet.getOrDefault(subnetOf(caller), 0) >= MAX_OPEN - open.size() || !bytes.has(caller)) return;
        Link target = links.dialFor(to.withoutZeroRttKey(), paidBytes);
        if (target == null || !target.hasRoomBelow(MAX_QUEUED)) return;
        bytes.spend(caller, CALL_BYTES);
        openBySubnet.merge(subnetOf(caller), 1, Integer::sum);
        open.put(id, new Forwarded(id, caller, target));
        target.send(call.frame());
    }

    /** Returns false, having read nothing, unless the part belongs to a forwarded call. */
    public boolean onReturn(Link from, long id, WireReader in) throws Malformed {
        Forwarded call = open.get(id);
        if (call == null || call.target != from) return false;
        int index = in.u8();
        int count = Math.min(in.u8(), PeerRpc.MAX_PARTS);
        if (index >= count) throw new Malformed("no such part");
        byte[] part =
                new WireWriter().i64(id).u8(index).u8(count).bytes(in.rest()).toBytes();
        bytes.spend(call.caller, part.length);
        call.abandoned |= !call.caller.hasRoomBelow(MAX_QUEUED);
        if (!call.abandoned) PeerRpc.sendPart(call.caller, part, count);
        if (++call.parts >= count) end(id, call);
        return true;
    }

    public void onClosed(Link link) {
        if (open.isEmpty()) return;
        for (long id : List.copyOf(open.keySet())) {
            Forwarded call = open.get(id);
            if (call != null && call.caller == link) call.abandoned = true;
            else if (call != null && call.target == link) fail(id, call);
        }
    }

    /** An empty answer says that the target gave none. */
    private void fail(long id, Forwarded call) {
        end(id, call);
        if (!call.abandoned && call.caller.hasRoomBelow(MAX_QUEUED)) PeerRpc.answer(call.caller, id, new byte[0]);
    }

    private void end(long id, Forwarded call) {
        open.remove(id);
        call.timeout.cancel();
        openBySubnet.computeIfPresent(subnetOf(call.caller), (_, count) -> count == 1 ? null : count - 1);
    }

    /** By the link's original address, because a link can migrate. */
    private long subnetOf(Link link) {
        return internet.subnet(link.origin());
    }
}
