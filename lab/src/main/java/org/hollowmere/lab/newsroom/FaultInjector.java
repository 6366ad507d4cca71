package org.hollowmere.lab.newsroom;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.hollowmere.lab.machine.SimDisk;
import org.hollowmere.lab.machine.SimMachine;

/** Begins and ends each {@link Fault}. */
final class FaultInjector {
    @FunctionalInterface
    private interface Undo {
        void run() throws IOException;
    }

    private record Active(Fault fault, Undo undo) {}

    private final World world;
    private final Map<Integer, Active> slots = new TreeMap<>();

    FaultInjector(World world) {
        this.world = world;
    }

    void begin(int slot, Fault fault) throws IOException {
        end(slot);
        // With both of a machine's clocks wrong by the same amount, nothing on it could tell.
        if (isOfClock(fault) && slots.values().stream().map(Active::fault).anyMatch(FaultInjector::isOfClock)) return;
        slots.put(slot, new Active(fault, cause(fault)));
        world.calm.onBegun(fault);
    }

    void end(int slot) throws IOException {
        Active active = slots.remove(slot);
        if (active == null) return;
        world.log.note("fault", active.fault.getClass().getSimpleName() + " ends");
        active.undo.run();
        world.calm.onEnded(active.fault);
        // Whoever mends a fault also starts a host that it has brought down.
        for (SimHost host : world.hosts) {
            if (slots.values().stream().noneMatch(other -> keepsDown(other.fault, host))) host.start();
        }
    }

    private Undo cause(Fault fault) throws IOException {
        return switch (fault) {
            case Fault.Kill(int host) -> {
                hit(fault, host).kill();
                yield () -> {};
            }
            case Fault.PowerCut(int host) -> cutPower(hit(fault, host));
            case Fault.Crash(int host, int writes) -> crash(hit(fault, host), writes);
            case Fault.Pause(int host) -> {
                SimMachine machine = hit(fault, host);
                machine.setPaused(true);
                yield () -> machine.setPaused(false);
            }
            case Fault.Partition partition -> partition(hit(fault, partition.host()), partition);
            case Fault.FullDisk(int host, int freeMib) -> fill(hit(fault, hostMachines(), host), (long) freeMib << 20);
            case Fault.OldDisk(int host) -> replaceDisk(fault, host, true);
            case Fault.EmptyDisk(int host) -> replaceDisk(fault, host, false);
            case Fault.WrongWallClock(int machine, Duration ahead) ->
                skew(hit(fault, world.machines, machine), SimMachine::setWallClockError, ahead);
            case Fault.WrongNetworkTime(int machine, Duration ahead) ->
                skew(hit(fault, world.machines, machine), SimMachine::setNetworkTimeError, ahead);
            case Fault.NoNetworkTime(int number) -> {
                SimMachine machine = hit(fault, world.machines, number).getFirst();
                machine.setSureOfNetworkTime(false);
                yield () -> machine.setSureOfNetworkTime(true);
            }
            case Fault.PersonCrash(int person, int writes) -> {
                List<SimMachine> busy = world.people().stream()
                        .filter(each -> each.machine.isRunning() && each != world.administrator)
                        .map(each -> each.machine)
                        .toList();
                SimMachine machine =
                        hit(fault, busy.isEmpty() ? desks() : busy, person).getFirst();
                yield busy.isEmpty() ? crash(machine, writes) : cutPower(machine);
            }
            case Fault.FullDesk(int journalist) -> fill(hit(fault, desks(), journalist), 0);
        };
    }

    private SimMachine hit(Fault fault, int host) {
        return hit(fault, hostMachines(), host).getFirst();
    }

    private List<SimMachine> hit(Fault fault, List<SimMachine> among, int number) {
        List<SimMachine> hit = number == Fault.ALL ? List.copyOf(among) : List.of(World.pick(among, number));
        world.log.note("fault", (number == Fault.ALL ? "all" : hit.getFirst().name()) + ": " + fault);
        return hit;
    }

    private static Undo cutPower(SimMachine machine) throws IOException {
        machine.kill();
        machine.disk().losePower();
        return () -> {};
    }

    private static Undo crash(SimMachine machine, int writes) {
        machine.disk().crashAfter(writes);
        return () -> {
            machine.disk().crashAfter(-1);
            if (!machine.isRunning()) machine.disk().losePower();
        };
    }

    private static Undo fill(List<SimMachine> machines, long free) {
        machines.forEach(machine -> machine.disk().setFreeSpace(free));
        return () -> machines.forEach(machine -> machine.disk().setFreeSpace(SimDisk.PLENTY));
    }

    private static Undo skew(List<SimMachine> machines, BiConsumer<SimMachine, Duration> clock, Duration error) {
        machines.forEach(machine -> clock.accept(machine, error));
        return () -> machines.forEach(machine -> clock.accept(machine, Duration.ZERO));
    }

    private Undo replaceDisk(Fault fault, int number, boolean restoreBackup) throws IOException {
        var _ = hit(fault, number);
        SimHost host = World.pick(world.hosts, number);
        host.loseDisk(restoreBackup);
        host.start();
        return () -> {};
    }

    private Undo partition(SimMachine host, Fault.Partition how) {
        Predicate<SimMachine> beyond = other -> hostMachines().contains(other) ? how.fromHosts() : how.fromPeople();
        Runnable heal = world.network.partition(
                (from, to) -> (from == host && beyond.test(to)) || (!how.oneWay() && to == host && beyond.test(from)));
        return heal::run;
    }

    private boolean keepsDown(Fault fault, SimHost host) {
        return switch (fault) {
            case Fault.Kill(int number) -> World.pick(world.hosts, number) == host;
            case Fault.PowerCut(int number) -> World.pick(world.hosts, number) == host;
            case Fault.Crash crash -> World.pick(world.hosts, crash.host()) == host;
            default -> false;
        };
    }

    private List<SimMachine> hostMachines() {
        return world.hosts.stream().map(host -> host.machine).toList();
    }

    private List<SimMachine> desks() {
        return world.journalists.stream().map(journalist -> journalist.machine).toList();
    }

    private static boolean isOfClock(Fault fault) {
        return fault instanceof Fault.WrongWallClock || fault instanceof Fault.WrongNetworkTime;
    }
}
