package org.hollowmere.core.tunnel;

import java.util.List;
import org.hollowmere.core.link.Contact;

/** A destination's tunnels in service, as its users see them. Lists are immutable, and the quickest comes first. */
public interface Tunnels {
    List<Tunnel.Outbound> outbound();

    List<Tunnel.Inbound> inbound();

    /** By a public rule, which says nothing of our own hops. A lease at any other router must be ignored. */
    boolean mayBeGateway(Contact router);

    /** Likewise. A floodfill that may be a guard must not be asked for a record, or given one. */
    boolean mayBeGuard(Contact floodfill);

    /** Whether relays all round say that their lines are full. Nothing should be sent twice then. */
    boolean isCrowded();

    /** Whether we can afford another message, or a new stream. */
    Means means(boolean newStream);

    /** How fast transfers may go in a crowded network, in cells a second. */
    double transferRate();

    /** Whether the crowd is more than a burst, so that new work is rationed. */
    boolean isRationed();

    enum Means {
        ENOUGH,
        /** Not now; but within seconds it will be known whether the crowd was only a burst. */
        IN_DOUBT,
        SPENT
    }

    interface Listener {
        void onParcel(byte[] parcel);

        /** {@code target} is the lease's id, or for a floodfill the prefix of its own. */
        void onBounce(long target, Bounce bounce);

        /** A tunnel came into service or left it. */
        void onTunnelsChanged();

        /** An outbound tunnel that had no room has some again. */
        void onRoom();
    }
}
