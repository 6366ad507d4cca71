package org.hollowmere.web;

import java.util.Optional;
import org.hollowmere.newsroom.source.VisitGap;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSFunctor;
import org.teavm.jso.JSObject;

/** When this tab or another with this page last had a router running. They tell each other only "now", and store nothing. */
final class OtherTabs implements VisitGap.Memory {
    @JSFunctor
    interface Listener extends JSObject {
        void run();
    }

    private Optional<Long> lastVisit = Optional.empty();
    private final JSObject channel = open(() -> lastVisit = Optional.of(System.nanoTime()));

    @Override
    public Optional<Long> read() {
        return lastVisit;
    }

    @Override
    public void write(long nanos) {
        lastVisit = Optional.of(nanos);
        announce(channel);
    }

    @JSBody(
            params = "listener",
            script = "var channel = new BroadcastChannel('visit'); channel.onmessage = listener; return channel;")
    private static native JSObject open(Listener listener);

    @JSBody(params = "channel", script = "channel.postMessage(0);")
    private static native void announce(JSObject channel);
}
