package org.hollowmere.lab.report;

import static org.hollowmere.lab.check.Timeline.NEVER;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.check.Fate;
import org.hollowmere.lab.check.Timeline;
import org.hollowmere.lab.check.Transcript;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.hollowmere.lab.scenario.Floor;
import org.hollowmere.lab.scenario.OverloadedLines;
import org.jspecify.annotations.Nullable;

/** The figures about waits, including the p99, gathered from the conversations on several threads. */
final class WaitFigures {
    private static final double SETBACK_OVER_FLOOR = 1.25;

    private final Timeline timeline;
    private final SlowestWaits slowest;
    private final OverloadedLineFigures overloadedLines;
    private final BitSet hot = new BitSet();

    private final List<Distribution> byInterval;
    /** Under overload most messages are refused, and the waits of all say no more than that. */
    private final List<Distribution> acceptedByInterval;

    private final Distribution firstToHot = new Distribution();
    private final Distribution firstToOthers = new Distribution();
    private final Distribution followUps = new Distribution();
    private final Distribution notFound = new Distribution();
    private final Series confirmed;
    private final Series failed;
    private final Series excused;
    private final LongAdder confirmedBytes = new LongAdder();
    private final Map<String, Long> reasons = new ConcurrentSkipListMap<>();
    private final Map<String, Long> excusedReasons = new ConcurrentSkipListMap<>();
    private final Map<String, Long> deadReasons = new ConcurrentSkipListMap<>();

    WaitFigures(Checker checker, long duration, OverloadedLines lines) {
        overloadedLines = new OverloadedLineFigures(lines);
        timeline = checker.timeline();
        slowest = new SlowestWaits(checker);
        Table destinations = checker.network().of(Kind.DESTINATION);
        for (int row = 0; row < destinations.size(); row++) {
            hot.set(destinations.who(row), destinations.is(row, Kind.DESTINATION.column("hot")));
        }
        byInterval = Stream.generate(Distribution::new)
                .limit(Series.intervalsIn(duration))
                .toList();
        acceptedByInterval = byInterval.stream().map(_ -> new Distribution()).toList();
        confirmed = new Series(duration);
        failed = new Series(duration);
        excused = new Series(duration);
    }

    void add(Transcript conversation) {
        for (Fate fate : conversation.messages()) {
            if (!confirmed.covers(fate.scheduledAt())) continue;
            if (conversation.isToDeadAddress()) addDead(conversation, fate);
            else addReal(conversation, fate);
        }
    }

    long confirmedBytes() {
        return confirmedBytes.sum();
    }

    private void addDead(Transcript conversation, Fate fate) {
        if (excuses(conversation.sender(), fate)) return;
        count(deadReasons, fate);
        notFound.add(
                fate.reason() == Reason.NOT_FOUND || fate.reason() == Reason.NO_RECORD
                        ? Distribution.between(fate.scheduledAt(), fate.gaveUpAt())
                        : NEVER);
    }

    private void addReal(Transcript conversation, Fate fate) {
        long t = fate.scheduledAt();
        long wait = Distribution.between(t, fate.deliveredAt());
        if (wait != NEVER) confirmedBytes.add(fate.size());
        if (timeline.excusesEitherEnd(conversation, fate)) {
            excused.add(t, 1);
            if (wait == NEVER) count(excusedReasons, fate);
            return;
        }
        (wait == NEVER ? failed : confirmed).add(t, 1);
        if (wait == NEVER) count(reasons, fate);
        byInterval.get((int) (t / Series.INTERVAL_MS)).add(wait);
        if (fate.wasAccepted()) {
            acceptedByInterval.get((int) (t / Series.INTERVAL_MS)).add(wait);
        }
        if (fate.isFirstContact()) (hot.get(conversation.target()) ? firstToHot : firstToOthers).add(wait);
        else followUps.add(wait);
        overloadedLines.add(timeline.hostOf(conversation.target()), t, wait);
        slowest.add(conversation, fate, wait);
    }

    private boolean excuses(int destination, Fate fate) {
        return timeline.excuses(timeline.hostOf(destination), fate.scheduledAt());
    }

    private static void count(Map<String, Long> counts, Fate fate) {
        Reason reason = fate.reason();
        counts.merge(reason == null ? "no_answer" : reason.code(), 1L, Long::sum);
    }

