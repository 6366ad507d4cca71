package org.hollowmere.lab.check;

import static org.hollowmere.lab.check.Findings.at;
import static org.hollowmere.lab.check.Timeline.NEVER;

import java.util.StringJoiner;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.lab.history.Kind;
import org.jspecify.annotations.Nullable;

/** All that the history says about one message. A time is that of the first such event, or {@link Timeline#NEVER}. */
public final class Fate {
    final int number;
    long scheduledAt = NEVER;
    int size;

    long acceptedAt = NEVER;
    int stream;
    long seq;
    long rejectedAt = NEVER;

    int handovers;
    long handedAt = NEVER;
    long handedSeq;
    long position;
    long ackedAt = NEVER;

    @Nullable
    Integer slotReached;

    int outcomes;
    long deliveredAt = NEVER;
    long failedAt = NEVER;

    @Nullable
    Outcome outcome;

    @Nullable
    Reason reason;

    Fate(int number) {
        this.number = number;
    }

    public int number() {
        return number;
    }

    public boolean wasAccepted() {
        return acceptedAt != NEVER;
    }

    public long acceptedAt() {
        return acceptedAt;
    }

    /** Tells the conversation's streams apart. */
    public int stream() {
        return stream;
    }

    public long seq() {
        return seq;
    }

    public boolean isFirstContact() {
        return number == 0;
    }

    public long scheduledAt() {
        return scheduledAt;
    }

    public int size() {
        return size;
    }

    public long handedAt() {
        return handedAt;
    }

    public long deliveredAt() {
        return deliveredAt;
    }

    /** When the sender was told that it had failed, or was not accepted. */
    public long gaveUpAt() {
        return Math.min(failedAt, rejectedAt);
    }

    public @Nullable Reason reason() {
        return reason;
    }

    String story() {
        var steps = new StringJoiner(", ", "It was ", ".");
        if (scheduledAt != NEVER) steps.add("scheduled at " + at(scheduledAt));
        if (acceptedAt != NEVER) steps.add("accepted at " + at(acceptedAt) + " as seq " + seq + " of stream " + stream);
        if (rejectedAt != NEVER) steps.add("rejected at " + at(rejectedAt));
        steps.add(handedAt == NEVER ? "never handed over" : "handed over at " + at(handedAt) + " as seq " + handedSeq);
        if (deliveredAt != NEVER) steps.add("reported delivered at " + at(deliveredAt));
        if (outcome != null && reason != null) {
            steps.add(
                    "reported failed at " + at(failedAt) + " (" + Kind.code(outcome) + ", " + Kind.code(reason) + ")");
        }
        return steps.toString();
    }
}
