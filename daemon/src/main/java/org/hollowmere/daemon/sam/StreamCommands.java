package org.hollowmere.daemon.sam;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.daemon.bytes.ByteDestination;
import org.hollowmere.daemon.bytes.LocalSocket;
import org.hollowmere.daemon.bytes.Ports;
import org.hollowmere.daemon.bytes.Splice;
import org.jspecify.annotations.Nullable;

/** STREAM CONNECT, ACCEPT and FORWARD on one connection. A failure ends it, since data may follow the command. */
final class StreamCommands {
    private static final String OK = "STREAM STATUS RESULT=OK";

    private final LocalSocket socket;
    private final SamBridge bridge;
    private @Nullable StreamSubsession forwarded;

    StreamCommands(LocalSocket socket, SamBridge bridge) {
        this.socket = socket;
        this.bridge = bridge;
    }

    /** True if the socket carries no more commands. */
    boolean execute(Command command, Version version) throws SamError {
        if (forwarded != null) throw new SamError("a stream needs a connection of its own");
        boolean forward = command.verb().equals("STREAM FORWARD");
        boolean silent = command.flag("SILENT");
        // With no status line to wait for, the client already takes the socket for its stream.
        if (silent && !forward) socket.resetUnlessClosedInOrder();
        try {
            if (!(bridge.sessions.find(command.required("ID")) instanceof StreamSubsession streams)) {
                throw new SamError(SamError.Result.INVALID_ID, "there is no such stream session");
            }
            switch (command.verb()) {
                case "STREAM CONNECT" -> connect(streams, command, silent);
                case "STREAM ACCEPT" -> {
                    streams.accept(socket, version, silent);
                    if (!silent) socket.send(SamConnection.line(OK));
                }
                case "STREAM FORWARD" -> {
                    if (command.flag("SSL")) throw new SamError("SSL is not supported");
                    streams.forward(socket, command.localTarget(), version, silent);
                    forwarded = streams;
                    socket.send(SamConnection.line(OK));
                }
                default -> throw new SamError("unknown command");
            }
        } catch (SamError error) {
            fail(error, silent && !forward);
        }
        return !forward;
    }

    void close() {
        if (forwarded != null) forwarded.stopForwarding();
        forwarded = null;
    }

    private void connect(StreamSubsession streams, Command command, boolean silent) throws SamError {
        ByteDestination byteDestination = streams.session().byteDestination();
        Ports ports = command.ports(streams.defaults());
        socket.watchInput(false);
        Names.find(
                command.required("DESTINATION"),
                byteDestination,
                peer -> call(byteDestination, peer, ports, silent),
                reason -> fail(SamError.of(reason), silent));
    }

    private void call(ByteDestination byteDestination, Address peer, Ports ports, boolean silent) {
        var replies = silent ? null : new Splice.Replies(SamConnection.line(OK), StreamCommands::status);
        try {
            Splice splice = Splice.call(socket, byteDestination.connect(peer, ports), replies, bridge.ports.reactor());
            // A client that sends data before the reply may wait for it before sending more, so reply early.
            if (!silent && splice.hasClientSpoken()) byteDestination.whenFound(peer, splice::replyNow);
        } catch (Refused refused) {
            fail(SamError.of(refused.reason()), silent);
        }
    }

    private void fail(SamError error, boolean silent) {
        if (silent) socket.reset();
        else socket.closeWith(status(error));
    }

    private static byte[] status(Reason reason) {
        return status(SamError.of(reason));
    }

    private static byte[] status(SamError error) {
        return SamConnection.line("STREAM STATUS " + error.fields());
    }
}
