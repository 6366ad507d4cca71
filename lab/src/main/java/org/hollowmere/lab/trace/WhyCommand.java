package org.hollowmere.lab.trace;

import static org.hollowmere.lab.check.Timeline.NEVER;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.check.Fate;
import org.hollowmere.lab.check.Timeline;
import org.hollowmere.lab.check.Transcript;
import org.hollowmere.lab.history.History;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.scenario.BadScenario;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.ScenarioReader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "why", sortOptions = false, description = "List the causes of a run's slowest and failed messages.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
public final class WhyCommand implements Callable<Integer> {
    private static final int PERIOD_SECONDS = 5;

    private record Wait(Transcript conversation, Fate fate) {
        long millis() {
            return fate.deliveredAt() == NEVER ? NEVER : fate.deliveredAt() - fate.scheduledAt();
        }
    }

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "DIR", description = "The output directory of a `sim` or `bench` with `--trace`.")
    private Path directory;

    @Option(
            names = "--over",
            paramLabel = "MS",
            description = "Take the waits longer than this, and not the slowest 1%%.")
    private @Nullable Long overMillis;

    @Option(names = "--from", paramLabel = "S", description = "Leave out the messages scheduled before this second.")
    private int fromSecond;

    @Option(names = "--until", paramLabel = "S", description = "Leave out those scheduled from this second on.")
    private int untilSecond = Integer.MAX_VALUE;

    @Option(
            names = "--stories",
            paramLabel = "N",
            description = "Also tell the stories of N of them, evenly spaced by wait.")
    private int stories;

    @Override
    public Integer call() throws IOException, BadScenario {
        History history = History.open(directory);
        var checker = new Checker(history);
        var trace = new Trace(
                checker, new Plan(ScenarioReader.parse(history.run().scenario().toString(), Map.of())));
        if (trace.isEmpty())
            throw new ParameterException(spec.commandLine(), "This run has no trace. Repeat it with `--trace`.");

        List<Wait> all = waits(history, checker.timeline());
        List<Diagnosis> slow = slowest(all).stream()
                .map(wait -> new Diagnosis(trace, wait.conversation, wait.fate))
                .toList();
        PrintWriter out = spec.commandLine().getOut();
        out.printf(Locale.ROOT, "%d of %d unexcused messages%n", slow.size(), all.size());
        printCauses(slow, out);
        out.println("By the second in which they were scheduled: "
                + slow.stream()
                        .collect(Collectors.groupingBy(
                                each -> each.fate.scheduledAt() / 1000 / PERIOD_SECONDS * PERIOD_SECONDS,
                                TreeMap::new,
                                Collectors.counting())));
        int told = Math.min(stories, slow.size());
        for (int i = 0; i < told; i++) {
            out.print("\n" + new Story(checker, trace, slow.get((int) ((i + 0.5) * slow.size() / told))));
        }
        out.flush();
        return ExitCode.OK;
    }

    /** Those that count in the report, shortest first. */
    private static List<Wait> waits(History history, Timeline timeline) throws IOException {
        List<List<Wait>> parts = history.eachPart(Kind.Subject.CONVERSATION, part -> {
            var waits = new ArrayList<Wait>();
            Transcript.each(part, conversation -> {
                if (conversation.isToDeadAddress()) return;
                for (Fate fate : conversation.messages()) {
                    long at = fate.scheduledAt();
                    if (at < history.run().durationMillis()
                            && !timeline.excuses(timeline.hostOf(conversation.sender()), at)
                            && !timeline.excuses(timeline.hostOf(conversation.target()), at))
                        waits.add(new Wait(conversation, fate));
                }
            });
            return waits;
        });
        return parts.stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingLong(Wait::millis))
                .toList();
    }

    private List<Wait> slowest(List<Wait> all) {
        if (all.isEmpty()) return all;
        long threshold = overMillis != null
                ? overMillis
                : all.get((int) (all.size() * 0.99)).millis() - 1;
        return all.stream()
                .filter(wait -> wait.millis() > threshold)
                .filter(wait ->
                        wait.fate.scheduledAt() >= 1000L * fromSecond && wait.fate.scheduledAt() < 1000L * untilSecond)
                .toList();
    }

    private static void printCauses(List<Diagnosis> slow, PrintWriter out) {
        out.printf("%-32s %8s %7s %7s %10s%n", "cause", "messages", "first", "failed", "median ms");
        slow.stream()
                .collect(Collectors.groupingBy(Diagnosis::cause, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .sorted(Comparator.comparingInt(group -> -group.size()))
                .forEach(group -> {
                    Diagnosis median = group.get(group.size() / 2);
                    out.printf(
                            Locale.ROOT,
                            "%-32s %8d %7d %7d %10d%n",
                            median.cause(),
                            group.size(),
                            group.stream()
                                    .filter(each -> each.fate.isFirstContact())
                                    .count(),
                            group.stream()
                                    .filter(each -> each.fate.deliveredAt() == NEVER)
                                    .count(),
                            median.endedAt() - median.fate.scheduledAt());
                });
    }
}
