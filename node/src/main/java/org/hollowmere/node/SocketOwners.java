package org.hollowmere.node;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Says which user has the other end of a socket on loopback. Only Linux tells. Reading its TCP tables takes tens of
 * milliseconds on a large machine, however few sockets there are, so one reading answers for many connections.
 */
public final class SocketOwners {
    private static final Path TABLES = Path.of("/proc/self/net");
    private static final Pattern BLANKS = Pattern.compile("\\s+");

    /** A table that changes while it is read can skip a row. */
    private static final int READINGS = 3;

    // A table's columns.
    private static final int LOCAL = 1;
    private static final int REMOTE = 2;
    private static final int UID = 7;
    private static final int INODE = 9;

    public record Connection(InetSocketAddress client, InetSocketAddress server) {}

    private record Row(Connection ends, UserPrincipal owner) {}

    private SocketOwners() {}

    public static boolean areKnown() {
        return Files.isReadable(TABLES.resolve("tcp"));
    }

    public static UserPrincipal self() throws IOException {
        return Files.getOwner(Path.of("/proc/self"));
    }

    /** By name or by number. */
    public static UserPrincipal user(String name) throws IOException {
        return FileSystems.getDefault().getUserPrincipalLookupService().lookupPrincipalByName(name);
    }

    public static boolean isOurs(InetSocketAddress client, InetSocketAddress server) throws IOException {
        var connection = new Connection(client, server);
        return self().equals(ofClients(Set.of(connection)).get(connection));
    }

    /** A client that has closed its socket has no owner any more, and is left out. */
    public static Map<Connection, UserPrincipal> ofClients(Set<Connection> connections) throws IOException {
        var owners = new HashMap<Connection, UserPrincipal>();
        Set<Integer> ports =
                connections.stream().map(each -> each.client.getPort()).collect(Collectors.toSet());
        for (int reading = 0; reading < READINGS; reading++) {
            for (String table : List.of("tcp", "tcp6")) {
                for (Row row : read(table, ports)) {
                    if (connections.contains(row.ends)) owners.put(row.ends, row.owner);
                }
                if (owners.size() == connections.size()) return owners;
            }
        }
        return owners;
    }

    /** Of every open socket that could have sent a datagram from that address. */
    public static Set<UserPrincipal> ofSender(InetSocketAddress sender) throws IOException {
        var owners = new HashSet<UserPrincipal>();
        for (String table : List.of("udp", "udp6")) {
            for (Row row : read(table, Set.of(sender.getPort()))) {
                InetAddress bound = row.ends.client.getAddress();
                if (bound.isAnyLocalAddress() || bound.equals(sender.getAddress())) owners.add(row.owner);
            }
        }
        return owners;
    }

    /** A row without an inode is what is left of a closed socket, and says that root owns it. */
    private static List<Row> read(String table, Set<Integer> localPorts) throws IOException {
        var rows = new ArrayList<Row>();
        if (Files.notExists(TABLES.resolve(table))) return rows;
        try (var lines = Files.newBufferedReader(TABLES.resolve(table))) {
            var _ = lines.readLine();
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                String[] columns = BLANKS.split(line.strip(), -1);
                if (!localPorts.contains(portIn(columns[LOCAL])) || columns[INODE].equals("0")) continue;
                rows.add(new Row(
                        new Connection(addressIn(columns[LOCAL]), addressIn(columns[REMOTE])), user(columns[UID])));
            }
        }
        return rows;
    }

    /** The kernel prints an address as words of 32 bits. One that is mapped from IPv4 becomes that again. */
    private static InetSocketAddress addressIn(String column) throws IOException {
        int digits = column.indexOf(':');
        var address = ByteBuffer.allocate(digits / 2).order(ByteOrder.nativeOrder());
        for (int at = 0; at < digits; at += 8) address.putInt(HexFormat.fromHexDigits(column, at, at + 8));
        return new InetSocketAddress(InetAddress.getByAddress(address.array()), portIn(column));
    }

    private static int portIn(String column) {
        return HexFormat.fromHexDigits(column, column.indexOf(':') + 1, column.length());
    }
}
