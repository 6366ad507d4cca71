package org.hollowmere.lab.report;

import static org.hollowmere.lab.check.Timeline.NEVER;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.Stream;
import org.hollowmere.lab.check.Timeline;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.report.Journey.Leg;
import org.jspecify.annotations.Nullable;

/** The messages of one period: where the time of typical and of slow ones went, and where the slowest 1% gather. */
final class PeriodFigures {
    private static final int NAMED_GROUPS = 3;

    private final Timeline timeline;
    private final Machines machines;
    private final Period period;
    private final String which;
    private final List<Offer> offers;
    private final Distribution waits;
    private final long slowFrom;

    PeriodFigures(Timeline timeline, Machines machines, Period period, String which, List<Offer> all) {
        this.which = which;
        this.timeline = timeline;
        this.machines = machines;
        this.period = period;
        offers = all.stream().filter(offer -> period.covers(offer.at())).toList();
        waits = waitsOf(offers);
        slowFrom = percentile(waits, 99);
    }

    Period period() {
        return period;
    }

    List<Offer> offers() {
        return offers;
    }

    /** The wait from which a message is among the slowest 1%. */
    long slowFrom() {
        return slowFrom;
    }

    void write(ObjectNode out) {
        out.put("name", which + ", " + period.name())
                .put("from_s", period.from() / 1000.0)
                .put("until_s", period.until() / 1000.0)
                .put("messages", offers.size())
                .put("failed", waits.countFrom(NEVER));
        List<Offer> first = offers.stream().filter(Offer::firstContact).toList();
        List<Offer> later =
                offers.stream().filter(offer -> !offer.firstContact()).toList();
        writeKind(offers, out.withObject("/kinds/all"));
        writeKind(first, out.withObject("/kinds/first_contact"));
        writeKind(later, out.withObject("/kinds/follow_up"));
        if (machines.count() > 0) StopFigures.write(machines, offers, out.putArray("stops"));
        writeClusters(out.putArray("slowest_by"));
    }

    private void writeKind(List<Offer> kind, ObjectNode out) {
        waitsOf(kind).writeMillis(out);
        Distribution confirmed =
                waitsOf(kind.stream().filter(offer -> offer.took() != NEVER).toList());
        writeLegs(kind, percentile(confirmed, 45), percentile(confirmed, 55), out.putObject("typical"));
        writeLegs(kind, percentile(confirmed, 99), NEVER, out.putObject("slowest"));
    }

    private void writeLegs(List<Offer> among, long least, long most, ObjectNode out) {
        List<Offer> traced = among.stream()
                .filter(offer -> offer.journey() != null && least <= offer.took() && offer.took() <= most)
                .toList();
        out.put("traced", traced.size()).put("wait", mean(traced, (offer, _) -> (double) offer.took()));
        for (Leg leg : Leg.values()) {
            out.put(Kind.code(leg), mean(traced, (_, journey) ->
                    (double) journey.legs().getOrDefault(leg, 0L)));
        }
    }

    private static @Nullable Double mean(List<Offer> traced, ToDoubleBiFunction<Offer, Journey> value) {
        return Ratio.of(
                traced.stream()
                        .mapToDouble(offer -> value.applyAsDouble(offer, Objects.requireNonNull(offer.journey())))
                        .sum(),
                traced.size());
    }

    private void writeClusters(ArrayNode rows) {
        cluster(rows.addObject(), "kind", offer -> Stream.of(offer.firstContact() ? "first contact" : "follow-up"));
        cluster(
                rows.addObject(),
                "hot address",
                offer -> Stream.of(machines.isHot(offer.target()) ? offer.target() : "others"));
        cluster(
                rows.addObject(),
                "10 s from",
                offer -> Stream.of(offer.at() / Series.INTERVAL_MS * Series.INTERVAL_MS / 1000));
        cluster(rows.addObject(), "sender's region", offer -> Stream.of(regionOf(offer.sender())));
        cluster(rows.addObject(), "target's region", offer -> Stream.of(regionOf(offer.target())));
        if (machines.count() < 2) return;
        cluster(
                rows.addObject(),
                "sender's machine",
                offer -> Stream.of(machines.hostOf(timeline.hostOf(offer.sender()))));
        cluster(
                rows.addObject(),
                "target's machine",
                offer -> Stream.of(machines.hostOf(timeline.hostOf(offer.target()))));
        cluster(
                rows.addObject(),
                "a machine on the route",
                offer -> Stream.ofNullable(offer.journey())
                        .flatMap(journey -> journey.routers().stream().map(machines::hostOf)));
    }

    private String regionOf(int destination) {
        return machines.regionName(machines.regionOf(timeline.hostOf(destination)));
    }

    private static final class Tally {
        long slow;
        long all;
    }

    /** Names the groups that have most slow messages beyond their share, and sums up the worst tenth of the groups. */
    private void cluster(ObjectNode out, String by, Function<Offer, Stream<?>> groupsOf) {
        var tallies = new HashMap<Object, Tally>();
        var total = new Tally();
        for (Offer offer : offers) {
            groupsOf.apply(offer).forEach(group -> {
                for (Tally tally : List.of(total, tallies.computeIfAbsent(group, _ -> new Tally()))) {
                    tally.all++;
                    if (offer.took() >= slowFrom) tally.slow++;
                }
            });
        }
        List<Map.Entry<Object, Tally>> worstFirst = tallies.entrySet().stream()
                .sorted(Comparator.comparingLong(
                        each -> each.getValue().all * total.slow - each.getValue().slow * total.all))
                .toList();
        out.put("by", by).put("groups", tallies.size());
        var named = out.putArray("worst");
        var tenth = new Tally();
        for (int rank = 0; rank < worstFirst.size(); rank++) {
            Tally tally = worstFirst.get(rank).getValue();
            if (rank < NAMED_GROUPS)
                shares(
                        tally,
                        total,
                        named.addObject()
                                .put("name", worstFirst.get(rank).getKey().toString()));
            if (10 * rank >= worstFirst.size()) continue;
            tenth.slow += tally.slow;
            tenth.all += tally.all;
        }
        shares(tenth, total, out.putObject("worst_tenth"));
    }

    private static void shares(Tally tally, Tally total, ObjectNode out) {
        out.put("of_slowest", Ratio.of(tally.slow, total.slow)).put("of_all", Ratio.of(tally.all, total.all));
    }

    private static Distribution waitsOf(List<Offer> offers) {
        var waits = new Distribution();
        for (Offer offer : offers) waits.add(offer.took());
        return waits;
    }

    private static long percentile(Distribution waits, double percent) {
        Integer millis = waits.percentile(percent);
        return millis == null ? NEVER : millis;
    }
}
