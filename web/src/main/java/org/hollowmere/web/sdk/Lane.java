package org.hollowmere.web.sdk;

import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.OutcomeDeadline;
import org.hollowmere.core.time.Timer;
import org.hollowmere.mail.drop.Heading;
import org.hollowmere.mail.facts.Series;
import org.hollowmere.node.Reactor;
import org.hollowmere.web.browser.Fields;
import org.hollowmere.web.browser.Inbox;
import org.jspecify.annotations.Nullable;

/**
 * The messages to one peer. They take one stream after another, and never two at once, so that they arrive in order. The streams
 * form a {@link Series}, so that a mailbox keeps that order too.
 */
final class Lane {
    private record Letter(int id, byte[] data) {}

    private final Reactor loop;
    private final Destination from;
    private final Address peer;
    private final Runnable onIdle;
    private final Timer timer;
    /** The application bounds it by awaiting its sends. */
    private final Queue<Letter> unsent = new ArrayDeque<>();
    /** Bounded by the stream's window. */
    private final Queue<Integer> unsettled = new ArrayDeque<>();

    private final long seriesId = new SecureRandom().nextLong();
    private long sent;
    /** Since the last receipt. The next stream withdraws them, so the lane is kept for it. */
    private long failed;

    private @Nullable Stream stream;
    /** For the stream's first message, and then empty. */
    private byte[] header = {};
    /** The stream takes no more, and what is unsent waits for the next. */
    private boolean hasEnded;
    /** When the first of the unsent letters has waited too long in that place. */
    private long giveUpAt;

    Lane(Reactor loop, Destination from, Address peer, Runnable onIdle) {
        this.loop = loop;
        this.from = from;
        this.peer = peer;
        this.onIdle = onIdle;
        timer = loop.timer(this::proceed);
    }

    static void refuse(int id, Reason reason) {
        fail(id, Outcome.NOT_DELIVERED, reason);
    }

    boolean uses(Stream other) {
        return other.equals(stream);
    }

    void add(int id, byte[] data) {
        if (unsent.isEmpty()) giveUpAt = loop.now() + OutcomeDeadline.REFUSE_AFTER_MILLIS;
        unsent.add(new Letter(id, data));
        proceed();
    }

    void proceed() {
        try {
            if (!unsent.isEmpty() && loop.now() >= giveUpAt) giveUp(Reason.NO_CAPACITY);
            if (stream == null && !unsent.isEmpty()) connect();
            while (stream != null
                    && !hasEnded
                    && !unsent.isEmpty()
                    && stream.hasRoomFor(unsent.element().data.length)) {
                stream.send(new Message(unsent.element().data).withHeader(header));
                header = new byte[0];
                sent++;
                unsettled.add(unsent.remove().id);
                giveUpAt = loop.now() + OutcomeDeadline.REFUSE_AFTER_MILLIS;
            }
        } catch (Refused e) {
            giveUp(e.reason());
        }
        if (unsent.isEmpty()) timer.cancel();
        else timer.at(giveUpAt);
        if (unsent.isEmpty() && stream == null && failed == 0) onIdle.run();
    }

    void onDelivered() {
        failed = 0;
        Inbox.post(Fields.of(Map.of("event", "delivered", "id", unsettled.remove())));
    }

    void onFailed(Outcome outcome, Reason reason) {
        failed++;
        fail(unsettled.remove(), outcome, reason);
        if (!hasEnded) refuseUnsent(reason);
        hasEnded = true;
    }

    void onClosed(Reason reason) {
        if (!hasEnded) refuseUnsent(reason);
        stream = null;
        hasEnded = false;
        timer.after(0);
    }

    private void connect() throws Refused {
        stream = from.connect(peer);
        var series = new Series(seriesId, sent, failed);
        header = new Heading(Optional.empty(), new byte[0], new byte[0], Optional.of(series)).toBytes();
    }

    /** It ends the stream, so that no later message takes a refused one's place in the order. */
    private void giveUp(Reason reason) {
        refuseUnsent(reason);
        if (stream == null || hasEnded) return;
        hasEnded = true;
        stream.close();
    }

    private void refuseUnsent(Reason reason) {
        while (!unsent.isEmpty()) refuse(unsent.remove().id, reason);
    }

    private static void fail(int id, Outcome outcome, Reason reason) {
        Inbox.post(Fields.of(Map.of("event", "failed", "id", id, "outcome", outcome.code(), "reason", reason.code())));
    }
}
