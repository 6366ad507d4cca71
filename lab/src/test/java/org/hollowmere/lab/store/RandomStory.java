package org.hollowmere.lab.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.hollowmere.lab.scenario.SeededRandom;

/** Draws steps. Each seed uses only some kinds, so that rare combinations come up often (Groce et al., "Swarm Testing"). */
final class RandomStory {
    /** Divisible by every number of machines or clients. */
    private static final int ANYONE = 60;

    private final RandomGenerator random;

    private RandomStory(long seed) {
        random = new SeededRandom(seed).stream("store story");
    }

    static List<Step> draw(long seed) {
        return new RandomStory(seed).steps();
    }

    /** The usual ending switches off every machine but each seat's last, whatever it says. */
    static List<Step> drawWithTwinsRetired(long seed) {
        return Stream.concat(draw(seed).stream(), Stream.of(new Step.RetireTwins()))
                .toList();
    }

    static List<Step> drawWithBootMemory(long seed) {
        return Stream.concat(Stream.of(new Step.HaveBootMemory()), draw(seed).stream())
                .toList();
    }

    static List<Step> drawWithoutArbiters(long seed) {
        return Stream.concat(Stream.of(new Step.ForbidArbiters()), drawWithCrampedHosts(seed).stream())
                .toList();
    }

    /** Two hosts have no room for what the third takes. In half of the stories they have confirmed records that it lacks. */
    static List<Step> drawWithCrampedHosts(long seed) {
        var steps = new ArrayList<Step>();
        if (seed % 2 == 0) steps.addAll(List.of(new Step.CutHost(2, ~0), new Step.CutClient(0, 0b100)));
        steps.addAll(List.of(new Step.Write(0, 2), new Step.Wait(30_000), new Step.Cramp(0), new Step.Cramp(1)));
        steps.addAll(List.of(new Step.Write(1, 2), new Step.Wait(30_000)));
        for (int machine = 0; machine < 2; machine++) steps.add(new Step.Stop(machine, Step.Disk.POWER_CUT));
        steps.addAll(List.of(new Step.Heal(), new Step.Wait(seed % 3 == 0 ? 1_000 : 60_000)));
        steps.addAll(draw(seed));
        return steps;
    }

    private List<Step> steps() {
        List<Supplier<List<Step>>> faults =
                new ArrayList<>(List.of(() -> restart(Step.Disk.OLD), this::cutHost, this::cutClient));
        Stream.<Supplier<List<Step>>>of(
                        () -> restart(Step.Disk.INTACT),
                        () -> restart(Step.Disk.POWER_CUT),
                        () -> restart(Step.Disk.EMPTY),
                        () -> restart(Step.Disk.FLIPPED_BIT),
                        () -> List.of(new Step.Stop(anyone(), Step.Disk.POWER_CUT)),
                        () -> List.of(new Step.Crash(anyone(), logUniform(1, 8))),
                        () -> List.of(new Step.Pause(anyone(), !oneIn(3))),
                        () -> List.of(new Step.FillDisk(anyone(), !oneIn(3))),
                        () -> List.of(new Step.Replace(anyone(), !oneIn(3), oneIn(3))),
                        () -> List.of(new Step.Twin(anyone(), oneIn(2))),
                        () -> List.of(
                                new Step.WrongClock(anyone(), !oneIn(4), (oneIn(2) ? -1 : 1) * logUniform(1, 9000))),
                        this::hiddenWrite,
                        this::hiddenReplacement)
                .filter(_ -> oneIn(3))
                .forEach(faults::add);
        var steps = new ArrayList<Step>();
        for (int left = random.nextInt(15, 45); left > 0; left--) {
            int percent = random.nextInt(100);
            if (percent < 45) steps.add(use());
            else if (percent < 78)
                steps.addAll(faults.get(random.nextInt(faults.size())).get());
            else if (percent < 83) steps.add(new Step.Snapshot(anyone()));
            else if (percent < 88) steps.add(new Step.Start(anyone()));
            else steps.addAll(List.of(new Step.Heal(), new Step.Wait(logUniform(2_000, 70_000))));
            steps.add(pause());
        }
        return steps;
    }

    private Step use() {
        return switch (random.nextInt(12)) {
            case 0, 1, 2, 3, 4 -> new Step.Write(anyone(), logUniform(1, 4));
            case 5 -> new Step.Delete(anyone(), anyone());
            case 6 -> oneIn(2) ? new Step.RaiseFloor(anyone()) : new Step.WriteChunks(anyone(), anyone());
            default -> new Step.Read(anyone(), oneIn(3));
        };
    }

    /** A write that one host misses, after which another goes back to an old disk. */
    private List<Step> hiddenWrite() {
        int missing = random.nextInt(3);
        int signer = (missing + random.nextInt(1, 3)) % 3;
        int client = anyone();
        var steps = new ArrayList<Step>(List.of(
                new Step.CutHost(missing, ~0),
                new Step.CutClient(client, oneIn(2) ? 1 << missing : ~(1 << signer)),
                new Step.Write(client, 1),
                pause()));
        steps.addAll(List.of(
                new Step.Stop(signer, oneIn(3) ? Step.Disk.EMPTY : Step.Disk.OLD),
                new Step.CutHost(missing, oneIn(2) ? 0 : ~(1 << signer)),
                new Step.Start(signer),
                pause()));
        if (oneIn(2))
            steps.addAll(
                    List.of(new Step.CutHost(missing, ~0), new Step.CutClient(client, 1 << signer | 1 << missing)));
        return steps;
    }

    /** A replacement that the former holder does not hear of, while the others restart and clients write to whom they can. */
    private List<Step> hiddenReplacement() {
        int seat = random.nextInt(3);
        var steps = new ArrayList<Step>(List.of(
                new Step.CutHost(seat, ~0),
                oneIn(3) ? new Step.Twin(seat, oneIn(2)) : new Step.Replace(seat, false, false)));
        for (int left = random.nextInt(3, 8); left > 0; left--) {
            steps.addAll(
                    switch (random.nextInt(4)) {
                        case 0 -> restart(oneIn(2) ? Step.Disk.OLD : Step.Disk.INTACT);
                        case 1 -> List.of(cutClient().getFirst(), new Step.Write(anyone(), 1));
                        default -> cutHost();
                    });
            steps.add(pause());
        }
        return steps;
    }

    private List<Step> restart(Step.Disk disk) {
        int machine = anyone();
        return List.of(new Step.Stop(machine, disk), new Step.Start(machine));
    }

    private List<Step> cutHost() {
        return List.of(new Step.CutHost(anyone(), random.nextInt(32)));
    }

    private List<Step> cutClient() {
        return List.of(new Step.CutClient(anyone(), random.nextInt(32) & (oneIn(2) ? ~0 : random.nextInt(32))));
    }

    private Step pause() {
        return new Step.Wait(logUniform(50, 20_000));
    }

    private int anyone() {
        return random.nextInt(ANYONE);
    }

    private boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }

    private int logUniform(int least, int most) {
        return (int) (least * StrictMath.pow((most + 1.0) / least, random.nextDouble()));
    }
}
