package org.hollowmere.core.tunnel;

import java.util.List;
import org.hollowmere.core.link.Contact;

/** A destination's tunnels in service, as its users see them. Lists are immutable, and the quickest comes first. */
public interface Tunnels {
    List<Tunnel.Outbound> outbound();

    List<Tunnel.Inbound> inbound();

    /** Says that {@code router} is a hop of every tunnel in some direction and must be sent to; one will be replaced. */
    void makeWayFor(Contact router);

    /** Whether relays all round say that their lines are full. Nothing should be sent twice then. */
    boolean isCrowded();

    /** False while the network is crowded and we have used our share: another message, or a new stream, must wait. */
    boolean canAfford(boolean newStream);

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
