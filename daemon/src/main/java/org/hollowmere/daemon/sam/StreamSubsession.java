package org.hollowmere.daemon.sam;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.daemon.bytes.ByteStream;
import org.hollowmere.daemon.bytes.Forwarder;
import org.hollowmere.daemon.bytes.I2pKeys;
import org.hollowmere.daemon.bytes.LocalPorts;
import org.hollowmere.daemon.bytes.LocalSocket;
import org.hollowmere.daemon.bytes.Ports;
import org.hollowmere.daemon.bytes.Splice;
import org.hollowmere.daemon.bytes.StreamHeader;
import org.jspecify.annotations.Nullable;

/** Matches incoming connections with ACCEPT or FORWARD. One that neither takes waits a while, and is refused. */
final class StreamSubsession implements Subsession {
    private static final int MAX_WAITING_CALLS = 64;
    private static final long CALL_WAITS_MILLIS = 10_000;

    private final SamSession session;
    private final Ports defaults;
    private final Listening listening;
    private final LocalPorts ports;
    private final ArrayDeque<WaitingCall> calls = new ArrayDeque<>();
    private final ArrayDeque<Acceptor> acceptors = new ArrayDeque<>();
    private @Nullable Forward forward;

    StreamSubsession(SamSession session, Command command, LocalPorts ports) throws SamError {
        this.session = session;
        this.ports = ports;
        defaults = command.ports(Ports.NONE);
        int port = command.number("LISTEN_PORT", defaults.from(), Command.MAX_PORT);
        listening = new Listening(StreamHeader.STREAM, session.isPrimary() ? port : Listening.ANY);
    }

    @Override
    public SamSession session() {
        return session;
    }

    @Override
    public Listening listening() {
        return listening;
    }

    Ports defaults() {
        return defaults;
    }

    /** The socket, which is about to be told OK unless it is silent, will carry one incoming stream. */
    void accept(LocalSocket socket, Version version, boolean silent) throws SamError {
        if (forward != null) throw new SamError("this session's streams are being forwarded");
        var acceptor = new Acceptor(socket, version, silent);
        acceptors.add(acceptor);
        socket.handOver(acceptor);
        acceptor.pause.after(silent ? 0 : Splice.PAUSE_AFTER_REPLY_MILLIS);
    }

    /** Streams go to {@code target} for as long as the socket stays open. */
    void forward(LocalSocket socket, List<InetSocketAddress> target, Version version, boolean silent) throws SamError {
        if (forward != null || !acceptors.isEmpty())
            throw new SamError("this session is already accepting or forwarding streams");
        forward = new Forward(socket, target, version, silent);
        match();
    }

    void stopForwarding() {
        forward = null;
    }

    void onCall(ByteStream call) {
        if (calls.size() == MAX_WAITING_CALLS) {
            call.refuse(Reason.PEER_FULL);
            return;
        }
        calls.add(new WaitingCall(call));
        match();
    }

    @Override
    public void close() {
        List.copyOf(calls).forEach(WaitingCall::refuse);
        List.copyOf(acceptors).forEach(acceptor -> acceptor.socket.reset());
        if (forward != null) forward.socket.close();
    }

    private void match() {
        while (!calls.isEmpty()) {
            Forward to = forward;
            if (to != null) {
                ByteStream call = calls.element().leaveQueue();
                Forwarder.forward(call, to.target, peerLine(call, to.version, to.silent), ports);
            } else if (!acceptors.isEmpty() && !acceptors.element().pause.isSet()) {
                Acceptor acceptor = acceptors.remove();
                ByteStream call = calls.element().leaveQueue();
                acceptor.socket.send(peerLine(call, acceptor.version, acceptor.silent));
                Splice.answer(acceptor.socket, call, ports.reactor());
            } else {
                return;
            }
        }
    }

    private static byte[] peerLine(ByteStream call, Version version, boolean silent) {
        return Bytes.ascii(
                silent ? "" : I2pKeys.revealDestination(call.peer()) + version.portFields(call.ports()) + "\n");
    }

    private record Forward(LocalSocket socket, List<InetSocketAddress> target, Version version, boolean silent) {}

    private final class WaitingCall implements ByteStream.Observer {
        private final ByteStream call;
        private final Timer timeout = ports.reactor().after(CALL_WAITS_MILLIS, this::refuse);

        WaitingCall(ByteStream call) {
            this.call = call;
            call.observe(this);
        }

        ByteStream leaveQueue() {
            timeout.cancel();
            calls.remove(this);
            return call;
        }

        void refuse() {
            leaveQueue().refuse(Reason.STREAM_CLOSED);
        }

        @Override
        public void onProgress() {}

        @Override
        public void onBroken(Reason reason) {
            leaveQueue();
        }
    }

    private final class Acceptor implements LocalSocket.Handler {
        final LocalSocket socket;
        final Version version;
        final boolean silent;
        final Timer pause = ports.reactor().timer(StreamSubsession.this::match);

        Acceptor(LocalSocket socket, Version version, boolean silent) {
            this.socket = socket;
            this.version = version;
            this.silent = silent;
        }

        /** Bytes written early are kept for the peer. A client that closes without any has cancelled its ACCEPT. */
        @Override
        public void onReady() throws IOException {
            if (socket.peek(1).length > 0) socket.watchInput(false);
            else if (socket.hasInputEnded()) socket.close();
        }

        @Override
        public void onClosed() {
            acceptors.remove(this);
        }
    }
}
