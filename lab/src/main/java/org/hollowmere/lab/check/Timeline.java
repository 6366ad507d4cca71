package org.hollowmere.lab.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.hollowmere.lab.history.Events;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;

/** What the scenario did to each router, and when. None of it depends on the system under test. */
public final class Timeline {
    public static final long NEVER = Long.MAX_VALUE;

    private static final long YOUNG_MS = 45_000;
    private static final long EXCUSED_BEFORE_MS = 45_000;
    private static final long EXCUSED_AFTER_MS = 60_000;

    /** A new stream to an address with a live slot is confirmed within this time. */
    private static final long FAILOVER_MS = 5_000;

    private enum Trouble {
        DOWN,
        YOUNG,
        PAUSED,
        MACHINE_PAUSED,
        ISOLATED,
        HOSTILE
    }

    private record Spell(Trouble trouble, long from, long until) {
        boolean overlaps(long start, long end) {
            return from <= end && start < until;
        }

        boolean isPause() {
            return trouble == Trouble.PAUSED || trouble == Trouble.MACHINE_PAUSED;
        }
    }

    private final List<List<Spell>> spells = new ArrayList<>();
    private final Table kills;
    private final int[] hosts;
    private final Map<Integer, List<Integer>> slotsOfAddress = new HashMap<>();
    private final int[] upBySecond;
    private final long end;

    /** {@code end} is when the run stopped. */
    public Timeline(Events network, long end) {
        this.end = end;
        kills = network.of(Kind.KILLED);
        Table routers = network.of(Kind.ROUTER);
        int count = routers.size() == 0 ? 0 : routers.who(routers.size() - 1) + 1;
        for (int router = 0; router < count; router++) spells.add(lives(router, network.of(Kind.STARTED)));
        addFaults(network);

        Table destinations = network.of(Kind.DESTINATION);
        hosts = new int[destinations.size() == 0 ? 0 : destinations.who(destinations.size() - 1) + 1];
        int host = Kind.DESTINATION.column("router");
        for (int row = 0; row < destinations.size(); row++) {
            hosts[destinations.who(row)] = destinations.getInt(row, host);
        }

        Table slots = network.of(Kind.SLOT);
        for (int row = 0; row < slots.size(); row++) {
            List<Integer> group = slotsOfAddress.computeIfAbsent(
                    slots.getInt(row, Kind.SLOT.column("first")), _ -> new ArrayList<>());
            group.add(slots.who(row));
            slotsOfAddress.put(slots.who(row), group);
        }
        upBySecond = new int[(int) (end / 1000) + 1];
        Arrays.parallelSetAll(upBySecond, this::countUp);
    }

    public long end() {
        return end;
    }

    public int routers() {
        return spells.size();
    }

    public int destinations() {
        return hosts.length;
    }

    public int hostOf(int destination) {
        return hosts[destination];
    }

    /** The routers that serve the destination's address: its own, and those of any other slots. */
    public List<Integer> hostsOfAddress(int destination) {
        return slotsOf(destination).stream().map(this::hostOf).toList();
    }

    /** The destinations that have its address, itself included. */
    List<Integer> slotsOf(int destination) {
        return slotsOfAddress.getOrDefault(destination, List.of(destination));
    }

    /**
     * {@link #excuses} for the receiving end. An address with slots is excused only if all of them have lately had trouble, or if the message's
     * stream may have been open on one when its recent trouble began.
     */
    public boolean excusesTarget(Transcript conversation, Fate fate) {
        List<Integer> routers = hostsOfAddress(conversation.target());
        long t = fate.scheduledAt;
        if (routers.size() == 1) return excuses(routers.getFirst(), t);
        if (routers.stream().allMatch(router -> any(router, t - EXCUSED_BEFORE_MS, t, _ -> true))) return true;
        long openedAt = conversation.streamOpenedAt(fate);
        long until = Math.min(fate.deliveredAt, t + FAILOVER_MS);
        List<Integer> possible = conversation
                .slotReachedBy(fate)
                .map(slot -> List.of(hosts[slot]))
                .orElse(routers);
        return possible.stream()
                .anyMatch(router -> any(router, t - EXCUSED_BEFORE_MS, until, spell -> spell.from >= openedAt));
    }

    public boolean excusesEitherEnd(Transcript conversation, Fate fate) {
        return excuses(hostOf(conversation.sender()), fate.scheduledAt) || excusesTarget(conversation, fate);
    }

