package org.hollowmere.daemon.api;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.LongStream;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.OutcomeDeadline;
import org.hollowmere.core.time.Timer;
import org.hollowmere.node.Budget;
import org.hollowmere.node.Reactor;

/** A stream under its label, with the sends that are waiting for room in its window. */
final class LabelledStream {
    private record Waiting(Message message, ApiReply reply, long giveUpAt) {}

    private final Object label;
    private final Stream stream;
    private final Reactor loop;
    private final Budget budget;
    private final Queue<Waiting> waiting = new ArrayDeque<>(0);
    private final Timer timeout;
    private long waitingBytes;
    private long lastAccepted = -1;
    private long lastSettled = -1;
    private boolean closing;

    LabelledStream(Object label, Stream stream, Reactor loop, Budget budget) {
        this.label = label;
        this.stream = stream;
        this.loop = loop;
        this.budget = budget;
        timeout = loop.timer(this::refuseIfOverdue);
    }

    Object label() {
        return label;
    }

    Stream stream() {
        return stream;
    }

    long waitingBytes() {
        return waitingBytes;
    }

    boolean isWaiting() {
        return !waiting.isEmpty();
    }

    /** Outcomes come in order. */
    void onOutcome(long seq) {
        lastSettled = seq;
    }

    /** The numbers of the accepted messages that have no outcome yet. */
    LongStream unsettled() {
        return LongStream.rangeClosed(lastSettled + 1, lastAccepted);
    }

    void send(Message message, ApiReply reply) throws Rejection {
        if (closing) throw Rejection.of(Reason.STREAM_CLOSED);
        waiting.add(new Waiting(message, reply, loop.now() + OutcomeDeadline.REFUSE_AFTER_MILLIS));
        budget.take(message.data().length);
        waitingBytes += message.data().length;
        proceed();
        if (isWaiting() && budget.isOverdrawnBy(message.data().length)) giveUp(Reason.NO_CAPACITY);
    }

    /** Accepts as many of the waiting messages as there is room for. */
    void proceed() {
        if (waiting.isEmpty()) return;
        try {
            while (!waiting.isEmpty()
                    && stream.hasRoomFor(waiting.element().message.data().length)) {
                lastAccepted = stream.send(waiting.element().message);
                take().reply.ok("seq", lastAccepted);
            }
        } catch (Refused e) {
            giveUp(e.reason());
            return;
        }
        if (waiting.isEmpty()) timeout.cancel();
        else timeout.noLaterThan(OutcomeDeadline.lookAgainAt(waiting.element().giveUpAt, loop.now()));
        if (closing && waiting.isEmpty()) stream.close();
    }

    /** Closes the stream once the waiting messages have been sent. */
    void close() {
        if (!closing && waiting.isEmpty()) stream.close();
        closing = true;
    }

    /** Refuses the waiting messages and ends the stream, so that no later message can overtake a refused one. */
    void giveUp(Reason reason) {
        refuseMore(reason);
        stream.close();
    }

    void refuseMore(Reason reason) {
        closing = true;
        timeout.cancel();
        while (!waiting.isEmpty()) take().reply.reject(Rejection.of(reason));
    }

    private void refuseIfOverdue() {
        long giveUpAt = waiting.element().giveUpAt;
        if (loop.now() >= giveUpAt - OutcomeDeadline.earlierMillis(loop.lagMillis())) giveUp(Reason.NO_CAPACITY);
        else timeout.at(OutcomeDeadline.lookAgainAt(giveUpAt, loop.now()));
    }

    private Waiting take() {
        Waiting next = waiting.remove();
        budget.giveBack(next.message.data().length);
        waitingBytes -= next.message.data().length;
        return next;
    }
}
