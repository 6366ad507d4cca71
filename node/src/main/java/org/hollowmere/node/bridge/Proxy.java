package org.hollowmere.node.bridge;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;
import java.util.Objects;
import org.hollowmere.core.wire.Malformed;

/**
 * An HTTP CONNECT or SOCKS5 proxy, through which bridges are dialled.
 *
 * @param user empty if it needs none
 */
public record Proxy(boolean socks, InetSocketAddress address, String user, String password) {
    /** What SOCKS5 has room for. */
    private static final String CREDENTIAL = "[ -~]{0,255}";

    /** Every message is fit to show people. */
    static Proxy parse(String text) throws Malformed {
        URI uri;
        try {
            uri = new URI(text);
        } catch (URISyntaxException _) {
            throw badForm();
        }
        boolean socks = switch (Objects.requireNonNullElse(uri.getScheme(), "").toLowerCase(Locale.ROOT)) {
            case "socks5", "socks5h" -> true;
            case "http" -> false;
            default -> throw badForm();
        };
        if (uri.getHost() == null || uri.getPort() < 1 || uri.getPort() > 0xffff) throw badForm();
        String[] credentials = Objects.requireNonNullElse(uri.getUserInfo(), "").split(":", 2);
        String password = credentials.length > 1 ? credentials[1] : "";
        if (!credentials[0].matches(CREDENTIAL) || !password.matches(CREDENTIAL))
            throw new Malformed("a proxy's user name and password are each at most 255 ASCII characters");
        return new Proxy(socks, new InetSocketAddress(host(uri.getHost()), uri.getPort()), credentials[0], password);
    }

    @Override
    public String toString() {
        return "Proxy[hidden]";
    }

    private static InetAddress host(String host) throws Malformed {
        if (host.equalsIgnoreCase("localhost")) return InetAddress.getLoopbackAddress();
        try {
            return InetAddress.ofLiteral(host);
        } catch (IllegalArgumentException _) {
            throw new Malformed("a proxy must be given by its IP address, since looking up a name would send UDP");
        }
    }

    private static Malformed badForm() {
        return new Malformed("a proxy is written like http://192.0.2.1:3128 or socks5://USER:PASSWORD@127.0.0.1:1080");
    }
}
