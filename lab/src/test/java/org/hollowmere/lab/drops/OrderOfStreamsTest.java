package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.hollowmere.lab.machine.SimDisk;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A sender begins each of its streams to a drop once the last has all its receipts. A reader who stays is shown them in that order. */
@Tag("slow")
class OrderOfStreamsTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, 20).map(Seeds::of);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void throughOutages(long seed) throws Exception {
        World.run(seed, world -> {
            var owner = new Owner(world, world.token(1 << 30));
            DropAddress drop = owner.address();
            var sender = new Sender(world);
            List<Runnable> cures = new ArrayList<>();
            int longest = world.random.nextBoolean() ? 200_000 : 0;

            for (int stream = 0; stream < 40; stream++) {
                if (world.random.nextInt(3) == 0) changeFaults(world, owner, sender, cures);
                for (int count = world.random.nextInt(1, 6); count > 0; count--)
                    sender.sendAndWait("s" + stream, drop, world.random.nextInt(longest + 1), "");
                world.sleep(1);
            }
            cures.forEach(Runnable::run);

            List<String> stored = sender.sent.stream()
                    .filter(it -> it.outcome.equals("stored"))
                    .map(it -> it.text)
                    .toList();
            assertThat(stored).hasSizeGreaterThan(60);
            assertThat(owner.readAll().stream().filter(stored::contains).toList())
                    .isEqualTo(stored);
        });
    }

    /** Two hosts then push the later letter, and only one the earlier. */
    @Test
    void alsoWithinASecondWhileOneHostLacksEveryOtherLetter() throws Exception {
        World.run(Seeds.of(1), world -> {
            var owner = new Owner(world, world.token(1 << 30));
            DropAddress drop = owner.address();
            var sender = new Sender(world);
            SimMachine lacking = world.hosts.getFirst().machine;
            world.cut(lacking, it -> it != owner.machine && it != sender.machine);
            world.cut(world.hosts.getLast().machine, it -> it == owner.machine);
            sender.sendAndWait("first", drop);

            for (int pair = 0; pair < 20; pair++) {
                world.sleep(80 - world.now() % 1000 / 1000.0);
                lacking.disk().setFreeSpace(World.FULL);
                sender.sendAndWait("earlier" + pair, drop);
                lacking.disk().setFreeSpace(SimDisk.PLENTY);
                sender.sendAndWait("later" + pair, drop);
            }

            assertThat(sender.sent).allMatch(it -> it.outcome.equals("stored"));
            assertThat(owner.readAll())
                    .isEqualTo(sender.sent.stream().map(it -> it.text).toList());
        });
    }

    /** The sender can always reach two hosts. */
    private static void changeFaults(World world, Owner owner, Sender sender, List<Runnable> cures) throws Exception {
        cures.forEach(Runnable::run);
        cures.clear();
        world.awaitAllServing();
        world.sleep(10 * world.random.nextDouble());
        World.Host host = world.hosts.get(world.random.nextInt(world.hosts.size()));
        SimMachine other = world.hosts.get(world.random.nextInt(world.hosts.size())).machine;
        if (world.random.nextBoolean()) cures.add(world.cut(owner.machine, _ -> true));
        else if (world.random.nextBoolean()) cures.add(world.cut(owner.machine, it -> it == other));
        switch (world.random.nextInt(4)) {
            case 0 -> cures.add(world.cut(host.machine, it -> it != owner.machine));
            case 1 -> cures.add(world.cut(host.machine, it -> it == sender.machine));
            case 2 -> {
                host.machine.kill();
                cures.add(host::start);
            }
            default -> {}
        }
    }
}
