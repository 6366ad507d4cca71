package org.hollowmere.lab.drops;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.lab.drops.DenyingHost.Denial;
import org.hollowmere.lab.faults.LyingHost;
import org.hollowmere.lab.machine.SimMachine;

/**
 * The lying host and the wrong clocks of a {@link DrawnMailStory}. It has draws of its own, so a story without it stays the same.
 * The liar is the first host. The others are then mostly kept apart, since two honest hosts that talk undo any lie.
 */
final class Mischief {
    private static final List<Duration> WRONG_BY =
            List.of(Duration.ofMinutes(2), Duration.ofHours(5), Duration.ofDays(3), Duration.ofDays(45));

    private final World world;
    private final MailModel model;
    private final RandomGenerator random;
    private final boolean hasLiar;
    private final boolean hasWrongClocks;

    /** The third host then has no room from the first lie to the last. */
    private final boolean hasFullHost;

    private final long fullness;

    /** The liar then always signs and denies, and the others are together only now and then, to share the letters. */
    private final boolean isSteady;

    /** Nothing then keeps the others apart, or from any client. */
    private final boolean isLiarAlone;

    private final List<Runnable> cuts = new ArrayList<>();
    private boolean hasLied;

    private Mischief(World world, MailModel model, boolean mayLie, boolean mayErr, boolean isLiarAlone) {
        this.world = world;
        this.model = model;
        random = world.stream("mischief");
        this.isLiarAlone = isLiarAlone;
        hasLiar = (oneIn(3) && mayLie) || isLiarAlone;
        hasWrongClocks = oneIn(2) && mayErr;
        hasFullHost = oneIn(4) && hasLiar && !isLiarAlone;
        fullness = oneIn(2) ? 0 : World.FULL;
        isSteady = oneIn(3) && hasLiar && !hasFullHost;
    }

    static Mischief none(World world, MailModel model) {
        return new Mischief(world, model, false, false, false);
    }

    static Mischief ofClocks(World world, MailModel model) {
        return new Mischief(world, model, false, true, false);
    }

    static Mischief any(World world, MailModel model) {
        return new Mischief(world, model, true, true, false);
    }

    static Mischief ofALiarAlone(World world, MailModel model) {
        model.onHonestHostsHeard();
        return new Mischief(world, model, true, false, true);
    }

    boolean allowsFaults() {
        return !isSteady && !isLiarAlone;
    }

    boolean hasLiar() {
        return hasLiar;
    }

    boolean isSteady() {
        return isSteady;
    }

    /** @param clients the machines of the routers and the sender */
    void step(List<SimMachine> clients) {
        if (hasWrongClocks && oneIn(8)) setAClock(clients);
        if (!hasLiar) return;
        if (isSteady && !hasLied) lie(new Denial(4, 0, true), List.of());
        else if (!isSteady && oneIn(15)) lie();
        if (isLiarAlone) return;
        if (oneIn(isSteady && cuts.isEmpty() ? 4 : 12)) split(clients);
        else if (oneIn(isSteady ? 60 : 30)) rejoin();
        keepFull(fullness);
    }

    /** Every host is heard again, and the liar denies all that it has. */
    void denyAll() {
        rejoin();
        lie(new Denial(4, 0, oneIn(2)), List.of());
        keepFull(World.FULL);
    }

    /** Every machine's own clock stays as wrong as it is. */
    void end() throws IOException {
        rejoin();
        world.hosts.forEach(host -> host.machine.setNetworkTimeError(Duration.ZERO));
        world.hosts.getFirst().denial = Denial.NONE;
        world.hosts.getFirst().lies = List.of();
        // Hosts have gone past what the liar's log hid, and would otherwise find it only in six hours.
        if (hasLied) world.hosts.forEach(World.Host::compareAgain);
    }

    private void lie() {
        if (oneIn(4)) lie(Denial.NONE, oneIn(3) ? List.of() : List.of(pick(List.of(LyingHost.Lie.values()))));
        else lie(new Denial(pick(List.of(1, 2, 4, 4)), random.nextInt(), !oneIn(4)), List.of());
    }

    private void lie(Denial denial, List<LyingHost.Lie> lies) {
        model.excuse(MailModel.Excuse.LIAR);
        model.log("the first host lies: " + denial + " " + lies);
        hasLied = true;
        world.hosts.getFirst().denial = denial;
        world.hosts.getFirst().lies = lies;
    }

    private void keepFull(long free) {
        if (!hasFullHost || !hasLied) return;
        model.excuse(MailModel.Excuse.FULL_DISK);
        world.hosts.getLast().machine.disk().setFreeSpace(free);
    }

    /** Each client then hears the liar and one other host. */
    private void split(List<SimMachine> clients) {
        rejoin();
        cuts.add(world.cut(world.hosts.get(1).machine, it -> it == world.hosts.get(2).machine));
        for (SimMachine client : clients) {
            int unheard = random.nextInt(1, 3);
            model.log(client.name() + " cannot hear host " + unheard);
            cuts.add(world.cut(client, it -> it == world.hosts.get(unheard).machine));
        }
    }

    private void rejoin() {
        if (!cuts.isEmpty()) model.log("the split ends");
        cuts.forEach(Runnable::run);
        cuts.clear();
    }

    /** A router's time is within what the network promises. One host's may be anything, as any one host may be faulty. */
    private void setAClock(List<SimMachine> clients) {
        SimMachine machine = oneIn(2) ? pick(clients) : pick(world.hosts).machine;
        Duration far = pick(WRONG_BY).multipliedBy(oneIn(2) ? 1 : -1);
        if (oneIn(3)) {
            model.log(machine.name() + "'s own clock is wrong by " + far);
            machine.setWallClockError(far);
            return;
        }
        boolean isFaulty = !hasLiar && machine == world.hosts.getFirst().machine && oneIn(2);
        Duration error = isFaulty ? far : Duration.ofMillis(pick(List.of(-1, 1)) * NetworkTime.MAX_ERROR_MILLIS);
        model.log(machine.name() + "'s network time is wrong by " + error);
        machine.setNetworkTimeError(error);
    }

    private boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }

    private <T> T pick(List<T> all) {
        return all.get(random.nextInt(all.size()));
    }
}
