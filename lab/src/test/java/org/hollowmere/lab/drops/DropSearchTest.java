package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.hollowmere.lab.faults.LyingHost;
import org.hollowmere.lab.machine.SimDisk;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Drawn stories of senders and an owner, while hosts are killed, paused, cut off, wiped and replaced, judged by what each was told. */
@org.junit.jupiter.api.Tag("slow")
class DropSearchTest {
    /** Takes a first seed and a count. */
    static void main(String[] arguments) throws Exception {
        long first = Long.parseLong(arguments[0]);
        for (long seed = first; seed < first + Long.parseLong(arguments[1]); seed++)
            World.run(seed, world -> new DrawnStory(world).tell(150));
    }

    @Test
    void whatIsStoredIsReadOnceAndInOrderAndWhatIsAcknowledgedNeverAgain() throws Exception {
        var outcomes = new HashSet<String>();
        for (int i = 1; i <= 6; i++) World.run(Seeds.of(i), world -> outcomes.addAll(new DrawnStory(world).tell(150)));
        assertThat(outcomes).contains("stored", "unknown mailbox_unavailable");
    }

    @ParameterizedTest
    @EnumSource
    void theSameHoldsWhileOneHostLies(LyingHost.Lie lie) throws Exception {
        World.run(Seeds.of(lie.ordinal()), world -> {
            world.restartAsLiar(lie);
            assertThat(new DrawnStory(world).tell(50)).containsOnly("stored");
        });
    }

    private static final class DrawnStory {
        private final World world;
        private final RandomGenerator random;
        private final List<Owner> runs = new ArrayList<>();
        private final List<Sender> senders = new ArrayList<>();
        private final List<Runnable> cures = new ArrayList<>();

        DrawnStory(World world) {
            this.world = world;
            random = world.random;
        }

        List<String> tell(int steps) throws Exception {
            runs.add(new Owner(world, world.token(1 << 30)));
            for (int i = 0; i < 3; i++) senders.add(new Sender(world));
            DropAddress drop = runs.getFirst().address();
            for (int step = 0;
                    step < steps;
                    step++, world.sleep(random.nextInt(12) == 0 ? random.nextInt(70) : random.nextDouble())) {
                int sender = random.nextInt(senders.size());
                senders.get(sender)
                        .send(
                                sender + "-" + step / 30,
                                drop,
                                random.nextInt(10) == 0 ? 40_000 : 0,
                                random.nextBoolean() ? "" : "key " + step);
                Owner owner = runs.getLast();
                if (!owner.read.isEmpty() && random.nextInt(4) == 0)
                    owner.beginAck(owner.read.get(random.nextInt(owner.read.size())));
                if (random.nextInt(5) == 0) fault();
            }
            heal();
            for (Sender sender : senders) sender.awaitOutcomes();
            world.awaitAllServing();
            world.sleep(450);
            List<Sender.Sent> sent =
                    senders.stream().flatMap(it -> it.sent.stream()).toList();
            judge(sent);
            runs.add(runs.getLast().onAnotherMachine());
            runs.getLast().readAll();
            judge(sent);
            return sent.stream().map(it -> it.outcome).toList();
        }

        private void fault() throws IOException {
            int seat = random.nextInt(world.hosts.size());
            World.Host host = world.hosts.get(seat);
            // A liar is the one fault that a group tolerates.
            switch (world.hosts.getFirst().lies.isEmpty() ? random.nextInt(11) : random.nextInt(5, 11)) {
                case 0 -> {
                    host.machine.kill();
                    host.machine.disk().losePower();
                }
                case 1 -> host.machine.setPaused(true);
                case 2, 3 -> {
                    int mask = random.nextInt();
                    cures.add(world.cut(
                            host.machine, other -> (mask >> other.name().hashCode() & 1) == 0));
                }
                case 4 -> {
                    // Two disks at once would be a double fault.
                    if (!world.hosts.stream().allMatch(World.Host::serves)) return;
                    host.machine.kill();
                    if (seat > 0 && random.nextBoolean()) world.replace(seat);
                    else host.machine.disk().restore(SimDisk.Image.EMPTY);
                }
                case 5, 6 -> runs.add(runs.getLast().onAnotherMachine());
                case 7 -> runs.getLast().machine.setPaused(true);
                default -> heal();
            }
        }

        private void heal() {
            cures.forEach(Runnable::run);
            runs.getLast().machine.setPaused(false);
            for (World.Host host : world.hosts) {
                host.machine.setPaused(false);
                host.start();
            }
        }

        private void judge(List<Sender.Sent> sent) {
            var everShown = new HashSet<String>();
            var answered = new HashMap<String, Long>();
            var asked = new HashMap<String, Long>();
            for (Owner run : runs) {
                var last = new HashMap<String, Long>();
                for (Owner.Read read : run.read) {
                    String stream = streamOf(read.text());
                    long seq = read.message().seq();
                    assertThat(read.text()).endsWith("/" + seq);
                    assertThat(read.posting().followsGap())
                            .as("a gap before " + read.text())
                            .isFalse();
                    Long before = last.put(stream, seq);
                    long least = before != null ? before : answered.getOrDefault(stream, -1L);
                    // An ack that an earlier run never answered may take effect at any moment.
                    assertThat(seq - 1)
                            .as("what is before " + read.text())
                            .isBetween(least, Math.max(least, asked.getOrDefault(stream, -1L)));
                    everShown.add(read.text());
                }
                run.acknowledged.forEach(
                        it -> answered.merge(streamOf(it.text()), it.message().seq(), Math::max));
                answered.forEach((stream, seq) -> asked.merge(stream, seq, Math::max));
                run.toAcknowledge.forEach(
                        it -> asked.merge(streamOf(it.text()), it.message().seq(), Math::max));
            }
            for (Sender.Sent it : sent) {
                if (it.acceptedAt >= 0)
                    assertThat(it.endedAt - it.acceptedAt)
                            .as("the wait for " + it.text)
                            .isLessThan(60_000);
                boolean wasAcknowledged = Long.parseLong(it.text.substring(it.text.indexOf('/') + 1))
                        <= asked.getOrDefault(streamOf(it.text), -1L);
                if (it.outcome.equals("stored"))
                    assertThat(wasAcknowledged || runs.getLast().texts().contains(it.text))
                            .as(it.text + " is still there")
                            .isTrue();
                else if (!it.outcome.startsWith("unknown"))
                    assertThat(everShown).doesNotContain(it.text);
            }
        }

        private static String streamOf(String text) {
            return text.substring(0, text.indexOf('/'));
        }
    }
}