    void write(ObjectNode report, Floor floor) {
        long judged = confirmed.total() + failed.total();
        ObjectNode messages = report.putObject("messages")
                .put("sent", judged + excused.total())
                .put("excused", excused.total())
                .put("confirmed", confirmed.total())
                .put("failed", failed.total())
                .put("failed_share", Ratio.of(failed.total(), judged))
                .put("excused_share", Ratio.of(excused.total(), judged + excused.total()));
        reasons.forEach(messages.putObject("failed_by_reason")::put);
        excusedReasons.forEach(messages.putObject("excused_failed_by_reason")::put);

        Distribution first = sum(List.of(firstToHot, firstToOthers));
        Distribution all = sum(byInterval);
        Integer worstMinute = worstMinuteP99();
        ObjectNode waits = report.putObject("wait_ms");
        writeAgainstFloor(report, "all", all, floor.all());
        writeAgainstFloor(report, "first_contact", first, floor.firstContact());
        writeAgainstFloor(report, "follow_up", followUps, floor.followUp());
        waits.put("worst_minute_p99", worstMinute).put("p99_9", all.percentile(99.9));
        waits.put(
                "longest_setback_s",
                longestSetbackSeconds(SETBACK_OVER_FLOOR * floor.all().p99()));
        firstToHot.writeMillis(waits.putObject("first_contact_hot"));
        firstToOthers.writeMillis(waits.putObject("first_contact_other"));
        report.withObject("/over_floor")
                .put("worst_minute_p99", Ratio.of(worstMinute, floor.all().p99()));
        overloadedLines.write(report, floor);
        slowest.write(report.putObject("slowest_percent"), all);

        ObjectNode dead = report.putObject("dead_addresses");
        notFound.writeSeconds(dead.putObject("not_found_s"));
        deadReasons.forEach(dead.putObject("by_reason")::put);
        writeSeries(report);
    }

    private static void writeAgainstFloor(ObjectNode report, String name, Distribution waits, Floor.Percentiles floor) {
        waits.writeMillis(report.withObject("/wait_ms/" + name));
        report.withObject("/floor_ms/" + name)
                .put("p50", floor.p50())
                .put("p90", floor.p90())
                .put("p99", floor.p99());
        report.withObject("/over_floor/" + name)
                .put("p50", Ratio.of(waits.percentile(50), floor.p50()))
                .put("p90", Ratio.of(waits.percentile(90), floor.p90()))
                .put("p99", Ratio.of(waits.percentile(99), floor.p99()));
    }

    private void writeSeries(ObjectNode report) {
        for (int percent : new int[] {50, 99}) {
            ArrayNode values = report.withObject("/series").putArray("wait_p" + percent + "_ms");
            for (Distribution interval : byInterval) values.add(interval.percentile(percent));
        }
        for (int percent : new int[] {50, 90}) {
            ArrayNode values = report.withObject("/series").putArray("accepted_wait_p" + percent + "_ms");
            for (Distribution interval : acceptedByInterval) values.add(interval.percentile(percent));
        }
        confirmed.writePerSecond(report, "confirmed_per_s");
        failed.writePerSecond(report, "failed_per_s");
        excused.writePerSecond(report, "excused_per_s");
    }

    private @Nullable Integer worstMinuteP99() {
        Integer worst = null;
        for (int from = 0; from < byInterval.size(); from += Series.PER_MINUTE) {
            Distribution minute = sum(byInterval.subList(from, Math.min(byInterval.size(), from + Series.PER_MINUTE)));
            if (minute.count() == 0) continue;
            Integer p99 = minute.percentile(99);
            if (p99 == null) return null;
            if (worst == null || p99 > worst) worst = p99;
        }
        return worst;
    }

    private int longestSetbackSeconds(double usualP99) {
        int longest = 0;
        int current = 0;
        for (Distribution interval : byInterval) {
            if (interval.count() == 0) continue;
            Integer p99 = interval.percentile(99);
            current = p99 == null || p99 > usualP99 ? current + 1 : 0;
            longest = Math.max(longest, current);
        }
        return longest * Series.INTERVAL_MS / 1000;
    }

    private static Distribution sum(List<Distribution> parts) {
        var sum = new Distribution();
        parts.forEach(sum::addAll);
        return sum;
    }
}
