package org.hollowmere.lab.report;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hollowmere.lab.history.Kind;

/** The {@code time} of a report, as tables in Markdown. */
final class TimeTables {
    static final String FILE = "time.md";

    private record Item(String label, String template) {}

    private static final List<Item> FINISHES = List.of(
            new Item("phase", "{name}"),
            new Item("seconds from", "{counted_from}"),
            new Item("machines", "{machines}"),
            new Item("half", "{half_s}"),
            new Item("90%", "{most_s}"),
            new Item("last", "{last_s}"),
            new Item("never", "{unfinished}"));

    private static final List<Item> USAGE = List.of(
            new Item("measured, s from the traffic's start", "{usage_from_s} to {usage_until_s}"),
            new Item("routers' own computing would fill the cores for, s", "{routers_cpu_s}"),
            new Item("computing in programs", "{usage.state.user%}"),
            new Item("in system calls", "{usage.state.system%}"),
            new Item("in interrupts, which move packets", "{usage.state.interrupt%}"),
            new Item("withheld by the host", "{usage.state.steal%}"),
            new Item("waiting for the disk", "{usage.state.iowait%}"),
            new Item("idle", "{usage.state.idle%}"),
            new Item("CPU: floodfills, other routers", "{usage.cpu.floodfill%}, {usage.cpu.router%}"),
            new Item(
                    "CPU: driver, other programs, kernel's threads",
                    "{usage.cpu.driver%}, {usage.cpu.other%}, {usage.cpu.kernel%}"),
            new Item(
                    "one wait for a core, ms: floodfills, other routers",
                    "{usage.queue_ms.floodfill}, {usage.queue_ms.router}"),
            new Item("likewise: driver, other programs", "{usage.queue_ms.driver}, {usage.queue_ms.other}"),
            new Item("a router's rest between turns, ms", "{usage.rest_ms}"),
            new Item(
                    "some thread waited for: a core, the disk, memory",
                    "{usage.cpu_pressure%}, {usage.io_pressure%}, {usage.memory_pressure%}"),
            new Item(
                    "a machine's UDP packets a second: sent, dropped",
                    "{usage.udp_sent_per_s}, {usage.udp_dropped_per_s}"),
            new Item(
                    "its disk, kB a second: read, written",
                    "{usage.disk_read_kb_per_s}, {usage.disk_written_kb_per_s}"));

    private static final List<Item> MACHINE = List.of(
            new Item("machine", "{host}"),
            new Item("s", "{took_s}"),
            new Item("region", "{regions}"),
            new Item("speed", "{speed}"),
            new Item("routers, floodfills, hot addresses", "{routers}, {floodfills}, {hot_addresses}"),
            new Item("packets over the mean", "{packets_over_mean}"),
            new Item("busy", "{busy%}"),
            new Item("withheld", "{steal%}"),
            new Item("wait for a core, ms", "{queue_ms}"),
            new Item("driver late at worst, ms", "{driver_late_ms}"),
            new Item("fault", "{faults}"));

    private static final List<Item> STOPS = List.of(
            new Item("traced messages, from the freest route to the fullest", "{from_percent} to {to_percent}%"),
            new Item("its machines' wait for a core, ms", "{queue_ms}"),
            new Item("their routers' rest, ms", "{rest_ms}"),
            new Item("withheld", "{steal%}"),
            new Item("ms at the 14 stops: median, mean", "{at_stops_p50}, {at_stops_mean}"),
            new Item("p99 of the whole wait", "{wait_p99}"));

    private static final List<Item> KINDS = List.of(
            new Item("all", "all"), new Item("first contact", "first_contact"), new Item("follow-up", "follow_up"));

    private final Report report;
    private final StringBuilder text = new StringBuilder();

    private TimeTables(Report report) {
        this.report = report;
    }

    static String of(Report report) {
        var tables = new TimeTables(report);
        tables.text.append("# Where the time went: ").append(report.title()).append("\n");
        List<Report> phases = each(report, "time.phases");
        if (!phases.isEmpty()) tables.phases(phases);
        each(report, "time.periods").forEach(tables::period);
        return tables.text.toString();
    }

