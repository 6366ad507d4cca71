package org.hollowmere.daemon.bytes;

import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.LongSupplier;
import org.hollowmere.node.Reactor;
import org.hollowmere.node.SocketOwners;
import org.hollowmere.text.BadSettings;
import org.hollowmere.text.Problem;
import org.slf4j.LoggerFactory;

/**
 * Which of this machine's users may use the router's SOCKS and SAM ports and its console: its own, and those whom {@code --allow-user} names.
 * See journal/bugs/any-user-could-use-the-proxy.md.
 */
public final class AllowedUsers {
    public static final String EVERYONE = "*";

    /** The sender of a datagram whose socket has closed, if it has a password. */
    public static final String UNKNOWN = "?";

    private static final long WARN_EVERY_MILLIS = 60_000;

    /** Empty for everyone. */
    private final Set<Integer> users;

    private final boolean takesPasswords;
    private final LongSupplier clock;
    private long nextWarningAt = Long.MIN_VALUE;

    private AllowedUsers(Set<Integer> users, boolean takesPasswords, LongSupplier clock) {
        this.takesPasswords = takesPasswords;
        this.users = users;
        this.clock = clock;
    }

    public static AllowedUsers everyone(Reactor reactor) {
        return new AllowedUsers(Set.of(), true, reactor::now);
    }

    public static AllowedUsers of(List<String> others, Reactor reactor) throws Problem {
        return of(others, reactor::now);
    }

    /** {@code clock} gives milliseconds. */
    public static AllowedUsers of(List<String> others, LongSupplier clock) throws Problem {
        if (others.contains(EVERYONE)) return new AllowedUsers(Set.of(), true, clock);
        if (!SocketOwners.areKnown()) {
            throw new BadSettings(
                    "This system does not say which user has made a connection, so --socks, --sam and --console would be open to all of them.",
                    "On Linux, let the router use AF_NETLINK. Or, if you trust every user of this machine, add --allow-user '*'.");
        }
        var users = new HashSet<>(Set.of(SocketOwners.self()));
        for (String name : others) {
            if (name.equals(UNKNOWN)) continue;
            users.add(SocketOwners.user(name)
                    .orElseThrow(() -> new BadSettings(
                            "--allow-user names '" + name + "', who is not a user of this machine.",
                            "Give a name as `id -un` prints it, or a number.")));
        }
        return new AllowedUsers(users, others.contains(UNKNOWN), clock);
    }

    boolean allowClient(InetSocketAddress client, InetSocketAddress server) {
        if (users.isEmpty()) return true;
        OptionalInt owner = SocketOwners.ofClient(client, server);
        // One that has left already, as a check for an open port does, is not worth a warning.
        return owner.isPresent() && allow(owner, "Another user was refused at the SOCKS or SAM port.");
    }

    /** Any thread may ask. */
    public boolean includeClient(InetSocketAddress client, InetSocketAddress server) {
        return users.isEmpty() || include(SocketOwners.ofClient(client, server));
    }

    /** A sender that has closed its socket already can be anyone. */
    public boolean allowSender(InetSocketAddress sender, InetSocketAddress receiver, boolean hasPassword) {
        if (users.isEmpty()) return true;
        OptionalInt owner = SocketOwners.ofSender(sender, receiver);
        return (owner.isEmpty() && takesPasswords && hasPassword)
                || allow(
                        owner,
                        "A datagram for SAM was dropped, since it came from another user, or from a socket that was closed at once.");
    }

    private boolean include(OptionalInt owner) {
        return owner.isPresent() && users.contains(owner.getAsInt());
    }

    private boolean allow(OptionalInt owner, String warning) {
        if (include(owner)) return true;
        if (clock.getAsLong() >= nextWarningAt) {
            nextWarningAt = clock.getAsLong() + WARN_EVERY_MILLIS;
            LoggerFactory.getLogger("router").warn("{} See --allow-user.", warning);
        }
        return false;
    }
}
