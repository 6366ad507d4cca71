package org.hollowmere.daemon.bytes;

import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.time.Timer;
import org.hollowmere.node.Reactor;
import org.jspecify.annotations.Nullable;

/** Joins a local TCP connection to a byte stream: bytes, half-closes and resets cross in both directions. */
public final class Splice implements ByteStream.Observer, LocalSocket.Handler {
    /**
     * Some SAM clients lose data that arrives in the same read as the bridge's reply. So the peer's first bytes are
     * delayed this long after the reply, unless the client has already sent data.
     */
    public static final long PAUSE_AFTER_REPLY_MILLIS = 50;

    /**
     * The proxy's replies to its client, for success and for failure. Only one is sent, once.
     *
     * @param onOutcome is told whether the peer accepted, even after {@link Splice#replyNow}
     */
    public record Replies(byte[] connected, Function<Reason, byte[]> failed, Consumer<Boolean> onOutcome) {
        public Replies(byte[] connected, Function<Reason, byte[]> failed) {
            this(connected, failed, _ -> {});
        }
    }

    private final LocalSocket socket;
    private final ByteStream stream;
    private final Timer pause;
    private @Nullable Replies owed;
    private Consumer<Boolean> onOutcome;
    private boolean done;

    private Splice(LocalSocket socket, ByteStream stream, @Nullable Replies owed, Reactor reactor) {
        this.socket = socket;
        this.stream = stream;
        this.owed = owed;
        onOutcome = owed == null ? _ -> {} : owed.onOutcome();
        pause = reactor.timer(this::onProgress);
        socket.handOver(this);
        socket.carryStream();
        socket.resetUnlessClosedInOrder();
        stream.observe(this);
    }

    /** Connects to the peer. The first message carries whatever the client has already written. */
    public static Splice call(LocalSocket socket, ByteStream stream, @Nullable Replies replies, Reactor reactor) {
        var splice = new Splice(socket, stream, replies, reactor);
        splice.onProgress();
        stream.call();
        return splice;
    }

    /** Accepts an incoming connection. */
    public static void answer(LocalSocket socket, ByteStream call, Reactor reactor) {
        var splice = new Splice(socket, call, null, reactor);
        call.accept();
        splice.onProgress();
    }

    public boolean hasClientSpoken() {
        return stream.hasHadInput();
    }

    /** Says "connected" without waiting any longer for the peer to accept. A refusal will then be a reset. */
    public void replyNow() {
        if (owed == null || done) return;
        socket.send(owed.connected());
        owed = null;
        if (!hasClientSpoken()) pause.after(PAUSE_AFTER_REPLY_MILLIS);
    }

    @Override
    public void onReady() throws IOException {
        if (done) return;
        pumpToPeer();
        pumpToSocket();
        if (stream.isAtEnd() && stream.isOverForWriting() && socket.isOutputShut()) {
            end();
            socket.closeOnceRead();
        }
    }

    @Override
    public void onProgress() {
        try {
            onReady();
        } catch (IOException _) {
            end();
            socket.reset();
        }
    }

    @Override
    public void onBroken(Reason reason) {
        report(false);
        end();
        if (owed != null) socket.closeWith(owed.failed().apply(reason));
        else socket.reset();
    }

    @Override
    public void onClosed() {
        end();
    }

    @Override
    public boolean hasApplication() {
        return socket.isHeldByApplication();
    }

    private void pumpToPeer() throws IOException {
        socket.watchInput(stream.fillFrom(socket));
        if (hasClientSpoken()) pause.cancel();
    }

    private void pumpToSocket() throws IOException {
        if (!stream.isAccepted()) return;
        report(true);
        replyNow();
        if (pause.isSet()) return;
        stream.drainTo(socket::write);
        socket.watchOutput(stream.hasUnread());
        if (stream.isAtEnd()) socket.shutOutputOnceSent();
    }

    private void report(boolean accepted) {
        onOutcome.accept(accepted);
        onOutcome = _ -> {};
    }

    private void end() {
        if (done) return;
        done = true;
        pause.cancel();
        stream.close();
    }
}
