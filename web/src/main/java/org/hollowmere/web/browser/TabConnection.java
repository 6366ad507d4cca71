package org.hollowmere.web.browser;

import java.util.concurrent.Executor;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.bridge.Connection;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSFunctor;
import org.teavm.jso.JSObject;
import org.teavm.jso.typedarrays.Int8Array;

/** One of the browser's WebSockets. It does not tell a page why one could not be opened. */
final class TabConnection implements Connection {
    private static final int BACKLOG_BYTES = 64 << 10;

    @JSFunctor
    interface OnMessage extends JSObject {
        void accept(Int8Array message);
    }

    @JSFunctor
    interface OnClosed extends JSObject {
        void accept(int status);
    }

    private final JSObject socket;

    /** Null once it is closed. */
    private @Nullable Listener listener;

    TabConnection(String url, byte[] hello, Listener listener, Executor thread) {
        this.listener = listener;
        OnMessage onMessage = message -> {
            byte[] bytes = message.copyToJavaArray();
            thread.execute(() -> receive(bytes));
        };
        socket = connect(
                url,
                Base32.encode(hello),
                MAX_BYTES,
                onMessage,
                status -> thread.execute(() -> fail(status == FULL_STATUS ? FULL : UNREACHABLE)));
    }

    @Override
    public void send(byte[] message) {
        write(socket, Int8Array.copyFromJavaArray(message));
    }

    @Override
    public boolean isWritable() {
        return backlog(socket) < BACKLOG_BYTES;
    }

    @Override
    public void close() {
        listener = null;
        shut(socket);
    }

    private void receive(byte[] message) {
        try {
            if (listener != null) listener.onMessage(message);
        } catch (Malformed _) {
            fail(IMPOSTOR);
        }
    }

    private void fail(String why) {
        Listener told = listener;
        close();
        if (told != null) told.onClosed(why);
    }

    @JSBody(
            params = {"url", "hello", "limit", "onMessage", "onClosed"},
            script = "return hollowmere.connect(url, hello, limit, onMessage, onClosed);")
    private static native JSObject connect(String url, String hello, int limit, OnMessage onMessage, OnClosed onClosed);

    @JSBody(
            params = {"socket", "message"},
            script = "if (socket.readyState === 1) socket.send(message);")
    private static native void write(JSObject socket, Int8Array message);

    @JSBody(params = "socket", script = "return socket.bufferedAmount;")
    private static native int backlog(JSObject socket);

    @JSBody(params = "socket", script = "socket.close();")
    private static native void shut(JSObject socket);
}
