package org.hollowmere.daemon.serve;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.hollowmere.daemon.bytes.LocalPorts;
import org.hollowmere.text.Problem;

/**
 * Where a local service listens: {@code HOST:PORT} or {@code unix:PATH}, after {@code proxy:} if it expects a
 * {@link ProxyHeader}.
 *
 * @param addresses in the order in which they are tried; {@code localhost} is two
 * @param proxyProtocol lets the service tell visitors apart, to limit or ban one. It is off by default because a service
 *     that does not expect the header takes it for a bad request. Turn it on together with the service's own setting.
 *     See journal/decisions/visitors-of-a-site.md.
 */
public record Target(List<SocketAddress> addresses, boolean proxyProtocol) {
    private static final String PROXY = "proxy:";
    private static final String UNIX = "unix:";

    /** What the JDK accepts on every system. */
    private static final int MAX_PATH_BYTES = 102;

    static Target parse(String text) throws Problem {
        boolean proxyProtocol = text.startsWith(PROXY);
        String place = proxyProtocol ? text.substring(PROXY.length()) : text;
        return new Target(
                place.startsWith(UNIX) ? List.of(parsePath(place.substring(UNIX.length()))) : parseHostAndPort(place),
                proxyProtocol);
    }

    /** Completes a relative path with this process's directory, which the router does not know. */
    public static String withFullPath(String text) {
        int path = (text.startsWith(PROXY) ? PROXY.length() : 0) + UNIX.length();
        if (!text.startsWith(UNIX, path - UNIX.length()) || path == text.length()) return text;
        return text.substring(0, path) + Path.of(text.substring(path)).toAbsolutePath();
    }

    boolean isSameService(Target other) {
        return proxyProtocol == other.proxyProtocol && !Collections.disjoint(addresses, other.addresses);
    }

    private static SocketAddress parsePath(String text) throws Problem {
        if (text.getBytes(StandardCharsets.UTF_8).length > MAX_PATH_BYTES) {
            throw new Problem(
                    "'" + text + "' is too long for a Unix socket.",
                    "Give the socket a path of at most " + MAX_PATH_BYTES + " bytes.");
        }
        try {
            if (Path.of(text).isAbsolute()) return UnixDomainSocketAddress.of(text);
        } catch (InvalidPathException _) {
            // The message below fits that too.
        }
        throw new Problem(
                "'" + text + "' is not the full path of a Unix socket.", "Write it as in unix:/run/site.sock.");
    }

    private static List<SocketAddress> parseHostAndPort(String text) throws Problem {
        int colon = text.lastIndexOf(':');
        List<InetAddress> hosts = colon < 0 ? List.of() : LocalPorts.parseHost(text.substring(0, colon));
        if (hosts.isEmpty()) {
            throw new Problem(
                    "'" + text + "' is not HOST:PORT, such as 127.0.0.1:8080, or unix:PATH.",
                    "The host is an IP address or localhost; looking a name up would tell a DNS server about it.");
        }
        int port = Service.parsePort(text.substring(colon + 1));
        return hosts.stream()
                .<SocketAddress>map(host -> new InetSocketAddress(host, port))
                .toList();
    }
}