    /** The rule of scenarios/FORMAT.md, for one end of a message that was scheduled at {@code t}. */
    public boolean excuses(int router, long t) {
        return any(router, t - EXCUSED_BEFORE_MS, t + EXCUSED_AFTER_MS, _ -> true);
    }

    /** Whether the router was down, paused, cut off or hostile at any time in the span. */
    public boolean isDisturbed(int router, long from, long to) {
        return any(router, from, to, spell -> spell.trouble != Trouble.YOUNG);
    }

    /** When the last such time before {@code t} ended. */
    long undisturbedSince(int router, long t) {
        return spells.get(router).stream()
                .filter(spell -> spell.trouble != Trouble.YOUNG && spell.until <= t)
                .mapToLong(Spell::until)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** Whether such a time began or ended in the span. */
    boolean cameOrWent(int router, long from, long to) {
        return any(
                router, from, to, spell -> spell.trouble != Trouble.YOUNG && (spell.from >= from || spell.until <= to));
    }

    public boolean isUp(int router, long t) {
        return !any(router, t, t, spell -> spell.trouble == Trouble.DOWN || spell.isPause());
    }

    /** How many routers were running, and not frozen, at the start of that second of the traffic. */
    public int upAt(long t) {
        return upBySecond[Math.clamp(t / 1000, 0, upBySecond.length - 1)];
    }

    /** When the router is next killed, at or after {@code t}. */
    public long nextDeath(int router, long t) {
        return kills.next(router, t);
    }

    boolean isHostile(int router, long t) {
        return any(router, t, t, spell -> spell.trouble == Trouble.HOSTILE);
    }

    boolean wasDown(int router, long from, long to) {
        return any(router, from, to, spell -> spell.trouble == Trouble.DOWN) || nextDeath(router, from) <= to;
    }

    boolean wasIsolated(int router, long from, long to) {
        return any(router, from, to, spell -> spell.trouble == Trouble.ISOLATED);
    }

    boolean wasPaused(int router, long from, long to) {
        return any(router, from, to, Spell::isPause);
    }

    boolean wasMachinePaused(int router, long from, long to) {
        return any(router, from, to, spell -> spell.trouble == Trouble.MACHINE_PAUSED);
    }

    /** The deadline, or {@code allowance} after waking if the router was frozen when it fell. */
    long awakeBy(int router, long deadline, long allowance) {
        for (Spell spell : spells.get(router)) {
            if (spell.isPause() && spell.from <= deadline) deadline = Math.max(deadline, spell.until + allowance);
        }
        return deadline;
    }

    private boolean any(int router, long from, long to, Predicate<Spell> which) {
        for (Spell spell : spells.get(router)) if (spell.overlaps(from, to) && which.test(spell)) return true;
        return false;
    }

    private int countUp(int second) {
        int up = 0;
        for (int router = 0; router < routers(); router++) if (isUp(router, second * 1000L)) up++;
        return up;
    }

    /** A router's age counts from its first start, so a restart does not excuse it again as a newcomer. */
    private List<Spell> lives(int router, Table starts) {
        var own = new ArrayList<Spell>(2);
        long born = starts.next(router, Long.MIN_VALUE);
        own.add(new Spell(Trouble.DOWN, Long.MIN_VALUE, born));
        if (born != NEVER) own.add(new Spell(Trouble.YOUNG, born, born + YOUNG_MS));
        for (int row = kills.start(router), last = kills.start(router + 1); row < last; row++) {
            own.add(new Spell(Trouble.DOWN, kills.time(row), starts.next(router, kills.time(row))));
        }
        return own;
    }

    private void addFaults(Events network) {
        Table pauses = network.of(Kind.PAUSED);
        for (int row = 0; row < pauses.size(); row++) {
            boolean machine = pauses.is(row, Kind.PAUSED.column("whole_machine"));
            long until = pauses.get(row, Kind.PAUSED.column("until"));
            add(pauses, row, machine ? Trouble.MACHINE_PAUSED : Trouble.PAUSED, until);
        }
        Table cuts = network.of(Kind.ISOLATED);
        for (int row = 0; row < cuts.size(); row++) {
            add(cuts, row, Trouble.ISOLATED, cuts.get(row, Kind.ISOLATED.column("until")));
        }
        Table betrayals = network.of(Kind.BETRAYED);
        for (int row = 0; row < betrayals.size(); row++) add(betrayals, row, Trouble.HOSTILE, NEVER);
    }

    private void add(Table table, int row, Trouble trouble, long until) {
        spells.get(table.who(row)).add(new Spell(trouble, table.time(row), until));
    }
}
