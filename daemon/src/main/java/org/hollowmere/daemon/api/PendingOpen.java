package org.hollowmere.daemon.api;

import java.util.Map;
import java.util.function.Supplier;
import org.hollowmere.client.Json;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.time.Timer;
import org.hollowmere.node.Reactor;

/** An {@code open} request that awaits its reply. No event of the destination is sent before that reply. */
final class PendingOpen {
    private static final long TIMEOUT_MILLIS = 55_000;

    private final ApiReply reply;
    private final long sendWindow;
    private final Runnable onFailed;
    private final Timer timeout;
    private boolean answered;
    private long publishedEarly = -1;

    PendingOpen(ApiReply reply, long sendWindow, Reactor loop, Supplier<Rejection> whyLate, Runnable onFailed) {
        this.reply = reply;
        this.sendWindow = sendWindow;
        this.onFailed = onFailed;
        timeout = loop.after(TIMEOUT_MILLIS, () -> fail(whyLate.get()));
        reply.outputQueue().pauseEvents();
    }

    boolean isAnswered() {
        return answered;
    }

    void succeed(Address address) {
        succeedWith("address", address.revealText());
    }

    void succeedWith(Object... fields) {
        if (answered) return;
        abandon();
        Map<String, Object> all = Json.object(fields);
        all.put("send_window", sendWindow);
        reply.ok(all);
        reply.outputQueue().resumeEvents();
        if (publishedEarly >= 0) onPublished(publishedEarly);
    }

    void fail(Rejection rejection) {
        if (answered) return;
        abandon();
        reply.reject(rejection);
        reply.outputQueue().resumeEvents();
        onFailed.run();
    }

    void abandon() {
        answered = true;
        timeout.cancel();
    }

    void onPublished(long version) {
        if (!answered) publishedEarly = version;
        else if (reply.outputQueue().hasRoomForReplies()) reply.outputQueue().event("published", "version", version);
    }
}
