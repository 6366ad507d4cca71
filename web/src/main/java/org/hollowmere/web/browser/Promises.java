package org.hollowmere.web.browser;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSFunctor;
import org.teavm.jso.JSObject;

/** Lets a thread wait for the browser, while the others go on. */
public final class Promises {
    @JSFunctor
    interface Settled extends JSObject {
        /** With null if it was rejected. */
        void accept(@Nullable Fields result);
    }

    private static final class Outcome {
        boolean settled;

        @Nullable
        Fields result;
    }

    private Promises() {}

    /** For a promise of an object. The browser's reason for a failure is dropped, since it may name a file. */
    public static Fields await(JSObject promise) throws IOException {
        var parker = new Parker();
        var outcome = new Outcome();
        whenSettled(promise, result -> {
            outcome.result = result;
            outcome.settled = true;
            parker.unpark();
        });
        while (!outcome.settled) parker.park(Long.MAX_VALUE);
        if (outcome.result == null) throw new IOException("the browser could not do that");
        return outcome.result;
    }

    @JSBody(
            params = {"promise", "settled"},
            script = "promise.then(settled, function() { settled(null); });")
    private static native void whenSettled(JSObject promise, Settled settled);
}
