package org.hollowmere.web.jdk.net;

/** A page never learns an address: the browser looks the name up. */
public record BrowserInetSocketAddress(String host, int port) {
    public static BrowserInetSocketAddress createUnresolved(String host, int port) {
        return new BrowserInetSocketAddress(host, port);
    }
}
