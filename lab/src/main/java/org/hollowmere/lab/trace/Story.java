package org.hollowmere.lab.trace;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.hollowmere.core.tunnel.cell.Notice;
import org.hollowmere.core.tunnel.client.TraceTag.Purpose;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.check.Fate;
import org.hollowmere.lab.check.Tunnels.Lifecycle;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.hollowmere.lab.trace.Trace.Datagram;

/** All that both ends did and were told while one message waited, in milliseconds from when it was scheduled. */
final class Story {
    /** A busy destination gets more notices than anyone would read, most of them for other peers. */
    private static final int MAX_NOTICES = 20;

    private record Line(long at, String text) {}

    private final Checker checker;
    private final Trace trace;
    private final Diagnosis diagnosis;
    private final long from;
    private final long until;
    private final List<Line> lines = new ArrayList<>();

    Story(Checker checker, Trace trace, Diagnosis diagnosis) {
        this.checker = checker;
        this.trace = trace;
        this.diagnosis = diagnosis;
        this.from = diagnosis.blockedSince();
        this.until = diagnosis.endedAt();
        int sender = diagnosis.conversation.sender();
        int target = diagnosis.conversation.target();
        addEnd("sender", sender, target);
        addEnd("    target", target, sender);
        addLeaseSets(sender, target);
        Fate fate = diagnosis.fate;
        add(fate.handedAt(), "HANDED OVER");
        add(fate.deliveredAt(), "DELIVERED");
        if (fate.reason() != null) add(until, "FAILED: " + Kind.code(fate.reason()));
    }

    @Override
    public String toString() {
        Fate fate = diagnosis.fate;
        long zero = fate.scheduledAt();
        String heading = "Conversation %s, message %s, %s bytes at %s ms, from %s on %s to %s on %s (%s)\n"
                .formatted(
                        diagnosis.conversation.number(),
                        fate.number(),
                        fate.size(),
                        zero,
                        diagnosis.conversation.sender(),
                        router(checker.timeline().hostOf(diagnosis.conversation.sender()), zero),
                        diagnosis.conversation.target(),
                        router(checker.timeline().hostOf(diagnosis.conversation.target()), zero),
                        diagnosis.cause());
        return lines.stream()
                .distinct()
                .sorted(Comparator.comparingLong(Line::at))
                .map(line -> String.format(Locale.ROOT, "%6d %s\n", line.at - zero, line.text))
                .collect(Collectors.joining("", heading, ""));
    }

    private void addEnd(String name, int destination, int peer) {
        for (Datagram sent : trace.sent(destination, peer, from, until)) {
            boolean forOthers = sent.purpose() == Purpose.LOOKUP && destination == diagnosis.conversation.target();
            if (forOthers || sent.purpose() == Purpose.OPENING) continue;
            String what = Kind.code(sent.purpose()) + (sent.purpose() == Purpose.MESSAGE ? " " + sent.seq() : "");
            String obstacle = sent.obstacle() == Obstacle.NONE ? "" : ": " + Kind.code(sent.obstacle());
            add(sent.at(), "%s %s by #%s and #%s%s".formatted(name, what, sent.outbound(), sent.inbound(), obstacle));
        }
        for (Lifecycle tunnel : checker.tunnels().of(destination)) {
            String its = "%s #%s %s ".formatted(name, tunnel.number(), tunnel.inbound() ? "in" : "out");
            String hops = Arrays.stream(tunnel.hops())
                    .mapToObj(hop -> router(hop, tunnel.startedAt()))
                    .collect(Collectors.joining(" "));
            add(
                    tunnel.startedAt(),
                    its + "tries " + hops + (tunnel.result() == null ? "" : ": " + Kind.code(tunnel.result())));
            add(tunnel.inServiceAt(), its + "serves");
            if (tunnel.brokeInService()) add(tunnel.brokenAt(), its + "breaks");
            if (tunnel.ending() != null) add(tunnel.outOfServiceAt(), its + Kind.code(tunnel.ending()));
        }
        addNotices(name, destination);
    }

    private void addNotices(String name, int destination) {
        Table notices = checker.network().of(Kind.NOTICE);
        int first = notices.seek(destination, from);
        for (int row = first; row < Math.min(first + MAX_NOTICES, notices.seek(destination, until)); row++) {
            Notice.Kind kind = Notice.Kind.values()[notices.getInt(row, Kind.NOTICE.column("kind"))];
            long wait = notices.get(row, Kind.NOTICE.column("wait_ms"));
            long tunnel = notices.get(row, Kind.NOTICE.column("tunnel"));
            add(
                    notices.time(row),
                    "%s #%s says %s%s".formatted(name, tunnel, Kind.code(kind), wait == 0 ? "" : " " + wait));
        }
    }

    private void addLeaseSets(int sender, int target) {
        Table leases = checker.network().of(Kind.LEASE);
        for (int row = leases.seek(target, from); row < leases.seek(target, until); row++) {
            add(
                    leases.time(row),
                    "    target publishes " + leasesOf(target, leases.get(row, Kind.LEASE.column("version"))));
        }
        Table resolved = checker.network().of(Kind.RESOLVED);
        for (int row = resolved.seek(target, from); row < resolved.seek(target, until); row++) {
            if (resolved.get(row, Kind.RESOLVED.column("by")) != sender) continue;
            add(
                    resolved.time(row),
                    "sender finds " + leasesOf(target, resolved.get(row, Kind.RESOLVED.column("version"))));
        }
    }

    private String leasesOf(int target, long version) {
        Table leases = checker.network().of(Kind.LEASE);
        var tunnels = new ArrayList<String>();
        for (int row = leases.start(target); row < leases.start(target + 1); row++) {
            if (leases.get(row, Kind.LEASE.column("version")) == version)
                tunnels.add("#" + leases.get(row, Kind.LEASE.column("tunnel")));
        }
        return String.join(" ", tunnels);
    }

    private String router(int router, long at) {
        return router + (trace.isDown(router, at) ? "(down)" : trace.isDegraded(router, at) ? "(degraded)" : "");
    }

    private void add(long at, String text) {
        if (at >= from && at <= until) lines.add(new Line(at, text));
    }
}
