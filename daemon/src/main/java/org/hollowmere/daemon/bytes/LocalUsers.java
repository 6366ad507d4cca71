package org.hollowmere.daemon.bytes;

import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.hollowmere.node.SocketOwners.Connection;

/** Decides which of this machine's users may use the ports that the router opens on loopback. */
public interface LocalUsers {
    LocalUsers ALL = new LocalUsers() {
        @Override
        public void check(Connection connection, Consumer<Boolean> allowed) {
            allowed.accept(true);
        }

        @Override
        public boolean allowSender(InetSocketAddress sender) {
            return true;
        }
    };

    /** Answers once, on the router's thread, and possibly before it returns. */
    void check(Connection connection, Consumer<Boolean> allowed);

    /** For a datagram. A sender that has closed its socket already can be anyone. */
    boolean allowSender(InetSocketAddress sender);
}
