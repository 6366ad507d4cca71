package org.hollowmere.daemon.bytes;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.crypto.Address;

/** Limits what a destination's streams have under way to what both its own line and each peer's have lately carried. */
final class SendWindows {
    private static final class Peer {
        final Unconfirmed unconfirmed = Unconfirmed.ofLine();
        int streams;
    }

    private final Unconfirmed ofDestination = Unconfirmed.ofLine();
    /** Those that have a stream. */
    private final Map<Address, Peer> peers = new HashMap<>();

    Window open(Address address) {
        Peer peer = peers.computeIfAbsent(address, _ -> new Peer());
        peer.streams++;
        return new Window(address, peer);
    }

    /** One stream's. */
    final class Window {
        private final Address address;
        private final Peer peer;
        private final Unconfirmed own = Unconfirmed.ofStream();
        private final List<Unconfirmed> counts;

        private Window(Address address, Peer peer) {
            this.address = address;
            this.peer = peer;
            counts = List.of(own, peer.unconfirmed, ofDestination);
        }

        long room(long now) {
            return Math.max(own.room(now), Math.min(peer.unconfirmed.room(now), ofDestination.room(now)));
        }

        void onSent(int bytes) {
            for (Unconfirmed count : counts) count.onSent(bytes);
        }

        void onConfirmed(int bytes, long now) {
            for (Unconfirmed count : counts) count.onConfirmed(bytes, now);
        }

        /** What is still under way counts no more. */
        void close() {
            peer.unconfirmed.forget(own);
            ofDestination.forget(own);
            if (--peer.streams == 0) peers.remove(address);
        }
    }
}
