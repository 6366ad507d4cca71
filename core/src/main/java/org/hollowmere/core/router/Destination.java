package org.hollowmere.core.router;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.Readers;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.netdb.client.Aliases;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.stream.StreamListener;

/**
 * An address hosted on this router. It shares no tunnels, keys or lookup cache with the router's other destinations.
 */
public interface Destination extends Resolver {
    Address address();

    /** A new stream. Nothing is sent until its first message, which may come before the destination is ready. */
    Stream connect(Address peer) throws Refused;

    /** Whether it has tunnels and, if it publishes, can be found. */
    boolean isReady();

    /** Whether it has tunnels, and is not ready only because floodfills have not lately acknowledged its lease set. */
    default boolean awaitsPublication() {
        return false;
    }

    /** Whether it is a source's or a desk's, and makes no call, since one that saw its router start could see that too. */
    boolean lacksSafeRoute();

    /**
     * Builds tunnels for an incoming transfer only once that has filled the published ones, which takes a second or two longer.
     * Any peer can find out whether there are such tunnels, and then learns of no transfer that pings would not have shown.
     */
    default void hideIncomingTransfers() {}

    /** Makes this one of several routers that serve the address. It must be called in the turn that opened it. */
    void takeSlot(Slot slot);

    /** While it does, peers take their new streams to another slot, if there is one. Open streams go on. */
    default void setRefusesNewStreams(boolean refuses) {}

    /** Looks for its keys in slots that are not its owner's, from now on. */
    default void watchSlots(SlotSet foreign) {}

    /**
     * Makes a published destination private, or changes its readers. Anyone else's streams end. If this is called in the turn
     * that opened it, nothing is ever published under the address alone.
     */
    void admitOnly(Readers readers);

    /** Later lookups and streams to its site use it. No other destination does. */
    void useInvitation(SiteInvitation invitation);

    Aliases aliases();

    RouterStatus.OfDestination status();

    /** Takes the destination offline. Every stream is aborted, and the listener is told before the turn ends. */
    void close();

    interface Listener extends StreamListener {
        /** Called once, when the destination is first ready. */
        void onReady();

        /**
         * Called after {@link #onReady}, whenever the destination is found to be ready again. Readiness can be lost
         * without a callback, during a suspend or an outage, so a caller that sees {@link Destination#isReady} return
         * false waits for this.
         */
        default void onStillReady() {}

        /** Another router is online with the same keys and slot, and receives some of the traffic. Repeated while that lasts. */
        default void onDuplicate() {}

        /** A router has come online with the same keys, in one of the slots that are watched. */
        default void onForeignSlot(int number) {}

        /** Floodfills have acknowledged a changed lease set. */
        void onPublished(long version);
    }
}
