package org.hollowmere.daemon.serve;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.hollowmere.daemon.bytes.LocalPorts;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.node.store.DataDirectory;

/**
 * A TCP service, and where in the network it is offered.
 *
 * @param name the name that its destination's keys are kept under
 * @param port the port that clients ask for, or {@link #ANY_PORT}
 * @param target where it listens; {@code localhost} is two addresses
 */
public record Service(String name, int port, List<InetSocketAddress> target) {
    static final int ANY_PORT = 0;
    private static final int MAX_PORT = 65_535;

    /** From {@code NAME} or {@code NAME:PORT}, and {@code HOST:PORT}. */
    public static Service parse(String offeredAs, String target) throws Problem {
        int colon = offeredAs.indexOf(':');
        return new Service(
                DataDirectory.checkName(colon < 0 ? offeredAs : offeredAs.substring(0, colon)),
                colon < 0 ? ANY_PORT : parsePort(offeredAs.substring(colon + 1)),
                parseTarget(target));
    }

    public static int parsePort(String text) throws Problem {
        if (text.matches("[1-9][0-9]{0,4}") && Integer.parseInt(text) <= MAX_PORT) return Integer.parseInt(text);
        throw new Problem("'" + text + "' is not a port.", "A port is a number from 1 to " + MAX_PORT + ".");
    }

    private static List<InetSocketAddress> parseTarget(String text) throws Problem {
        int colon = text.lastIndexOf(':');
        List<InetAddress> hosts = colon < 0 ? List.of() : LocalPorts.parseHost(text.substring(0, colon));
        if (hosts.isEmpty()) {
            throw new Problem(
                    "'" + text + "' is not HOST:PORT, such as 127.0.0.1:8080.",
                    "The host is an IP address or localhost; looking a name up would tell a DNS server about it.");
        }
        int port = parsePort(text.substring(colon + 1));
        return hosts.stream().map(host -> new InetSocketAddress(host, port)).toList();
    }
}
