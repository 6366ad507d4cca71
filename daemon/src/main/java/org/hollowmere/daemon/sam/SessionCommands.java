package org.hollowmere.daemon.sam;

import java.util.Locale;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.bytes.I2pKeys;
import org.hollowmere.daemon.bytes.LocalSocket;
import org.hollowmere.daemon.bytes.OwnSlots;
import org.hollowmere.node.Reactor;
import org.jspecify.annotations.Nullable;

/**
 * SESSION CREATE, ADD and REMOVE on one connection. Options for I2P's routers, such as {@code inbound.length}, are
 * never read, so none can shorten a tunnel. Only the {@link AccessOptions} are. {@code hollowmere.slot} is ours.
 */
final class SessionCommands {
    /** By then, every session that was closing when the command came has gone. */
    private static final long LONGEST_WAIT_MILLIS = SamSession.LINGER_MILLIS + 1_000;

    private final LocalSocket socket;
    private final SamBridge bridge;
    private final Consumer<String> answerLate;
    private @Nullable SamSession session;
    private @Nullable Timer waiting;
    private String id = "";

    SessionCommands(LocalSocket socket, SamBridge bridge, Consumer<String> answerLate) {
        this.socket = socket;
        this.bridge = bridge;
        this.answerLate = answerLate;
    }

    @Nullable
    SamSession current() {
        return session;
    }

    /** Whether the connection has a session, or waits to create one. */
    boolean isInUse() {
        return session != null || (waiting != null && waiting.isSet());
    }

    /** True if the answer is still to come. */
    boolean execute(Command command, Version version) throws SamError {
        String named = command.required("ID");
        AccessOptions.refuseAny(command);
        switch (command.verb()) {
            case "SESSION CREATE" -> {
                create(named, command, version, bridge.ports.reactor().now() + LONGEST_WAIT_MILLIS);
                return true;
            }
            case "SESSION ADD" -> bridge.sessions.add(named, subsession(primary(), command, version));
            case "SESSION REMOVE" -> bridge.sessions.remove(named, primary());
            default -> throw new SamError("unknown command");
        }
        socket.send(SamConnection.line("SESSION STATUS RESULT=OK ID=" + named));
        return false;
    }

    /** The session that a datagram handed in on this connection is sent from. */
    DatagramSubsession datagrams(Command send) throws SamError {
        String named = send.option("ID");
        if (bridge.sessions.find(named == null ? id : named) instanceof DatagramSubsession found) return found;
        throw new SamError(SamError.Result.INVALID_ID, "there is no such datagram session");
    }

    void close() {
        if (waiting != null) waiting.cancel();
        if (session != null) bridge.sessions.close(session);
        session = null;
    }

    private void create(String named, Command command, Version version, long waitUntil) throws SamError {
        if (session != null) throw new SamError("this connection has a session already");
        String given = command.required("DESTINATION");
        String key = given.equals("TRANSIENT")
                ? I2pKeys.revealPrivateKey(bridge.byteDestinations.newKeys(), bridge.crypto)
                : given;
        Seed keys = parse(key);
        OwnSlots slot = slot(command);
        boolean publish = AccessOptions.allowPublishing(command);
        if (!publish && command.option("hollowmere.slot") != null)
            throw new SamError("a session with a slot must be published");
        Reactor reactor = bridge.ports.reactor();
        boolean primary = style(command).equals("PRIMARY") || style(command).equals("MASTER");
        SamSession created = bridge.sessions.open(
                named,
                keys,
                primary,
                publish,
                reactor.now() < waitUntil,
                () -> answerLate.accept("SESSION STATUS RESULT=OK DESTINATION=" + key),
                this::giveUp);
        if (created == null) {
            waiting =
                    reactor.after(SamSession.LINGER_CHECK_MILLIS, () -> createLate(named, command, version, waitUntil));
            return;
        }
        slot.applyTo(created.byteDestination().destination());
        try {
            if (!primary) bridge.sessions.add(named, subsession(created, command, version));
        } catch (SamError error) {
            bridge.sessions.close(created);
            throw error;
        }
        session = created;
        id = named;
    }

    private void createLate(String named, Command command, Version version, long waitUntil) {
        try {
            create(named, command, version, waitUntil);
        } catch (SamError error) {
            answerLate.accept("SESSION STATUS " + error.fields());
        }
    }

    private void giveUp() {
        close();
        answerLate.accept("SESSION STATUS " + SamError.of(Reason.NOT_READY).fields());
    }

    private Subsession subsession(SamSession of, Command command, Version version) throws SamError {
        return switch (style(command)) {
            case "STREAM" -> new StreamSubsession(of, command, bridge.ports);
            case "DATAGRAM" -> new DatagramSubsession(of, false, command, socket, version, bridge.udp);
            case "RAW" -> new DatagramSubsession(of, true, command, socket, version, bridge.udp);
            default -> throw new SamError("STYLE must be STREAM, DATAGRAM, RAW or, for a new session, PRIMARY");
        };
    }

    private SamSession primary() throws SamError {
        if (session == null || !session.isPrimary()) throw new SamError("this connection has no primary session");
        return session;
    }

    private Seed parse(String privateKey) throws SamError {
        try {
            return I2pKeys.parsePrivateKey(privateKey, bridge.crypto);
        } catch (Malformed _) {
            throw new SamError(SamError.Result.INVALID_KEY, "not a key from this kind of bridge; use DEST GENERATE");
        }
    }

    private static OwnSlots slot(Command command) throws SamError {
        String number = command.option("hollowmere.slot");
        try {
            return number == null ? OwnSlots.SOLE : OwnSlots.parse(number);
        } catch (Malformed e) {
            throw new SamError("hollowmere.slot: " + e.getMessage());
        }
    }

    private static String style(Command command) throws SamError {
        return command.required("STYLE").toUpperCase(Locale.ROOT);
    }
}
