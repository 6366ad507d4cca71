package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.lab.machine.SimDisk;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.file.Scratch;
import org.hollowmere.mail.hosts.HostedMail;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.node.Deadline;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.testing.Seeds;
import org.hollowmere.upgrade.mail.MailConverter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Hosts whose disks are filled by mail alone. */
@Tag("slow")
@SuppressWarnings("NullAway.Init") // Each story begins by setting them.
class FullHostsTest {
    private static final Address SENDER = new Address(new byte[Address.SIZE]);
    private static final long MIB = 1 << 20;

    private World world;
    private Seed keys;
    private Token token;
    private MailStore store;
    private int streams;

    @Test
    void shortKeyedMailLeavesRoomForItsReading() throws Exception {
        tell(List.of(30L, 30L, 30L), () -> {
            int stored = fill(100, 20);

            assertThat(stored).isGreaterThan(3000);
            assertThat(readAndAcknowledge()).isEqualTo(stored);
        });
    }

    @Test
    void longBatchesOfTinyKeyedMailTakeNoMoreRoomOnceTheyAreRead() throws Exception {
        tell(List.of(100L, 100L, 100L), () -> {
            for (int stream = 0; stream < 10; stream++) storeTinyMessages(4000);
            world.sleep(10);
            long unread = world.hosts.getFirst().status().bytes();

            assertThat(readAndAcknowledge()).isEqualTo(40_000);

            world.sleep(10);
            assertThat(world.hosts.getFirst().status().bytes()).isLessThan(unread + MIB / 4);
        });
    }

    /** That release kept no more than 12 MiB free, however many letters it had. */
    @Test
    @ExpectedToFail(value = "journal/bugs/old-short-mail-cannot-all-be-read.md", withExceptions = StorageFailure.class)
    void soDoesTheShortMailWithWhichB664abbbHasFilledADisk() throws Exception {
        var failure = new ArrayList<StorageFailure>();
        tell(List.of(1000L, 1000L, 1000L), () -> {
            for (int batch = 0; batch < 40; batch++) store(100, 20);
            world.hosts.forEach(it -> it.machine.disk().setFreeSpace(World.FULL));
            world.sleep(10);
            try {
                readAndAcknowledge();
            } catch (StorageFailure e) {
                failure.add(e);
            }
        });
        if (!failure.isEmpty()) throw failure.getFirst();
    }

    @Test
    void norDoesMailThatOneHasRefusedWhileTheOtherWasDown() throws Exception {
        tell(List.of(26L, 30L, 80L), () -> {
            world.hosts.getFirst().machine.kill();
            int stored = fill(1, 500_000);
            for (int more = 0; more < 30; more++) assertThat(store(1, 500_000)).isZero();
            restartAllAndAwaitTwo();
            world.await(
                    "two hosts that have caught up",
                    () -> world.hosts.stream().filter(World.Host::serves).count() > 1);

            assertThat(readAndAcknowledge()).isGreaterThanOrEqualTo(stored);
        });
    }

    /** Hosts of b664abbb took such mail too. */
    @Test
    void hostsOpenAgainThoughOneHasMoreMailThanTheOthersHaveRoomFor() throws Exception {
        tell(List.of(26L, 30L, 80L), () -> {
            overfillTheLargest();

            restartAllAndAwaitTwo();
            assertThat(world.hosts).filteredOn(World.Host::serves).hasSize(1);
            assertThat(world.hosts.getLast().status().warnings()).doesNotContain(HostStatus.Warning.ALONE);
            assertThat(world.hosts).anyMatch(it -> it.status().warnings().contains(HostStatus.Warning.ARBITER));

            assertThat(readAndAcknowledge()).isEqualTo(61);
            world.awaitAllServing();
        });
    }

