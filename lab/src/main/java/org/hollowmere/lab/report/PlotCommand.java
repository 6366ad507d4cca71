package org.hollowmere.lab.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "plot",
        description = "Overlay several runs in one SVG chart: series over time, or one figure against another.",
        footer = {
            "",
            "  plot -y wait_p99_ms --out waits.svg before=runs/a after=runs/b",
            "  plot -x routers -y cost.packets_per_router_s --out growth.svg sim=runs/1k sim=runs/4k"
        })
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
public final class PlotCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "[LABEL=]RUN",
            arity = "1..*",
            description = "An output directory or a report.json. With -x, runs with one label make one line.")
    private List<String> runs;

    @Option(
            names = "-y",
            required = true,
            split = ",",
            paramLabel = "NAME",
            description = "Names under \"series\" in report.json; with -x, dotted paths of figures.")
    private List<String> figures;

    @Option(names = "-x", paramLabel = "PATH", description = "A figure for the horizontal axis, in place of time.")
    private @Nullable String across;

    @Option(names = "--title", description = "The chart's title.")
    private @Nullable String title;

    @Option(names = "--level", paramLabel = "LABEL=Y", description = "A dashed line, such as a target or a floor.")
    private Map<String, Double> levels = new LinkedHashMap<>();

    @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where to write the SVG.")
    private Path out;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        Map<String, List<Report>> groups = read();
        String heading = title == null ? String.join(", ", figures) : title;
        Chart chart = across == null
                ? Chart.overTime(heading, groups.values().iterator().next().getFirst())
                : new Chart(heading, across);
        groups.forEach((label, reports) -> {
            for (String figure : figures) {
                draw(chart, figures.size() == 1 ? label : label + ": " + figure, figure, reports);
            }
        });
        levels.forEach(chart::level);
        Files.writeString(out, chart.toSvg());
        return ExitCode.OK;
    }

    private void draw(Chart chart, String name, String figure, List<Report> reports) {
        String x = across;
        if (x == null) {
            for (Report report : reports) chart.series(name, having(report, "series." + figure), figure);
            return;
        }
        reports.sort(Comparator.comparingDouble(report -> report.at(x).asDouble()));
        chart.line(name, values(reports, x), values(reports, figure));
    }

    private double[] values(List<Report> reports, String path) {
        return reports.stream()
                .mapToDouble(report -> Chart.value(having(report, path).at(path)))
                .toArray();
    }

    private Report having(Report report, String path) {
        if (report.has(path)) return report;
        throw new ParameterException(command.commandLine(), "The report of " + report.title() + " has no " + path);
    }

    private Map<String, List<Report>> read() throws IOException {
        Map<String, List<Report>> groups = new LinkedHashMap<>();
        for (String run : runs) {
            int split = run.lastIndexOf('=');
            Path path = Path.of(run.substring(split + 1));
            Path file = Files.isDirectory(path) ? path.resolve("report.json") : path;
            groups.computeIfAbsent(split < 0 ? run : run.substring(0, split), _ -> new ArrayList<>())
                    .add(new Report(new ObjectMapper().readTree(file.toFile())));
        }
        return groups;
    }
}
