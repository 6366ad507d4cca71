package org.hollowmere.lab.drive;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.scenario.Change;
import org.hollowmere.lab.scenario.Conversation;
import org.hollowmere.lab.scenario.Fault;
import org.hollowmere.lab.scenario.Line;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.lab.scenario.Scenario.Event;

/** Dispatches a plan's faults to the simulator or to a benchmark, and records them. */
public final class FaultScheduler {
    /** Where the routers run. */
    public interface Stage {
        void apply(Fault fault);

        /** Adds probes that are in no send schedule, because the plan could not foresee their restart. */
        void probe(Conversation probes);

        /** The routers to which the hot destinations now publish. */
        List<Integer> hotFloodfills();

        /** Whether this belongs in this stage's part of the history. */
        default boolean records(int router, Change change) {
            return true;
        }
    }

    private record Cue(Fault fault, int order) {}

    private final Plan plan;
    private final HistoryWriter history;
    private final Stage stage;
    private final PriorityQueue<Cue> cues = new PriorityQueue<>(
            Comparator.comparingLong((Cue cue) -> cue.fault().at()).thenComparingInt(Cue::order));
    private final ArrayDeque<Event> lateEvents;
    private final Map<Integer, Event> events = new HashMap<>();
    /** By event: the routers that it was to pick, and those on which it is in force. */
    private final Map<Integer, BitSet> picked = new HashMap<>();

    private final Map<Integer, BitSet> struck = new HashMap<>();
    private final BitSet up = new BitSet();
    private int cueCount;

    public FaultScheduler(Plan plan, HistoryWriter history, Stage stage) {
        this.plan = plan;
        this.history = history;
        this.stage = stage;
        this.lateEvents = new ArrayDeque<>(plan.lateEvents());
        for (Event event : plan.scenario().events()) events.put(event.number(), event);
        plan.faults().forEach(this::cue);
    }

    public void dealUntil(long end) {
        while (!lateEvents.isEmpty()
                && plan.trafficStart() + lateEvents.element().at() < end) {
            plan.resolve(lateEvents.remove(), hotFloodfills()).forEach(this::cue);
        }
        while (!cues.isEmpty() && cues.element().fault().at() < end) {
            Cue cue = cues.remove();
            if (applies(cue.fault())) {
                deal(cue.fault(), cue.order() >= plan.faults().size());
            }
        }
    }

    /** Records who is in the run, which a history must say exactly once. */
    public static void introduce(Plan plan, HistoryWriter history, IntToLongFunction subnetOf) {
        for (PlannedRouter router : plan.routers()) {
            int line = plan.scenario().network().lines().indexOf(router.line());
            boolean reachable =
                    router.line().nat() == Line.Nat.NONE && !router.line().roams();
            history.router(
                    router.index(),
                    router.region(),
                    line,
                    router.floodfill(),
                    subnetOf.applyAsLong(router.index()),
                    reachable);
            for (int i = 0; i < router.destinations(); i++) {
                history.destination(router.firstDestination() + i, router.index(), router.hot() && i == 0);
                List<Integer> slots = plan.slotsOf(router.firstDestination() + i);
                if (slots.size() > 1) history.slot(router.firstDestination() + i, slots.getFirst());
            }
        }
    }

    private void cue(Fault fault) {
        cues.add(new Cue(fault, cueCount++));
        routersOf(picked, fault).set(fault.router());
    }

    /** Leaves out promoted floodfills: the plan relies on such routers having no faults, for instance as probers. */
    private List<Integer> hotFloodfills() {
        return stage.hotFloodfills().stream()
                .filter(router -> router >= 0
                        && up.get(router)
                        && plan.routers().get(router).floodfill())
                .toList();
    }

    /** A late event may have killed a router for which the plan had another fault. */
    private boolean applies(Fault fault) {
        if (fault.change() instanceof Change.Join) return true;
        BitSet inForce = routersOf(struck, fault);
        if (fault.change() instanceof Change.Onset) inForce.set(fault.router(), up.get(fault.router()));
        return inForce.get(fault.router());
    }

    private void deal(Fault fault, boolean late) {
        long t = fault.at() - plan.trafficStart();
        switch (fault.change()) {
            case Change.Join _, Change.Restart _ -> up.set(fault.router());
            case Change.Kill _ -> up.clear(fault.router());
            case Change.Cut _ -> recordCut(fault, t);
            default -> {}
        }
        if (stage.records(fault.router(), fault.change())) record(fault, t);
        stage.apply(fault);
        if (late) plan.probesAfter(fault).forEach(stage::probe);
    }

    private void record(Fault fault, long t) {
        int router = fault.router();
        switch (fault.change()) {
            case Change.Join _ -> history.started(t, router, false);
            case Change.Restart _ -> history.started(t, router, true);
            case Change.Kill _ -> history.killed(t, router);
            case Change.Pause _ -> history.paused(t, router, t + length(fault));
            case Change.Betray _ -> history.betrayed(t, router);
            default -> {}
        }
    }

    /**
     * If an event picks most of the network, the other routers are the minority side, from its first cut to its last.
     */
    private void recordCut(Fault fault, long t) {
        BitSet side = routersOf(picked, fault);
        if (2 * side.cardinality() <= up.cardinality()) {
            if (stage.records(fault.router(), fault.change())) history.isolated(t, fault.router(), t + length(fault));
        } else if (routersOf(struck, fault).cardinality() == 1) {
            long until = t + event(fault).pick().over() + length(fault);
            IntStream.range(0, plan.routers().size())
                    .filter(router -> !side.get(router) && stage.records(router, fault.change()))
                    .forEach(router -> history.isolated(t, router, until));
        }
    }

    private long length(Fault onset) {
        return event(onset).lasts().orElseThrow();
    }

    private Event event(Fault fault) {
        return Objects.requireNonNull(events.get(fault.event()));
    }

    private static BitSet routersOf(Map<Integer, BitSet> byEvent, Fault fault) {
        return byEvent.computeIfAbsent(fault.event(), _ -> new BitSet());
    }
}
