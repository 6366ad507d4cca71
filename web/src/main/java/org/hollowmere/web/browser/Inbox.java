package org.hollowmere.web.browser;

import java.util.function.Consumer;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSFunctor;
import org.teavm.jso.JSObject;

/** The worker's end of its messages with the window. */
public final class Inbox {
    @JSFunctor
    interface Listener extends JSObject {
        void accept(Fields message);
    }

    private Inbox() {}

    /** The window's first message. */
    @JSBody(script = "return hollowmere.settings;")
    public static native Fields settings();

    /** Each later message gets a thread. Any that have come already are served too. */
    public static void serve(Consumer<Fields> handler) {
        listen(message -> new Thread(() -> handler.accept(message)).start());
    }

    @JSBody(params = "message", script = "self.postMessage(message);")
    public static native void post(Fields message);

    @JSBody(params = "listener", script = "hollowmere.listen(listener);")
    private static native void listen(Listener listener);
}
