package org.hollowmere.lab.trace;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.hollowmere.core.tunnel.client.TraceTag.Purpose;
import org.hollowmere.lab.check.Fate;
import org.hollowmere.lab.check.Transcript;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.trace.Trace.Datagram;

/** Divides one message's wait among its tries. The time until the next try is charged to what stood in the last one's way. */
final class Diagnosis {
    /** A message waits no longer for admission, nor for its outcome after that. */
    private static final long LONGEST_WAIT_MS = 120_000;

    enum Leg {
        ADMISSION,
        LOOKUP,
        MESSAGE,
        RECEIPT
    }

    record Cause(Leg leg, Obstacle obstacle) {
        @Override
        public String toString() {
            return Kind.code(leg) + ": " + Kind.code(obstacle);
        }
    }

    final Transcript conversation;
    final Fate fate;
    private final Map<Cause, Long> millis = new LinkedHashMap<>();

    Diagnosis(Trace trace, Transcript conversation, Fate fate) {
        this.conversation = conversation;
        this.fate = fate;
        long accepted = Math.min(fate.acceptedAt(), endedAt());
        long handed = Math.min(fate.handedAt(), endedAt());
        charge(Leg.ADMISSION, List.of(), fate.scheduledAt(), accepted);

        // It also waits for the messages before it, which may have left earlier.
        List<Datagram> sent = trace.sent(conversation.sender(), conversation.target(), blockedSince(), handed);
        List<Datagram> fragments = only(Purpose.MESSAGE, sent).stream()
                .filter(datagram -> datagram.seq() <= fate.seq())
                .toList();
        boolean opening = conversation.messages().stream()
                .anyMatch(first -> first.stream() == fate.stream() && first.seq() == 0 && first.handedAt() > accepted);
        long found = !opening
                ? accepted
                : fragments.isEmpty()
                        ? handed
                        : Math.max(accepted, fragments.getFirst().at());
        charge(Leg.LOOKUP, only(Purpose.LOOKUP, sent), accepted, found);
        charge(Leg.MESSAGE, fragments, found, handed);
        List<Datagram> answers = trace.sent(conversation.target(), conversation.sender(), handed, endedAt());
        charge(Leg.RECEIPT, only(Purpose.ACK, answers), handed, endedAt());
    }

    /** What cost most time. A sound route is the cause only if it took more than twice as long as that. */
    Cause cause() {
        return millis.entrySet().stream()
                .max(Comparator.comparingLong(
                        entry -> entry.getValue() * (entry.getKey().obstacle == Obstacle.NONE ? 1 : 2)))
                .orElseThrow()
                .getKey();
    }

    /** When the oldest message was scheduled that had not arrived by the time of this one. */
    long blockedSince() {
        return conversation.messages().stream()
                .filter(other -> other.stream() == fate.stream() && other.handedAt() >= fate.scheduledAt())
                .mapToLong(Fate::scheduledAt)
                .reduce(fate.scheduledAt(), Math::min);
    }

    long endedAt() {
        return Math.min(Math.min(fate.deliveredAt(), fate.gaveUpAt()), fate.scheduledAt() + LONGEST_WAIT_MS);
    }

    private void charge(Leg leg, List<Datagram> datagrams, long from, long until) {
        var tries = new TreeMap<Long, Obstacle>(Map.of(Long.MIN_VALUE, Obstacle.NOT_SENT));
        for (Datagram datagram : datagrams) {
            tries.merge(datagram.at(), datagram.obstacle(), BinaryOperator.minBy(Comparator.naturalOrder()));
        }
        tries.forEach((at, obstacle) -> {
            Long next = tries.higherKey(at);
            long took = Math.min(until, next == null ? until : next) - Math.max(from, at);
            millis.merge(new Cause(leg, obstacle), Math.max(0, took), Long::sum);
        });
    }

    private static List<Datagram> only(Purpose purpose, List<Datagram> datagrams) {
        return datagrams.stream().filter(each -> each.purpose() == purpose).toList();
    }
}
