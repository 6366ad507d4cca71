package org.hollowmere.lab.check;

import static org.hollowmere.lab.check.Findings.at;
import static org.hollowmere.lab.check.Timeline.NEVER;

import java.util.HashMap;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.lab.history.Events;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.jspecify.annotations.Nullable;

/** Promise 1: an accepted message is delivered exactly once and in order, or fails explicitly within 60 s. */
final class DeliveryCheck {
    private static final long LIMIT_MS = 60_000;

    /** What "at once" may take, for a process that has just been woken or a request that has just timed out. */
    private static final long AT_ONCE_MS = 2_000;

    private final Timeline timeline;
    private final Findings findings;

    DeliveryCheck(Timeline timeline, Findings findings) {
        this.timeline = timeline;
        this.findings = findings;
    }

    void checkStrays(Events network) {
        Table garbled = network.of(Kind.GARBLED);
        for (int row = 0; row < garbled.size(); row++) {
            String story = "At %s, destination %d was given wrong bytes, or an event for a message that nobody sent."
                    .formatted(at(garbled.time(row)), garbled.who(row));
            findings.violate(Promise.DELIVERY, garbled.time(row), story);
        }
    }

    void check(Transcript conversation) {
        findings.examine(Promise.DELIVERY, conversation.messages().size());
        var lastOnStream = new HashMap<Integer, Fate>();
        for (Fate fate : conversation.messages()) {
            String breach = handover(conversation, fate);
            if (fate.acceptedAt == NEVER) {
                if (breach == null) breach = unaccepted(conversation, fate);
            } else {
                Fate previous = lastOnStream.put(fate.stream, fate);
                if (breach == null) breach = outcome(conversation, fate);
                if (breach == null) breach = order(fate, previous);
            }
            if (breach != null) findings.violate(Promise.DELIVERY, fate.scheduledAt, story(conversation, fate, breach));
        }
    }

    private @Nullable String handover(Transcript conversation, Fate fate) {
        if (fate.handovers == 0) return fate.deliveredAt == NEVER ? null : "got a receipt, but never arrived";
        if (fate.scheduledAt == NEVER || conversation.isToDeadAddress()) return "arrived, though it was not sent there";
        if (fate.handovers > 1) return "was handed over " + fate.handovers + " times";

        if (fate.rejectedAt != NEVER) return "was rejected, but arrived";
        if (fate.outcome == Outcome.NOT_DELIVERED) return "was reported as not delivered, but arrived";
        if (fate.deliveredAt < fate.ackedAt) return "got its receipt before the application acknowledged it";
        if (fate.position != fate.handedSeq) return "arrived out of order, after " + fate.position + " others";
        if (fate.acceptedAt == NEVER || fate.handedAt <= fate.acceptedAt + LIMIT_MS) return null;
        // A frozen driver reads late what its router may have written in time.
        boolean readLate = timeline.hostsOfAddress(conversation.target()).stream()
                .anyMatch(receiver -> timeline.wasMachinePaused(receiver, fate.handedAt - AT_ONCE_MS, fate.handedAt));
        return readLate ? null : "was handed over after its 60 s were up";
    }

    private @Nullable String unaccepted(Transcript conversation, Fate fate) {
        if (fate.outcomes > 0) return "has an outcome, but was never accepted";
        if (fate.scheduledAt == NEVER) return null;
        long deadline = fate.scheduledAt + LIMIT_MS + AT_ONCE_MS;
        if (fate.rejectedAt <= deadline || deadline > timeline.end()) return null;
        boolean couldAnswer = !timeline.isDisturbed(sendingRouter(conversation), fate.scheduledAt - LIMIT_MS, deadline);
        return couldAnswer ? "was neither accepted nor rejected within 60 s" : null;
    }

    private @Nullable String outcome(Transcript conversation, Fate fate) {
        if (fate.outcomes > 1) return "has " + fate.outcomes + " outcomes";
        int router = sendingRouter(conversation);
        long deadline = timeline.awakeBy(router, fate.acceptedAt + LIMIT_MS, AT_ONCE_MS);
        if (fate.outcomes == 1) {
            return Math.min(fate.deliveredAt, fate.failedAt) <= deadline ? null : "had its outcome only after 60 s";
        }
        // A socket that closes fails everything that was waiting on it.
        boolean socketClosed = timeline.wasDown(router, fate.acceptedAt, deadline);
        return socketClosed || deadline >= timeline.end() ? null : "had no outcome within 60 s";
    }

    private static @Nullable String order(Fate fate, @Nullable Fate previous) {
        if (fate.seq != (previous == null ? 0 : previous.seq + 1)) return "was numbered out of sequence";
        if (fate.handovers > 0 && fate.handedSeq != fate.seq) return "arrived under another number";
        if (previous == null) return null;
        if (fate.handedAt < previous.handedAt) return "arrived ahead of the message before it";
        if (previous.failedAt != NEVER && fate.deliveredAt != NEVER) return "was delivered on a stream that had failed";
        return null;
    }

    private int sendingRouter(Transcript conversation) {
        return timeline.hostOf(conversation.sender());
    }

    private String story(Transcript conversation, Fate fate, String breach) {
        String target = conversation.isToDeadAddress() ? "a dead address" : name(conversation.target());
        return "Message %d of conversation %d, from %s to %s, %s. %s"
                .formatted(
                        fate.number, conversation.number(), name(conversation.sender()), target, breach, fate.story());
    }

    private String name(int destination) {
        return "destination " + destination + " (router " + timeline.hostOf(destination) + ")";
    }
}
