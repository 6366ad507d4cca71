package org.hollowmere.web.browser;

import org.jspecify.annotations.Nullable;
import org.teavm.interop.Async;
import org.teavm.interop.AsyncCallback;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSFunctor;
import org.teavm.jso.JSObject;

/** Where one of TeaVM's cooperative threads waits. Any thread, or a browser's callback, may wake it. */
public final class Parker {
    /** A longer timeout would overflow in the browser. */
    private static final int LONGEST_MILLIS = 1 << 30;

    @JSFunctor
    interface Resume extends JSObject {
        void run();
    }

    private @Nullable JSObject waiting;
    private boolean permit;

    /** It always lets the browser's events in, even if it does not wait. It may return early. */
    public void park(long millis) {
        suspend(this, permit ? 0 : (int) Math.max(0, Math.min(millis, LONGEST_MILLIS)));
        waiting = null;
        permit = false;
    }

    public void unpark() {
        permit = true;
        if (waiting != null) wake(waiting);
    }

    @Async
    private static native void suspend(Parker parker, int millis);

    private static void suspend(Parker parker, int millis, AsyncCallback<Void> callback) {
        parker.waiting = sleep(millis, () -> callback.complete(null));
    }

    @JSBody(
            params = {"millis", "resume"},
            script = "return hollowmere.sleep(millis, resume);")
    private static native JSObject sleep(int millis, Resume resume);

    @JSBody(params = "wake", script = "wake();")
    private static native void wake(JSObject wake);
}
