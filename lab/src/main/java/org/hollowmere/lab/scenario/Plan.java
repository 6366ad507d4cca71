package org.hollowmere.lab.scenario;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.lab.scenario.Scenario.Event;
import org.hollowmere.lab.scenario.Scenario.Who;

/**
 * Everything that a scenario and its seed decide: routers, destinations, faults and traffic. The simulator and every
 * host of a benchmark work out the same one. Times are milliseconds from the start of the run, when the warm-up begins.
 * A plan is immutable, and safe to share between threads.
 */
public final class Plan {
    static final int MIN_FLOODFILLS = 4;

    private final Scenario scenario;
    private final SeededRandom seededRandom;
    private final List<PlannedRouter> routers;
    private final List<Fault> faults;
    private final int[] hosts;

    /** For a destination that shares its address: all those that do, by slot. */
    private final Map<Integer, List<Integer>> slots = new HashMap<>();

    private final Presence presence;
    private final Load load;
    private final Bursts bursts;
    private final Probes probes;
    private final MailHosts mailHosts;

    public Plan(Scenario scenario) {
        this.scenario = scenario;
        this.seededRandom = new SeededRandom(scenario.seed());
        var planner = new Planner(scenario);
        this.routers = List.copyOf(planner.routers);
        this.faults = List.copyOf(planner.faults);
        this.hosts = routers.stream()
                .flatMapToInt(router -> IntStream.generate(router::index).limit(router.destinations()))
                .toArray();
        routers.stream()
                .filter(PlannedRouter::hot)
                .map(PlannedRouter::firstDestination)
                .gather(Gatherers.windowFixed(scenario.traffic().hotSlots()))
                .filter(group -> group.size() > 1)
                .forEach(group -> group.forEach(destination -> slots.put(destination, group)));
        this.presence = new Presence(routers.size(), faults);
        this.load = new Load(scenario, routers, faults, presence, new Popularity(scenario, routers, hosts, presence));
        this.bursts = new Bursts(scenario, routers);
        this.mailHosts = new MailHosts(routers.subList(0, scenario.routers()));
        this.probes = new Probes(
                scenario, routers, hosts, presence, faults, end(), !lateEvents().isEmpty());
    }

    public static int floodfillsAmong(int routers, double share) {
        return Math.max(MIN_FLOODFILLS, (int) Math.rint(routers * share));
    }

    public Scenario scenario() {
        return scenario;
    }

    public long trafficStart() {
        return scenario.warmupMillis();
    }

    public long trafficEnd() {
        return trafficStart() + scenario.durationMillis();
    }

    /** When the last message must have had its outcome. */
    public long end() {
        return trafficEnd() + Stream.OUTCOME_WITHIN_MILLIS;
    }

    /** Every router that ever runs, by index: the first ones, then those that churn brings. */
    public List<PlannedRouter> routers() {
        return routers;
    }

    public int destinationCount() {
        return hosts.length;
    }

    public int hostOf(int destination) {
        return hosts[destination];
    }

    /** The destinations that a sleeper's destination asks for its mail. */
    public int[] mailHostsOf(int destination) {
        return mailHosts.of(destination);
    }

    /** The destinations that serve the same address as this one, by slot. */
    public List<Integer> slotsOf(int destination) {
        return slots.getOrDefault(destination, List.of(destination));
    }

    public Slot slotOf(int destination) {
        return slots.containsKey(destination) ? Slot.of(slotsOf(destination).indexOf(destination)) : Slot.SOLE;
    }

    public Seed destinationKeys(int destination) {
        return seededRandom.keys("destination", slotsOf(destination).getFirst());
    }

    /** The keys of the address that a conversation is sent to, even if nobody hosts it. */
    public Seed targetKeys(Conversation conversation) {
        return conversation.kind() == Conversation.Kind.DEAD
                ? seededRandom.keys("nobody", conversation.id())
                : destinationKeys(conversation.to());
    }

    /** A router's identity after a fault: only a restart from an old or an empty disk changes it. */
    public Seed identityAfter(Fault fault, Seed before) {
        return Planner.identityAfter(seededRandom, fault, before);
    }

    /** Every start and fault in order, except those of {@link #lateEvents()}. Some may fall after {@link #end()}. */
    public List<Fault> faults() {
        return faults;
    }

    public List<Fault> faultsOf(int router) {
        return List.copyOf(presence.of(router));
    }

    /** A paused router counts as up. What {@link #lateEvents()} do is not known here. */
    public boolean isUp(int router, long at) {
        return presence.isUp(router, at);
    }

    /** Whether a router may ever turn hostile, and so must be prepared for it from its start. */
    public boolean mayBetray(int router) {
        return presence.of(router).stream().anyMatch(fault -> fault.change() instanceof Change.Betray)
                || (routers.get(router).floodfill()
                        && lateEvents().stream().anyMatch(event -> event.onset() instanceof Change.Betray));
    }

    /** The events that pick among the hot destinations' floodfills, which only the running network can name. */
    public List<Event> lateEvents() {
        return scenario.events().stream()
                .filter(event -> event.pick().who() == Who.HOT_FLOODFILLS && event.at() < scenario.durationMillis())
                .sorted(Comparator.comparingLong(Event::at))
                .toList();
    }

    /**
     * The faults of a late event, in order, given the routers that hold the hot leases at its time. The rest of the
     * plan does not know of them, so a driver skips an onset on a router that is down, and the end of an onset that it
     * skipped.
     */
    public List<Fault> resolve(Event event, List<Integer> hotFloodfills) {
        List<Fault> resolved = new ArrayList<>();
        for (Fault onset : Planner.onsets(
                scenario, event, hotFloodfills.stream().distinct().sorted().toList())) {
            resolved.addAll(Ramp.steps(
                    scenario, event, onset, routers.get(onset.router()).line()));
            if (event.lasts().isPresent()) resolved.add(Planner.ending(event, onset));
        }
        resolved.sort(Comparator.comparingLong(Fault::at));
        return resolved;
    }

    /** All that one router's applications send, probes after planned restarts included. */
    public SendSchedule sendSchedule(int router) {
        var sendSchedule = new SendSchedule(load.conversationsFrom(routers.get(router)));
        probes.from(router).forEach(sendSchedule::add);
        bursts.from(routers.get(router)).forEach(sendSchedule::add);
        return sendSchedule;
    }

    /**
     * The probes that follow a fault, if it is a restart. Only those of late events are not already in a send schedule.
     */
    public List<Conversation> probesAfter(Fault fault) {
        return probes.after(fault);
    }

    /**
     * The probes for a restart that no scenario asked for, as when a real machine comes back from a power cut.
     *
     * @param returning the machine's routers, in the order of their starts
     */
    public List<Conversation> probesAfterOutage(List<PlannedRouter> returning, int place, long at) {
        return probes.afterOutage(returning, place, at);
    }

    /** How long the receiving application takes for each message of this conversation. */
    public int readMillis(long conversation) {
        int burst = Conversation.burstOf(conversation);
        return burst == Conversation.NO_BURST ? 0 : scenario.bursts().get(burst).readMillis();
    }

    public Payloads payloads() {
        return new Payloads(scenario.seed(), destination -> slotsOf(destination).getFirst());
    }
}
