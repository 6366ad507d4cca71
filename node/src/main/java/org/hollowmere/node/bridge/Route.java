package org.hollowmere.node.bridge;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * One way to connect to one bridge.
 *
 * @param target a name only if there is a proxy or a browser to look it up
 */
public record Route(
        BridgeCard card, InetSocketAddress target, @Nullable Proxy proxy) {
    @Override
    public String toString() {
        return "Route[hidden]";
    }
}
