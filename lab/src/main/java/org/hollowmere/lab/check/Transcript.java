package org.hollowmere.lab.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.lab.history.Events;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;

/** One conversation, put together from the events at both of its ends. */
public record Transcript(int number, int sender, int target, List<Fate> messages) {
    private static final int SENDER = Kind.CONVERSATION.column("sender");
    private static final int TARGET = Kind.CONVERSATION.column("target");
    private static final int MESSAGE = Kind.SCHEDULED.column("message");
    private static final int SIZE = Kind.SCHEDULED.column("size");
    private static final int STREAM = Kind.ACCEPTED.column("stream");
    private static final int ACCEPTED_SEQ = Kind.ACCEPTED.column("seq");
    private static final int HANDED_SEQ = Kind.HANDED.column("seq");
    private static final int POSITION = Kind.HANDED.column("position");
    private static final int ACKED = Kind.HANDED.column("acked");
    private static final int SLOT = Kind.SLOT_REACHED.column("destination");
    private static final int REJECTION = Kind.REJECTED.column("reason");
    private static final int OUTCOME = Kind.FAILED.column("outcome");
    private static final int REASON = Kind.FAILED.column("reason");

    public static void each(Events part, Consumer<Transcript> action) {
        Table all = part.of(Kind.CONVERSATION);
        for (int row = 0; row < all.size(); row++) {
            var conversation =
                    new Transcript(all.who(row), all.getInt(row, SENDER), all.getInt(row, TARGET), new ArrayList<>());
            conversation.readRequests(part);
            conversation.readHandovers(part.of(Kind.HANDED));
            Table slots = part.of(Kind.SLOT_REACHED);
            conversation.read(slots, (fate, at) -> fate.slotReached = slots.getInt(at, SLOT));
            conversation.readAcks(part.of(Kind.ACKED));
            conversation.readOutcomes(part.of(Kind.DELIVERED), part.of(Kind.FAILED));
            action.accept(conversation);
        }
    }

    public boolean isToDeadAddress() {
        return target == HistoryWriter.NOBODY;
    }

    /** When the stream was opened that took this message, or on which it waited in vain. */
    long streamOpenedAt(Fate fate) {
        return openerOf(fate).scheduledAt;
    }

    /** The destination that took this message's stream, if the target has slots and one did. */
    Optional<Integer> slotReachedBy(Fate fate) {
        return Optional.ofNullable(openerOf(fate).slotReached);
    }

    private Fate openerOf(Fate fate) {
        for (Fate earlier : messages.subList(0, fate.number + 1).reversed()) {
            if (earlier.wasAccepted() && earlier.seq == 0) return earlier;
        }
        return fate;
    }

    private void readRequests(Events part) {
        Table scheduled = part.of(Kind.SCHEDULED);
        read(scheduled, (fate, row) -> {
            fate.scheduledAt = scheduled.time(row);
            fate.size = scheduled.getInt(row, SIZE);
        });
        Table accepted = part.of(Kind.ACCEPTED);
        read(accepted, (fate, row) -> {
            fate.acceptedAt = accepted.time(row);
            fate.stream = accepted.getInt(row, STREAM);
            fate.seq = accepted.get(row, ACCEPTED_SEQ);
        });
        Table rejected = part.of(Kind.REJECTED);
        read(rejected, (fate, row) -> {
            fate.rejectedAt = rejected.time(row);
            fate.reason = Reason.values()[rejected.getInt(row, REJECTION)];
        });
    }

    private void readHandovers(Table handed) {
        read(handed, (fate, row) -> {
            if (fate.handovers++ > 0) return;
            if (handed.is(row, ACKED)) fate.ackedAt = handed.time(row);
            fate.handedAt = handed.time(row);
            fate.handedSeq = handed.get(row, HANDED_SEQ);
            fate.position = handed.get(row, POSITION);
        });
    }

    /** An acknowledgement also covers the earlier messages of its stream. */
    private void readAcks(Table acked) {
        read(acked, (fate, row) -> fate.ackedAt = Math.min(fate.ackedAt, acked.time(row)));
        Fate later = null;
        for (Fate fate : messages.reversed()) {
            if (fate.acceptedAt == Timeline.NEVER) continue;
            if (later != null && later.stream == fate.stream) fate.ackedAt = Math.min(fate.ackedAt, later.ackedAt);
            later = fate;
        }
    }

    private void readOutcomes(Table delivered, Table failed) {
        read(delivered, (fate, row) -> {
            fate.outcomes++;
            fate.deliveredAt = Math.min(fate.deliveredAt, delivered.time(row));
        });
        read(failed, (fate, row) -> {
            fate.outcomes++;
            fate.failedAt = Math.min(fate.failedAt, failed.time(row));
            fate.outcome = Outcome.values()[failed.getInt(row, OUTCOME)];
            fate.reason = Reason.values()[failed.getInt(row, REASON)];
        });
    }

    private void read(Table table, BiConsumer<Fate, Integer> note) {
        for (int row = table.start(number); row < table.size() && table.who(row) == number; row++) {
            int message = table.getInt(row, MESSAGE);
            while (messages.size() <= message) messages.add(new Fate(messages.size()));
            note.accept(messages.get(message), row);
        }
    }
}
