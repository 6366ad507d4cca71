package org.hollowmere.lab.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.hollowmere.lab.machine.Scheduler;

/** What happened in one run, and what was wrong with it. */
public final class Log {
    public record Finding(String rule, String story) {}

    private final Scheduler scheduler;
    private final List<String> lines = new ArrayList<>();
    private final List<Finding> findings = new ArrayList<>();
    private final Map<String, Long> counts = new TreeMap<>();

    public Log(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void note(String who, Object what) {
        Duration at = Duration.ofNanos(scheduler.now());
        lines.add(String.format(
                Locale.ROOT,
                "day %2d %02d:%02d:%02d.%03d  %-9s %s",
                at.toDays(),
                at.toHoursPart(),
                at.toMinutesPart(),
                at.toSecondsPart(),
                at.toMillisPart(),
                who,
                what));
    }

    /** Counts the check too, so that a rule that is never put to the test shows. */
    public void check(Enum<?> rule, boolean holds, String who, String otherwise) {
        count(rule.name());
        if (holds) return;
        findings.add(new Finding(rule.name(), who + " " + otherwise));
        note(who, "WRONG (" + rule + "): " + otherwise);
    }

    public void count(String what) {
        counts.merge(what, 1L, Long::sum);
    }

    public List<String> lines() {
        return lines;
    }

    public List<Finding> findings() {
        return findings;
    }

    public Map<String, Long> counts() {
        return counts;
    }
}
