/**
 * Carries a client's link packets in WebSockets, for networks that block UDP, as {@code docs/protocol/bridges.md}
 * describes: the client's {@link org.hollowmere.node.bridge.BridgeTransport}, and the {@link
 * org.hollowmere.node.bridge.BridgeServer} that sends them on. Netty does TLS, HTTP, WebSocket and the proxies, or in the web page the browser does. The rest
 * has no sockets or threads, and runs in virtual time in tests.
 */
package org.hollowmere.node.bridge;
