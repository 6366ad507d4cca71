package org.hollowmere.core.tunnel;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.time.Expiring;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Internet;
import org.jspecify.annotations.Nullable;

/** Carries parcels the one link from an endpoint, or a floodfill, to a gateway, and brings bounces back. */
public final class Ferry {
    /** A little longer than a link takes to fail. */
    private static final long REMEMBER_MILLIS = 5_000;

    private static final int MOST_REMEMBERED = 4096;
    /** No credit covers what waits for a handshake, or a floodfill's answers, so these have a bound of their own. */
    private static final int MOST_UNCREDITED = 256;

    /**
     * A dial that nobody answers costs some 3 KB, and one cell can name twenty. So that it is a poor way to flood a
     * bystander, only this many go to one subnet at a time.
     */
    private static final int MOST_DIALS_PER_SUBNET = 3;

    private record Sent(Link link, long reference, long target, EndpointHop from, long at) {}

    private final Timers timers;
    private final Links links;
    private final Internet internet;
    private final ArrayDeque<Sent> recent = new ArrayDeque<>();
    private final Expiring<Long, List<Link>> dialsBySubnet;

    public Ferry(Timers timers, Internet internet, Links links) {
        this.internet = internet;
        this.dialsBySubnet = new Expiring<>(timers, REMEMBER_MILLIS, MOST_REMEMBERED);
        this.timers = timers;
        this.links = links;
    }

    /** Sends a floodfill's answer, if it can be sent now. */
    public void send(Lease to, byte[] parcel) {
        Link link = dial(to.gateway());
        if (link != null && link.queued() < MOST_UNCREDITED) {
            link.send(new Delivery(to.gateway(), to.id(), parcel).frame());
        }
    }

    /** True if {@code departure} will be told. A link that may yet fail must not hold up the whole tunnel's credit. */
    boolean deliver(Delivery delivery, EndpointHop from, Link.Priority priority, Link.Departure departure) {
        Link link = dial(delivery.to());
        if (link == null || (!link.isProven() && link.queued() >= MOST_UNCREDITED)) {
            from.bounce(link == null ? Bounce.UNREACHABLE : Bounce.BUSY, delivery.target());
            return false;
        }
        while (!recent.isEmpty()
                && (recent.size() >= MOST_REMEMBERED || recent.element().at < timers.now() - REMEMBER_MILLIS)) {
            recent.remove();
        }
        recent.add(new Sent(link, delivery.reference(), delivery.target(), from, timers.now()));
        boolean proven = link.isProven();
        byte[] frame = delivery.frame();
        link.send(frame, 0, frame.length, priority, proven ? departure : null);
        return proven;
    }

    void onBounce(Link link, long reference, Bounce why) {
        for (Sent sent : recent.reversed()) {
            if (sent.link == link && sent.reference == reference) {
                sent.from.bounce(why, sent.target);
                return;
            }
        }
    }

    void onFailed(Link link) {
        for (Sent sent : recent) {
            if (sent.link == link) sent.from.bounce(Bounce.UNREACHABLE, sent.target);
        }
    }

    private @Nullable Link dial(Contact to) {
        Link link = links.dialled(to);
        if (link != null) return link;
        long subnet = internet.subnet(to.endpoint());
        List<Link> unanswered = Objects.requireNonNullElseGet(dialsBySubnet.get(subnet), () -> new ArrayList<>(1));
        unanswered.removeIf(dial -> dial.isProven() || !dial.isAlive());
        link = unanswered.size() < MOST_DIALS_PER_SUBNET ? links.dial(to) : null;
        if (link == null) return null;
        unanswered.add(link);
        dialsBySubnet.put(subnet, unanswered);
        return link;
    }
}