    /** The largest host has then caught up before the others' runs began. */
    @Test
    void alsoIfOnlyTheSmallerOnesRestart() throws Exception {
        tell(List.of(26L, 26L, 80L), () -> {
            overfillTheLargest();

            world.hosts.forEach(World.Host::start);
            awaitTwo();

            assertThat(readAndAcknowledge()).isEqualTo(61);
            world.awaitAllServing();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void andIfOneOfThemThenLosesItsDiskOrIsReplaced(boolean isReplaced) throws Exception {
        tell(List.of(26L, 26L, 80L), () -> {
            overfillTheLargest();
            restartAllAndAwaitTwo();

            world.hosts.getFirst().machine.kill();
            if (isReplaced) world.replace(0);
            else world.hosts.getFirst().machine.disk().restore(SimDisk.Image.EMPTY);
            world.hosts.getFirst().machine.disk().setCapacity(26 * MIB);
            world.hosts.getFirst().start();
            world.sleep(30);
            awaitTwo();

            assertThat(readAndAcknowledge()).isEqualTo(61);
            world.awaitAllServing();
        });
    }

    /** Such an ack only passes the keyed messages before it, which are erased once all three hosts have listed their skips. */
    @ParameterizedTest
    @ValueSource(longs = {26, 80})
    void oneAckOfAKeyedBacklogMakesRoomForHostsThatLackIt(long secondDisk) throws Exception {
        tell(List.of(26L, secondDisk, 80L), () -> {
            store(1, 500_000);
            world.hosts.getFirst().machine.kill();
            String label = StreamLabels.of(++streams);
            for (int seq = 0; seq < 60; seq++) {
                var deadline = new Deadline(Long.MAX_VALUE / 2, world.now() + 45_000, world::now);
                var message = new StoredMessage(label, seq, SENDER, new byte[500_000]);
                store.store(
                        List.of(new MailStore.Arrival(message, Bytes.ascii("k" + seq), deadline)),
                        world.now(),
                        _ -> {});
                if (seq == 10 && secondDisk < 80) world.hosts.get(1).machine.kill();
            }
            restartAllAndAwaitTwo();
            world.sleep(120);
            assertThat(world.hosts.getFirst().serves()).isFalse();
            store.close();
            open();
            MailStore.Pass pass = store.newPass(1);
            int shown = 0;
            for (List<MailStore.Shown> page = pass.read(world.now()); !page.isEmpty(); page = pass.read(world.now())) {
                page.forEach(pass::onShown);
                shown += page.size();
            }
            assertThat(shown).isEqualTo(61);

            store.acknowledge(List.of(new MailStore.Ack(pass, label, 59)), world.now());
            store.sweep(true);

            world.awaitAllServing();
            assertThat(store(1, 500_000)).isOne();
        });
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/no-host-has-room-for-all.md", withExceptions = AssertionError.class)
    void orIfEachHasBeenFilledWhileItWasAlone() throws Exception {
        tell(List.of(26L, 26L, 26L), () -> {
            store(1, 500_000);
            for (World.Host alone : world.hosts) {
                world.hosts.forEach(it -> it.machine.kill());
                alone.start();
                for (int more = 0; more < 30; more++) store(1, 500_000);
            }

            restartAllAndAwaitTwo();
        });
    }

    @Test
    void theFreePagesOfMailThatWasReadTakeNewMail() throws Exception {
        tell(List.of(40L, 40L, 40L), () -> {
            int stored = fill(1, 500_000);
            world.hosts.forEach(it -> it.machine.disk().setCapacity(30 * MIB));
            assertThat(readAndAcknowledge()).isEqualTo(stored);
            world.sleep(10);

            assertThat(store(1, 500_000)).isOne();
        });
    }

    @Test
    void aFullHostSaysThatItIsInTrouble() throws Exception {
        tell(List.of(30L, 30L, 30L), () -> {
            assertThat(world.hosts).noneMatch(it -> it.status().isInTrouble());
            fill(1, 500_000);
            world.sleep(10);
            assertThat(world.hosts).map(World.Host::status).allMatch(HostStatus::isInTrouble);

            readAndAcknowledge();
            world.sleep(10);

            assertThat(world.hosts).noneMatch(it -> it.status().isInTrouble());
        });
    }

    @Test
    void mailThatTwoHaveRefusedDoesNotKeepThemFromOpeningAgain() throws Exception {
        tell(List.of(26L, 30L, 80L), () -> {
            int stored = fill(1, 500_000);
            for (int more = 0; more < 20; more++) {
                assertThat(store(1, 500_000)).isZero();
                world.sleep(1);
            }

            world.hosts.forEach(it -> it.machine.kill());
            world.hosts.forEach(World.Host::start);
            world.await(
                    "two hosts",
                    () -> world.hosts.stream().filter(World.Host::serves).count() > 1);

            assertThat(readAndAcknowledge()).isGreaterThanOrEqualTo(stored);
        });
    }

    @Test
    void aNewHostChargesADropsLettersToItsToken() throws Exception {
        tell(List.of(1000L, 1000L, 1000L), () -> {
            DropAddress drop = new Owner(world, token).goAway();
            var sender = new Sender(world);
            for (int i = 0; i < 40; i++) sender.sendAndWait("s", drop);
            world.sleep(30);

            world.replace(0);
            world.awaitAllServing();
            world.sleep(30);

            assertThat(world.hosts.get(0).status().accounts())
                    .isEqualTo(world.hosts.get(1).status().accounts());
        });
    }

    private void restartAllAndAwaitTwo() throws Exception {
        world.hosts.forEach(it -> it.machine.kill());
        world.hosts.forEach(World.Host::start);
        awaitTwo();
    }

    private void awaitTwo() throws Exception {
        world.await(
                "two hosts",
                () -> world.hosts.stream().filter(World.Host::servesClients).count() > 1);
    }

    private void overfillTheLargest() {
        store(1, 500_000);
        world.hosts.subList(0, 2).forEach(it -> it.machine.kill());
        for (int more = 0; more < 60; more++) store(1, 500_000);
    }

    private int fill(int batch, int bytes) {
        int stored = 0;
        for (int more = batch; more == batch; stored += more) more = store(batch, bytes);
        return stored;
    }

    /** Each has a key, and a stream of its own. Returns how many were stored. */
    private int store(int count, int bytes) {
        var deadline = new Deadline(Long.MAX_VALUE / 2, world.now() + 45_000, world::now);
        List<MailStore.Arrival> batch = IntStream.range(0, count)
                .mapToObj(_ -> new MailStore.Arrival(
                        new StoredMessage(StreamLabels.of(++streams), 0, SENDER, new byte[bytes]),
                        Bytes.of(streams),
                        deadline))
                .toList();
        return Collections.frequency(store.store(batch, world.now(), _ -> {}), MailStore.Verdict.SAFE);
    }

    private void storeTinyMessages(int count) {
        var deadline = new Deadline(Long.MAX_VALUE / 2, world.now() + 45_000, world::now);
        String label = StreamLabels.of(++streams);
        List<MailStore.Arrival> batch = IntStream.range(0, count)
                .mapToObj(seq -> new MailStore.Arrival(
                        new StoredMessage(label, seq, SENDER, new byte[1]), Bytes.ascii(label + seq), deadline))
                .toList();
        assertThat(store.store(batch, world.now(), _ -> {})).containsOnly(MailStore.Verdict.SAFE);
    }

    private int readAndAcknowledge() throws Exception {
        store.close();
        open();
        MailStore.Pass pass = store.newPass(1);
        int count = 0;
        for (List<MailStore.Shown> page = pass.read(world.now()); !page.isEmpty(); page = pass.read(world.now())) {
            page.forEach(pass::onShown);
            var last = new LinkedHashMap<String, Long>();
            page.forEach(it -> last.put(it.message().stream(), it.message().seq()));
            store.acknowledge(
                    last.entrySet().stream()
                            .map(it -> new MailStore.Ack(pass, it.getKey(), it.getValue()))
                            .toList(),
                    world.now());
            store.sweep(true);
            count += page.size();
        }
        return count;
    }

    private void open() {
        var hosts = new HostedMail(
                world.join(world.newMachine().launch()), () -> {}, keys, token, new MailConverter(), _ -> {});
        store = new MailStore(hosts, Scratch::new);
    }

    private void tell(List<Long> disksInMib, World.Work story) throws Exception {
        World.run(Seeds.of(1), made -> {
            world = made;
            keys = Seed.generate(world.random);
            token = world.token(1 << 30);
            for (int seat = 0; seat < 3; seat++)
                world.hosts.get(seat).machine.disk().setCapacity(disksInMib.get(seat) * MIB);
            open();
            store.warmUp();
            story.run();
        });
    }
}