    private void phases(List<Report> phases) {
        table("When machines finished", FINISHES.stream().map(Item::label));
        for (Report phase : phases) row(FINISHES.stream().map(item -> phase.fill(item.template)));

        table("What they did until 90% had", after("", phases, phase -> phase.fill("{name}")));
        for (Item item : USAGE) row(after(item.label, phases, phase -> phase.fill(item.template)));

        table("The last ones, and the median one", after("phase", MACHINE, Item::label));
        for (Report phase : phases) {
            String label = phase.fill("{name}");
            for (Report machine : each(phase, "last")) {
                row(after(label, MACHINE, item -> machine.fill(item.template)));
                label = "";
            }
            row(after("*median*", MACHINE, item -> new Report(phase.at("median")).fill(item.template)));
        }
    }

    private void period(Report period) {
        String title = period.fill("Messages {name}: {messages} until {until_s} s, of which {failed} failed");
        table(
                title,
                Stream.concat(
                        Stream.of("ms"),
                        KINDS.stream().flatMap(kind -> Stream.of(kind.label + ": typical", "slowest 1%"))));
        row(pairs(
                "**the median, and the p99**",
                kind -> period.fill("**{kinds." + kind + ".p50}**"),
                kind -> period.fill("**{kinds." + kind + ".p99}**")));
        row(pairs(
                "the floor's",
                kind -> report.fill("{floor_ms." + kind + ".p50}"),
                kind -> report.fill("{floor_ms." + kind + ".p99}")));
        var legs = new ArrayList<>(
                List.of(new Item("messages traced", "traced"), new Item("**their mean wait**", "wait")));
        for (Journey.Leg leg : Journey.Leg.values()) legs.add(new Item(leg.words, Kind.code(leg)));
        for (Item leg : legs) {
            row(pairs(
                    leg.label,
                    kind -> whole(period, "kinds." + kind + ".typical." + leg.template),
                    kind -> whole(period, "kinds." + kind + ".slowest." + leg.template)));
        }

        if (period.has("stops")) {
            text.append("\n");
            heading(STOPS.stream().map(Item::label));
            for (Report group : each(period, "stops")) row(STOPS.stream().map(item -> group.fill(item.template)));
        }

        String shares = "{of_slowest%} ({of_all%})";
        text.append("\n");
        heading(Stream.of("share of the slowest 1% (and of all), by", "groups", "the worst tenth", "the worst"));
        for (Report by : each(period, "slowest_by")) {
            String worst = each(by, "worst").stream()
                    .map(group -> group.fill("{name}: " + shares))
                    .collect(Collectors.joining("; "));
            row(Stream.of(by.fill("{by}"), by.fill("{groups}"), new Report(by.at("worst_tenth")).fill(shares), worst));
        }
    }

    private static String whole(Report figures, String path) {
        return figures.at(path).isNumber()
                ? Report.number((double) Math.round(figures.at(path).asDouble()))
                : "";
    }

    private static Stream<String> pairs(
            String label, Function<String, String> typical, Function<String, String> slowest) {
        return Stream.concat(
                Stream.of(label),
                KINDS.stream().flatMap(kind -> Stream.of(typical.apply(kind.template), slowest.apply(kind.template))));
    }

    private static <T> Stream<String> after(String label, List<T> items, Function<T, String> cell) {
        return Stream.concat(Stream.of(label), items.stream().map(cell));
    }

    private static List<Report> each(Report within, String path) {
        return within.at(path).valueStream().map(Report::new).toList();
    }

    private void table(String title, Stream<String> columns) {
        text.append("\n## ").append(title).append("\n\n");
        heading(columns);
    }

    private void heading(Stream<String> columns) {
        List<String> labels = columns.toList();
        row(labels.stream());
        row(Collections.nCopies(labels.size(), "---").stream());
    }

    private void row(Stream<String> cells) {
        text.append(cells.collect(Collectors.joining(" | ", "| ", " |\n")));
    }
}
