package org.hollowmere.lab.sim;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.scenario.Change;
import org.hollowmere.lab.scenario.Fault;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.lab.scenario.Scenario.Event;

/**
 * Deals out the faults between windows, and records them. A machine suffers its own at their very millisecond; the wires
 * change at the start of the window in which the fault falls.
 */
final class Director {
    private record Cue(Fault fault, int order) {}

    private final World world;
    private final Plan plan;
    private final HistoryWriter history;
    private final IntFunction<Machine> machines;
    private final PriorityQueue<Cue> cues = new PriorityQueue<>(
            Comparator.comparingLong((Cue cue) -> cue.fault().at()).thenComparingInt(Cue::order));
    private final ArrayDeque<Event> lateEvents;
    private final Map<Integer, Event> events = new HashMap<>();
    /** By event: the routers that it was to pick, and those on which it is in force. */
    private final Map<Integer, BitSet> picked = new HashMap<>();

    private final Map<Integer, BitSet> struck = new HashMap<>();
    private final BitSet up = new BitSet();
    private int cueCount;

    Director(World world, HistoryWriter history, IntFunction<Machine> machines) {
        this.world = world;
        this.plan = world.plan();
        this.history = history;
        this.machines = machines;
        this.lateEvents = new ArrayDeque<>(plan.lateEvents());
        for (Event event : plan.scenario().events()) events.put(event.number(), event);
        plan.faults().forEach(this::cue);
        for (PlannedRouter router : plan.routers()) introduce(router);
    }

    void dealUntil(long end) {
        while (!lateEvents.isEmpty()
                && plan.trafficStart() + lateEvents.element().at() < end) {
            plan.resolve(lateEvents.remove(), hotFloodfills()).forEach(this::cue);
        }
        while (!cues.isEmpty() && cues.element().fault().at() < end) {
            Cue cue = cues.remove();
            if (applies(cue.fault()))
                deal(cue.fault(), cue.order() >= plan.faults().size());
        }
    }

    private void introduce(PlannedRouter router) {
        int line = plan.scenario().network().lines().indexOf(router.line());
        history.router(router.index(), router.region(), line, router.floodfill());
        for (int i = 0; i < router.destinations(); i++) {
            history.destination(router.firstDestination() + i, router.index(), router.hot() && i == 0);
        }
    }

    private void cue(Fault fault) {
        cues.add(new Cue(fault, cueCount++));
        routersOf(picked, fault).set(fault.router());
    }

    private List<Integer> hotFloodfills() {
        return plan.routers().stream()
                .filter(PlannedRouter::hot)
                .flatMap(host -> machines.apply(host.index()).life().stream())
                .flatMap(life -> life.hotHomes().stream())
                .map(home -> world.directory().router(home.endpoint()))
                .filter(router -> router >= 0 && up.get(router))
                .toList();
    }

    /** A late event may have killed a router for which the plan had something else in mind. */
    private boolean applies(Fault fault) {
        if (fault.change() instanceof Change.Join) return true;
        BitSet inForce = routersOf(struck, fault);
        if (fault.change() instanceof Change.Onset) inForce.set(fault.router(), up.get(fault.router()));
        return inForce.get(fault.router());
    }

    private void deal(Fault fault, boolean late) {
        int router = fault.router();
        long t = fault.at() - plan.trafficStart();
        switch (fault.change()) {
            case Change.Join _, Change.Restart _ -> {
                up.set(router);
                history.started(t, router, fault.change() instanceof Change.Restart);
            }
            case Change.Kill _ -> {
                up.clear(router);
                history.killed(t, router);
            }
            case Change.Pause _ -> history.paused(t, router, t + length(fault));
            case Change.Cut _ -> recordCut(fault, t);
            case Change.Betray _ -> history.betrayed(t, router);
            default -> {}
        }
        world.wires().apply(fault);
        machines.apply(router).expect(fault);
        if (late)
            plan.probesAfter(fault)
                    .forEach(
                            probes -> machines.apply(plan.hostOf(probes.from())).expect(probes));
    }

    /** If an event picks most of the network, it is the rest that are on the small side, from its first cut to its last. */
    private void recordCut(Fault fault, long t) {
        BitSet side = routersOf(picked, fault);
        if (2 * side.cardinality() <= up.cardinality()) {
            history.isolated(t, fault.router(), t + length(fault));
        } else if (routersOf(struck, fault).cardinality() == 1) {
            long until = t + event(fault).pick().over() + length(fault);
            IntStream.range(0, plan.routers().size())
                    .filter(router -> !side.get(router))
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
