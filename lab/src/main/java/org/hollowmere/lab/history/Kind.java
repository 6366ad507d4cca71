package org.hollowmere.lab.history;

import static org.hollowmere.lab.history.Field.flag;
import static org.hollowmere.lab.history.Field.number;
import static org.hollowmere.lab.history.Field.word;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.tunnel.cell.Notice;
import org.hollowmere.core.tunnel.client.TraceTag.Purpose;
import org.hollowmere.core.tunnel.client.TunnelObserver.BuildResult;
import org.hollowmere.core.tunnel.client.TunnelObserver.Ending;

/**
 * The schema of the history, which docs/history.md explains. An event is a row of numbers: whom it is about, when, and
 * the fields listed here.
 */
public enum Kind {
    ROUTER(Subject.ROUTER, number("region"), number("line"), flag("floodfill"), number("subnet"), flag("reachable")),
    STARTED(Subject.ROUTER, flag("restart")),
    KILLED(Subject.ROUTER),
    PAUSED(Subject.ROUTER, number("until"), flag("whole_machine")),
    ISOLATED(Subject.ROUTER, number("until")),
    BETRAYED(Subject.ROUTER),
    WORK(
            Subject.ROUTER,
            number("packets"),
            number("bytes"),
            number("lookup_requests"),
            number("build_requests"),
            number("forwarded"),
            number("dropped_over_reservation"),
            number("datagrams")),
    TRAFFIC(
            Subject.ROUTER,
            word("use", Use.class),
            number("bytes"),
            number("packet_thousandths"),
            number("carried_bytes"),
            number("carried_datagrams")),
    START_COST(Subject.ROUTER, number("bytes")),
    DROPPED_IN_RESERVATION(Subject.ROUTER),
    UNANSWERED(Subject.ROUTER),
    INSPECTED(Subject.ROUTER, word("place", Place.class), number("items")),
    LEAKED(Subject.ROUTER, word("place", Place.class), number("destination")),
    PAIRED(Subject.ROUTER, number("destination"), word("beside", Trace.class), flag("given")),
    USAGE(Subject.ROUTER, number("over_ms"), number("cpu_ms"), number("pss_kb")),

    DESTINATION(Subject.DESTINATION, number("router"), flag("hot")),
    READY(Subject.DESTINATION),
    PROBED(Subject.DESTINATION),
    GARBLED(Subject.DESTINATION),
    NEEDED(Subject.DESTINATION),
    BUILD_STARTED(
            Subject.DESTINATION, number("tunnel"), flag("inbound"), number("guard"), number("middle"), number("end")),
    BUILD_ENDED(Subject.DESTINATION, number("tunnel"), word("result", BuildResult.class)),
    IN_SERVICE(Subject.DESTINATION, number("tunnel")),
    OUT_OF_SERVICE(Subject.DESTINATION, number("tunnel"), word("ending", Ending.class)),
    LINKED(
            Subject.DESTINATION,
            word("purpose", Purpose.class),
            number("relay"),
            number("first_hop_of"),
            word("shown_as", Role.class),
            number("shown_through")),
    LEASE(Subject.DESTINATION, number("version"), number("tunnel"), number("expires")),
    PUBLISHED(Subject.DESTINATION, number("version")),
    RESOLVED(
            Subject.DESTINATION,
            number("by"),
            number("took_ms"),
            flag("cached"),
            number("version"),
            number("first_expiry")),
    SENT(
            Subject.DESTINATION,
            word("purpose", Purpose.class),
            number("tunnel"),
            number("to"),
            number("peer"),
            number("seq"),
            number("replica"),
            number("reply_tunnel")),
    NOTICE(Subject.DESTINATION, number("tunnel"), word("kind", Notice.Kind.class), number("from"), number("wait_ms")),

    CONVERSATION(Subject.CONVERSATION, number("sender"), number("target")),
    SCHEDULED(Subject.CONVERSATION, number("message"), number("size")),
    ACCEPTED(Subject.CONVERSATION, number("message"), number("stream"), number("seq")),
    REJECTED(Subject.CONVERSATION, number("message"), word("reason", Reason.class)),
    HANDED(Subject.CONVERSATION, number("message"), number("seq"), number("position"), flag("acked")),
    ACKED(Subject.CONVERSATION, number("message")),
    DELIVERED(Subject.CONVERSATION, number("message")),
    FAILED(Subject.CONVERSATION, number("message"), word("outcome", Outcome.class), word("reason", Reason.class)),

    LATENESS(Subject.HOST, number("sends"), number("total_ms"), number("worst_ms"), number("busy_percent")),

    CALL_BEGAN(Subject.DESTINATION, flag("first")),
    MAIL_FETCHED(Subject.DESTINATION),
    SLOT(Subject.DESTINATION, number("first")),
    SLOT_REACHED(Subject.CONVERSATION, number("message"), number("destination")),
    PLACED(Subject.ROUTER, number("host")),
    HOST(Subject.HOST, number("speed")),
    HOST_FAULT(Subject.HOST, word("kind", HostFault.class), number("until")),
    MACHINE(
            Subject.HOST,
            Arrays.stream(Gauge.values()).map(gauge -> number(code(gauge))).toArray(Field[]::new)),
    RENEWED(Subject.DESTINATION),
    DENIED(Subject.DESTINATION, number("target"), number("took_ms"));

    /** The columns that every row starts with. */
    public static final int WHO = 0;

    public static final int TIME = 1;

    /** No row has more columns. */
    static final int WIDEST = 2 + Gauge.values().length;

    /** What an event is about. Events are filed by it, in parts small enough to sort in memory. */
    public enum Subject {
        ROUTER(12),
        DESTINATION(10),
        CONVERSATION(14),
        HOST(16);

        final int partBits;

        Subject(int partBits) {
            this.partBits = partBits;
        }
    }

    /** What can happen to a whole machine. */
    public enum HostFault {
        POWER_LOSS,
        PAUSE,
        ISOLATE
    }

    /** Where a router was searched for other people's addresses. */
    public enum Place {
        RECORDS,
        DISK,
        LOG,
        METRICS
    }

    /** What a relay can hold of an unlisted router that has its IP address. */
    public enum Trace {
        LINK,
        PEER_BACKUP
    }

    /** A relay's role for a datagram. All but the first hop see the destination's lease or blinded key. */
    public enum Role {
        FIRST_HOP,
        ENDPOINT,
        GATEWAY,
        FLOODFILL,
        /** The floodfill to which the one addressed is asked to pass a lookup on. */
        REPLICA
    }

    private final Subject subject;

    @SuppressWarnings("ImmutableEnumChecker") // An unmodifiable list of records.
    private final List<Field> fields;

    Kind(Subject subject, Field... own) {
        this.subject = subject;
        var all = new ArrayList<>(List.of(number(code(subject)), number("t")));
        all.addAll(List.of(own));
        this.fields = List.copyOf(all);
    }

    /** How a constant is spelled in the history and the report. */
    public static String code(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    public Subject subject() {
        return subject;
    }

    public List<Field> fields() {
        return fields;
    }

    public int column(String name) {
        for (int i = 0; i < fields.size(); i++) if (fields.get(i).name().equals(name)) return i;
        throw new IllegalArgumentException(code(this) + " has no field " + name);
    }
}
