package org.hollowmere.lab.bench;

import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.time.Timers;
import org.hollowmere.lab.drive.FaultScheduler;
import org.hollowmere.lab.history.Inspector;
import org.hollowmere.lab.scenario.Change;
import org.hollowmere.lab.scenario.Conversation;
import org.hollowmere.lab.scenario.Fault;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;

/** Executes one machine's share of a plan in real time, on one thread. */
final class Driver implements FaultScheduler.Stage {
    private static final long FAULTS_EVERY_MILLIS = 20;

    /** Fetching a relay's records loads the relay, so it is delayed until the waits have been measured. */
    private static final long INSPECT_FROM_MILLIS = 20_000;

    private static final long INSPECT_OVER_MILLIS = 20_000;

    /** Floodfills that start together form many small networks, and have work enough in merging them. */
    private static final long SETTLING_MILLIS_PER_FLOODFILL = 20;

    private static final long LONGEST_RETURN_MILLIS = 120_000;

    private final HostContext hostContext;
    private final Share share;
    private final Plan plan;
    private final Timers timers;
    private final NetworkConditions conditions;
    private final RouterProcesses routerProcesses;
    private final DriverHeartbeat heartbeat;
    private final FaultScheduler faultScheduler;
    private final Map<Integer, RouterSlot> slots = new LinkedHashMap<>();

    Driver(HostContext hostContext, NetworkConditions conditions, RouterProcesses routerProcesses) {
        this.hostContext = hostContext;
        this.share = hostContext.share();
        this.plan = share.plan();
        this.timers = hostContext.timers();
        this.conditions = conditions;
        this.routerProcesses = routerProcesses;
        heartbeat = new DriverHeartbeat(hostContext, routerProcesses, slots.values());
        for (PlannedRouter router : share.routers()) {
            slots.put(router.index(), new RouterSlot(hostContext, routerProcesses, router, heartbeat::onOffered));
        }
        faultScheduler = new FaultScheduler(plan, hostContext.history(), this);
    }

    /** The first routers start one by one, floodfills first: a JVM's first second costs as much as its next minute. */
    void begin() {
        long first = -plan.trafficStart() - share.rampMillis();
        int routers = plan.scenario().routers();
        long floodfills = plan.routers().stream()
                .limit(routers)
                .filter(PlannedRouter::floodfill)
                .count();
        long pause = Math.min(SETTLING_MILLIS_PER_FLOODFILL * floodfills, share.rampMillis() / 4);
        for (RouterSlot slot : slots.values()) {
            int router = slot.planned().index();
            long from = slot.planned().floodfill() ? first : first + pause;
            if (router >= routers) slot.switchOn(false);
            else at(from + (share.rampMillis() - pause) * router / routers, slot::startEarly);
        }
    }

    /** Catches up with the plan after the machine lost power, and starts the routers that should be running. */
    void resume(boolean disksLost) {
        timers.advance(hostContext.sharedState().now());
        dealFaults();
        if (disksLost) slots.values().forEach(RouterSlot::loseDisk);
        var returning = new ArrayList<RouterSlot>();
        for (RouterSlot slot : slots.values()) {
            if (slot.isWanted()) returning.add(slot);
            else slot.switchOn(false);
        }
        List<PlannedRouter> inOrder =
                returning.stream().map(RouterSlot::planned).toList();
        for (int i = 0; i < returning.size(); i++) {
            RouterSlot slot = returning.get(i);
            long t = timers.now() + Math.min(share.rampMillis(), LONGEST_RETURN_MILLIS) * i / returning.size();
            at(t, () -> slot.switchOn(true));
            plan.probesAfterOutage(inOrder, i, t + plan.trafficStart()).forEach(this::probe);
        }
    }

    void run(Inspector inspector) throws IOException {
        if (timers.now() < 0) at(0, routerProcesses::backUpDisks);
        at(-plan.trafficStart(), this::keepDealingFaults);
        scheduleInspections(inspector);
        long end = plan.end() - plan.trafficStart();
        for (long now = hostContext.sharedState().now();
                now < end;
                now = hostContext.sharedState().now()) {
            timers.advance(now);
            long next = Math.min(end, Math.min(timers.run(), heartbeat.beat(now)));
            routerProcesses.checkOrders();
            // Record a message before acknowledging it, so that no crash leaves a receipt without a delivery.
            hostContext.history().flush();
            hostContext.unflushed().forEach(ApiSocket::flush);
            hostContext.unflushed().clear();
            long wait = next - hostContext.sharedState().now();
            if (wait > 0) hostContext.selector().select(Driver::serve, wait);
            else hostContext.selector().selectNow(Driver::serve);
        }
    }

    @Override
    public void apply(Fault fault) {
        conditions.apply(fault);
        RouterSlot slot = slots.get(fault.router());
        if (slot != null) slot.apply(fault);
    }

    @Override
    public void probe(Conversation probes) {
        RouterSlot slot = slots.get(plan.hostOf(probes.from()));
        if (slot != null) slot.expect(probes);
    }

    /** RouterProcesses records starts when they really happen. */
    @Override
    public boolean records(int router, Change change) {
        return share.has(router) && change instanceof Change.Onset;
    }

    @Override
    public List<Integer> hotFloodfills() {
        var floodfills = new ArrayList<Integer>();
        for (int router : routerProcesses.running().keySet()) {
            Path homes = share.home(router).resolve(BenchHarness.HOT_REPLICAS);
            try {
                for (String line : Files.readAllLines(homes)) floodfills.add(Integer.parseInt(line));
            } catch (IOException _) {
                // It hosts no hot destination.
            }
        }
        return floodfills;
    }

    private void keepDealingFaults() {
        dealFaults();
        timers.after(FAULTS_EVERY_MILLIS, this::keepDealingFaults);
    }

    private void dealFaults() {
        faultScheduler.dealUntil(timers.now() + plan.trafficStart() + 1);
    }

    private void scheduleInspections(Inspector inspector) {
        long from = plan.scenario().durationMillis() + INSPECT_FROM_MILLIS;
        for (RouterSlot slot : slots.values()) {
            if (slot.applications().isEmpty()) continue;
            long offset = INSPECT_OVER_MILLIS
                    * slot.planned().index()
                    / plan.routers().size();
            at(from + offset, () -> slot.applications().getFirst().inspect(inspector));
        }
    }

    private void at(long t, Runnable action) {
        timers.timer(action).at(t);
    }

    private static void serve(SelectionKey key) {
        ((ApiSocket) key.attachment()).onReady();
    }
}
