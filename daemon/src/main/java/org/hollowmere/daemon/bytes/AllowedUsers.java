package org.hollowmere.daemon.bytes;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.attribute.UserPrincipal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.SocketOwners;
import org.hollowmere.node.SocketOwners.Connection;
import org.hollowmere.node.Worker;
import org.hollowmere.node.problem.Problem;
import org.slf4j.LoggerFactory;

/** The router's own user, and those whom {@code --allow-user} names. See journal/bugs/any-user-could-use-the-proxy.md. */
public final class AllowedUsers implements LocalUsers {
    public static final String EVERYONE = "*";

    private static final long WARN_EVERY_MILLIS = 60_000;

    /** How long a sender of datagrams stays trusted, so that its socket is not looked up for each. */
    private static final long TRUSTED_MILLIS = 5_000;

    /** Senders are looked up on the router's thread, so a stranger must not be able to cause that often. */
    private static final long PAUSE_AFTER_STRANGER_MILLIS = 100;

    private final Set<UserPrincipal> users;
    private final RouterLoop loop;
    private final Worker reader;

    /** Each is one of the router's sockets, which are limited. */
    private final Map<Connection, Consumer<Boolean>> waiting = new HashMap<>();

    private final Set<InetSocketAddress> trusted = new HashSet<>();
    private boolean reading;
    private long nextLookupAt = Long.MIN_VALUE;
    private long nextWarningAt = Long.MIN_VALUE;

    private AllowedUsers(Set<UserPrincipal> users, RouterLoop loop) {
        this.users = users;
        this.loop = loop;
        reader = new Worker("users", loop);
    }

    public static LocalUsers of(List<String> others, RouterLoop loop) throws Problem {
        if (others.contains(EVERYONE)) return ALL;
        if (!SocketOwners.areKnown()) {
            throw new Problem(
                    "This system does not say which user has made a connection, so --socks and --sam would be open to all of them.",
                    "If you trust every user of this machine, add --allow-user '*'.");
        }
        var users = new HashSet<UserPrincipal>();
        try {
            users.add(SocketOwners.self());
            for (String name : others) users.add(SocketOwners.user(name));
        } catch (IOException _) {
            throw new Problem(
                    "--allow-user names someone who is not a user of this machine: " + String.join(", ", others) + ".",
                    "Give names as `id -un` prints them, or numbers.");
        }
        return new AllowedUsers(users, loop);
    }

    @Override
    public void check(Connection connection, Consumer<Boolean> allowed) {
        // A client that resets its connection can come again from the same port.
        Consumer<Boolean> gone = waiting.put(connection, allowed);
        if (gone != null) gone.accept(false);
        if (!reading) readOwners();
    }

    @Override
    public boolean allowSender(InetSocketAddress sender) {
        if (trusted.contains(sender)) return true;
        if (loop.now() < nextLookupAt) return false;
        if (isAllowed(sender)) {
            trusted.add(sender);
            loop.after(TRUSTED_MILLIS, () -> trusted.remove(sender));
            return true;
        }
        nextLookupAt = loop.now() + PAUSE_AFTER_STRANGER_MILLIS;
        warn(
                "A datagram for SAM was dropped, since it came from another user, or from a socket that was closed at once."
                        + " See --allow-user, and docs/sam.md.");
        return false;
    }

    private boolean isAllowed(InetSocketAddress sender) {
        try {
            Set<UserPrincipal> owners = SocketOwners.ofSender(sender);
            return !owners.isEmpty() && users.containsAll(owners);
        } catch (IOException _) {
            return false;
        }
    }

    private void readOwners() {
        var batch = Map.copyOf(waiting);
        waiting.clear();
        reading = true;
        reader.run(
                () -> SocketOwners.ofClients(batch.keySet()),
                owners -> answer(batch, owners),
                _ -> answer(batch, Map.of()));
    }

    private void answer(Map<Connection, Consumer<Boolean>> batch, Map<Connection, UserPrincipal> owners) {
        reading = false;
        if (!waiting.isEmpty()) readOwners();
        if (!users.containsAll(owners.values()))
            warn("Another user of this machine was refused at the SOCKS or SAM port. --allow-user lets one in.");
        batch.forEach((connection, allowed) -> allowed.accept(users.contains(owners.get(connection))));
    }

    private void warn(String text) {
        if (loop.now() < nextWarningAt) return;
        nextWarningAt = loop.now() + WARN_EVERY_MILLIS;
        LoggerFactory.getLogger("router").warn(text);
    }
}
