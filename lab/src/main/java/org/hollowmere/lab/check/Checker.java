package org.hollowmere.lab.check;

import java.io.IOException;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.hollowmere.lab.history.Events;
import org.hollowmere.lab.history.History;
import org.hollowmere.lab.history.Kind;

/** Judges a history against the five promises. It knows what was promised, and nothing of how a router works. */
public final class Checker {
    /** How long a run goes on after its traffic, for the last outcomes. */
    private static final long DRAIN_MS = 60_000;

    private final History history;
    private final Events network;
    private final Timeline timeline;
    private final Tunnels tunnels;

    public record Verdict(Findings findings, List<RestartCheck.Restart> restarts) {}

    public Checker(History history) throws IOException {
        this.history = history;
        network = history.network();
        timeline = new Timeline(network, history.run().durationMillis() + DRAIN_MS);
        tunnels = new Tunnels(network, timeline);
    }

    public Events network() {
        return network;
    }

    public Timeline timeline() {
        return timeline;
    }

    public Tunnels tunnels() {
        return tunnels;
    }

    /**
     * Judges the history. Reading the conversations is most of the work, so each is also passed to {@code onlooker},
     * from several threads.
     */
    public Verdict judge(Consumer<Transcript> onlooker) throws IOException {
        return judge(onlooker, (_, _) -> false);
    }

    /** The same, for a caller that knows from the plan when no design could have reached a router. That is a fault. */
    public Verdict judge(Consumer<Transcript> onlooker, BiPredicate<Integer, Long> isIsolated) throws IOException {
        var findings = new Findings();
        var delivery = new DeliveryCheck(timeline, findings);
        var collapse = new CollapseCheck(network, timeline, history.run().scenario(), isIsolated);
        var bursts = new BurstCheck(history.run().scenario());
        var missingRecords = new MissingRecordCheck(network, timeline, findings);
        delivery.checkStrays(network);
        history.eachPart(Kind.Subject.CONVERSATION, part -> {
            Transcript.each(
                    part,
                    onlooker.andThen(delivery::check)
                            .andThen(collapse::count)
                            .andThen(bursts::count)
                            .andThen(missingRecords::check));
            return part.of(Kind.CONVERSATION).size();
        });
        LinkageCheck.check(network, timeline, tunnels, findings);
        FreshnessCheck.check(network, findings);
        AbsenceCheck.check(network, timeline, findings);
        AdmissionCheck.check(network, timeline, findings);
        collapse.judge(findings);
        bursts.judge(findings);
        FormationCheck.check(network, timeline, findings);
        return new Verdict(
                findings, RestartCheck.check(network, timeline, history.run().routers(), findings));
    }
}
