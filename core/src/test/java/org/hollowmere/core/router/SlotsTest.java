package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.netdb.record.FreshnessSignature;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.wire.Bytes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several routers serve one address. */
final class SlotsTest {
    private static final long CONFIRMED_WITHIN_MILLIS = 5_000;

    private VirtualNetwork network;
    private Seed keys;
    private App sender;
    private final Map<Integer, Machine> machines = new TreeMap<>();
    private final Map<Integer, App> slots = new TreeMap<>();
    private final List<App> everServed = new ArrayList<>();
    private int sent;

    enum Fault {
        CUT_OFF,
        RESTART_WITHOUT_THE_ADDRESS,
        CLOSE
    }

    @BeforeEach
    void start() {
        start(12);
    }

    @AfterEach
    void nothingArrivedTwice() {
        assertThat(everServed.stream().flatMap(app -> app.received.stream()).map(data -> Bytes.i64(data, 0)))
                .doesNotHaveDuplicates();
    }

    @Test
    void aBurstFromOneNewSenderSpreadsEvenlyOverSlotsThatAreNotContiguous() throws Refused {
        serve(1, 4, 7);
        confirm(30);
        assertThat(slots.values())
                .allSatisfy(app -> assertThat(app.received.size()).isBetween(7, 13));
    }

    @ParameterizedTest
    @EnumSource
    void everyStreamThatIsOpenedAfterASlotDiesIsConfirmedInTime(Fault fault) throws Refused {
        serve(0, 1);
        List<Stream> before = confirm(6);
        App newcomer = network.relays.get(9).hostUnpublished();
        switch (fault) {
            case CUT_OFF -> cutOff(0);
            case RESTART_WITHOUT_THE_ADDRESS -> machine(0).restart();
            case CLOSE -> app(0).destination().close();
        }
        List<Stream> doomed =
                before.stream().filter(stream -> stream.slot().number() == 0).toList();
        for (Stream stream : doomed) stream.send(next());

        for (long end = network.now() + 61_000; network.now() < end; network.run(700)) {
            confirm(3);
            App other = sender;
            sender = newcomer;
            newcomer = other;
        }
        assertThat(doomed).isNotEmpty().hasSize(sender.failures.size() + newcomer.failures.size());
    }

    @Test
    void newStreamsGoRoundASlotThatRefusesThemAndComeBackAfterwards() throws Refused {
        serve(0, 1);
        app(0).destination().setRefusesNewStreams(true);
        for (int round = 0; round < 10; round++) confirm(3);
        assertThat(app(0).received).isEmpty();
        assertThat(sender.failures).isEmpty();

        app(0).destination().setRefusesNewStreams(false);
        network.run(6_000);
        for (int round = 0; round < 4; round++) confirm(3);
        assertThat(app(0).received).isNotEmpty();
    }

    /** Their messages filled the sender's memory for 52 s, and then its application's socket. */
    @Test
    void streamsThatAreStuckOnADeadSlotKeepNoMemoryFromTheOthers() throws Refused {
        serve(0, 1);
        var streams = new ArrayList<Stream>();
        while (streams.size() < 240) streams.addAll(confirm(20));
        // Only a slot that is known to be fast is sent enough to fill the memory.
        for (int round = 0; round < 2; round++) {
            for (Stream stream : streams)
                sender.sendWhenThereIsRoom(stream, next(60_000).data());
            network.runUntil(() -> sender.deliveredAt.size() == sent);
        }
        cutOff(0);
        for (int round = 0; round < 2; round++) {
            for (Stream stream : streams) {
                if (stream.slot().number() == 0 && stream.hasRoomFor(60_000))
                    stream.send(new Message(new byte[60_000]));
            }
        }
        long start = network.now();
        Stream opened = sender.connect(app(1));
        assertThat(opened.hasRoom()).isFalse();
        network.runUntil(opened::hasRoom);
        opened.send(next());
        network.runUntil(() -> sender.deliveredAt.size() == sent);
        assertThat(network.now() - start).isLessThan(CONFIRMED_WITHIN_MILLIS);
        assertThat(sender.failureReasons).containsOnly(Reason.TIMEOUT);
    }

    @Test
    void norDoThoseThatItOwesOnlyReceipts() throws Refused {
        serve(0, 1);
        List<Stream> streams = confirm(16);
        fillMemoryAtSlowApplication(streams);
        cutOff(0);
        network.run(6_000);

        long start = network.now();
        sender.sendWhenThereIsRoom(sender.connect(app(1)), next().data());
        network.runUntil(() -> sender.deliveredAt.size() > streams.size());
        assertThat(network.now() - start).isLessThan(CONFIRMED_WITHIN_MILLIS);
    }

    @Test
    void butThoseOutliveAShortOutageOfTheirSlot() throws Refused {
        serve(0, 1);
        fillMemoryAtSlowApplication(confirm(16));
        cutOff(0);
        network.run(4_000);
        network.cutOff.clear();
        network.run(10_000);

        assertThat(sender.failures).isEmpty();
    }

    /** The uploads themselves fill the sender's memory, but those to the other slot go on. */
    @Test
    void uploadsOutliveAShortOutageOfTheirSlot() throws Refused {
        serve(0, 1);
        List<Stream> streams = confirm(4);
        for (int tick = 0; tick < 100; tick++) {
            if (tick == 40) cutOff(0);
            if (tick == 70) network.cutOff.clear();
            for (Stream stream : streams) {
                if (stream.hasRoomFor(Message.MAX_DATA)) stream.send(next(Message.MAX_DATA));
            }
            network.run(100);
        }

        network.runUntil(() -> sender.deliveredAt.size() + sender.failures.size() == sent);
        assertThat(sender.failures).isEmpty();
    }

    @Test
    void uploadsOutliveAShortOutageOfOurOwnLine() throws Refused {
        serve(0, 1);
        List<Stream> streams = confirm(8);
        Machine own = network.relays.get(8);
        network.cutOff.add(own.endpoint);
        for (Stream stream : streams) {
            if (stream.hasRoomFor(Message.MAX_DATA)) stream.send(next(Message.MAX_DATA));
        }
        network.run(3_000);
        network.cutOff.clear();

        network.runUntil(() -> sender.deliveredAt.size() + sender.failures.size() == sent);
        assertThat(sender.failures).isEmpty();
    }

    /** A thousand that all searched for routes took the sender's whole thread. */
    @Test
    void aFewOfADeadSlotsStreamsTryForAll() throws Refused {
        serve(0, 1);
        List<Stream> streams = confirm(60);
        cutOff(0);
        for (Stream stream : streams) stream.send(next());
        for (int round = 0; round < 4; round++) confirm(1);
        network.run(1_000);

        int before = sender.datagramsToGateways;
        for (Stream stream : streams) if (stream.slot().number() == 0) stream.send(next());
        network.run(1_000);
        assertThat(sender.datagramsToGateways - before).isBetween(1, 12);
    }

    @Test
    void aStreamOutlivesAShortOutageOfItsSlot() throws Refused {
        serve(0, 1);
        List<Stream> streams = confirm(2);
        cutOff(0);
        for (int second = 0; second < 4; second++, network.run(1_000)) {
            for (Stream stream : streams) stream.send(next());
        }
        network.cutOff.clear();
        network.runUntil(() -> sender.deliveredAt.size() + sender.failures.size() == sent);
        assertThat(sender.failures).isEmpty();
    }

    @Test
    void anOldDoubtFailsNoMessageUntried() throws Refused {
        serve(0, 1);
        List<Stream> streams = confirm(8).stream()
                .filter(stream -> stream.slot().number() == 0)
                .toList();
        cutOff(0);
        streams.getFirst().send(next());
        for (int second = 0; second < 25; second++, network.run(1_000)) confirm(1);
        assertThat(sender.failures).hasSize(1);

        network.cutOff.clear();
        streams.getLast().send(next());
        network.run(1_000);
        assertThat(sender.failures).hasSize(1);
    }

    @Test
    void theOneLiveSlotOfEightIsFoundInTime() throws Refused {
        serve(0, 1, 2, 3, 4, 5, 6, 7);
        confirm(8);
        for (int slot = 0; slot < 7; slot++) cutOff(slot);
        confirm(8);
    }

    @Test
    void aSenderThatHasCachedALoneSlotFindsItsSuccessor() throws Refused {
        serve(0);
        confirm(1);
        serve(5);
        cutOff(0);
        assertThat(confirm(2)).allMatch(stream -> stream.slot().number() == 5);
    }

    @Test
    void aSlotThatComesOrComesBackSoonGetsItsShare() throws Refused {
        serve(0);
        for (int run = 0; run < 2; run++) {
            confirm(2);
            serve(1);
            for (long end = network.now() + 12_000; network.now() < end; ) confirm(1);
            assertThat(app(1).received).isNotEmpty();
            machine(1).restart();
        }
    }

    @Test
    void aRestartEndsOnlyTheStreamsOfItsOwnSlot() throws Refused {
        serve(0, 1);
        List<Stream> streams = confirm(4);
        machine(1).restart();
        serve(1);
        for (Stream stream : streams) stream.send(next());
        network.runUntil(() -> sender.deliveredAt.size() + sender.failures.size() == 8);
        assertThat(sender.failureReasons).containsExactly(Reason.PEER_RESTARTED, Reason.PEER_RESTARTED);
        assertThat(app(1).received).isEmpty();
        assertThat(app(0).received).hasSize(4);
    }

    @Test
    void whenNoSlotAnswersTheMessageIsCertainlyNotDelivered() throws Refused {
        serve(0, 1);
        cutOff(0);
        cutOff(1);
        sender.connect(app(0)).send(next());
        network.run(Stream.OUTCOME_WITHIN_MILLIS);
        assertThat(sender.failures).containsExactly(Outcome.NOT_DELIVERED);
    }

    @Test
    void aSlowSlotThatAnswersAfterAnotherGetsNoData() throws Refused {
        serve(0, 1);
        confirm(2);
        network.uplinkDelays.put(machine(0).endpoint, 1_500);
        confirm(4);
        network.run(10_000);
        assertThat(app(0).received).hasSize(1);
        assertThat(app(0).destination().status().streams()).isOne();
    }

    @Test
    void onlyRoutersInOneSlotRaiseTheAlarm() {
        serve(0, 1);
        App sole = network.relays.get(9).host(keys);
        network.runUntil(() -> isDuplicated(sole) && isDuplicated(app(0)));
        network.run(30_000);
        assertThat(isDuplicated(app(1))).isFalse();
    }

    @Test
    void aRouterThatNamesNoSlotSharesTheAddressAsSlotZero() throws Refused {
        App sole = network.relays.get(9).host(keys);
        serve(3);
        confirm(6);
        assertThat(sole.received).hasSize(3);
    }

    @Test
    void butWarnsThatItsKeysAreOnlineElsewhere() {
        App sole = network.relays.get(9).host(keys);
        serve(3);
        network.run(120_000);
        assertThat(isDuplicated(sole)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 7})
    void anOwnerWithSlotsIsWarnedOfOneThatIsNotHis(int thiefsSlot) {
        serve(0, 1);
        List<App> owners = List.of(app(0), app(1));
        for (App owner : owners) owner.destination().watchSlots(SlotSet.ALL.without(new SlotSet(0b11)));
        network.run(100_000);
        assertThat(owners)
                .allMatch(it -> it.destination().status().foreignSlots().isEmpty());

        serve(thiefsSlot);
        network.run(60_000);
        assertThat(owners)
                .allMatch(it -> it.destination().status().foreignSlots().equals(SlotSet.of(thiefsSlot)));

        app(thiefsSlot).destination().close();
        network.run(200_000);
        assertThat(owners)
                .allMatch(it -> it.destination().status().foreignSlots().isEmpty());
    }

    /** Both claims shared one limit on lookups, so a replica that made the false one first silenced the honest ones. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aFloodfillCannotHideAThiefByPointingAtAnotherSlot(int thiefsSlot) {
        App owner = network.relays.get(9).host(keys);
        var toldLies = (HostedDestination) owner.destination();
        serve(thiefsSlot);
        for (long end = network.now() + 120_000; network.now() < end && !isDuplicated(owner); network.run(5)) {
            if (thiefsSlot == 0) toldLies.onOtherSlots();
            else toldLies.onSuperseded(owner.leaseSet());
        }
        assertThat(isDuplicated(owner)).isTrue();
    }

    @Test
    void floodfillsCannotPassOneSlotsRecordOffAsAnothers() {
        serve(2);
        for (Machine floodfill : network.floodfills.subList(1, 12)) {
            floodfill.lie = held -> {
                FreshnessSignature real = held.freshness();
                return new LeaseRecord(
                        new FreshnessSignature(real.key(), Slot.of(6), real.version(), real.madeAt(), real.signature()),
                        held.ciphertext());
            };
        }
        var found = new ArrayList<Integer>();
        var answers = new ArrayList<Object>();
        sender.destination().resolve(keys.address(network.crypto), Resolver.UNCACHED, new Resolver.Answer() {
            @Override
            public void onFound(LeaseSet leaseSet) {
                found.addAll(leaseSet.slots().numbers());
                answers.add(leaseSet);
            }

            @Override
            public void onFailed(Reason reason) {
                answers.add(reason);
            }
        });
        network.runUntil(() -> !answers.isEmpty());
        assertThat(found).doesNotContain(6);
    }

    @Test
    @Tag("slow")
    void cacheNodesServeEverySlotOfAPopularAddress() throws Refused {
        start(72);
        serve(0, 3, 6);
        var seen = new ArrayList<LeaseSet>();
        for (int lookup = 0; lookup < 300; lookup++) {
            App reader = lookup < 6 ? network.relays.get(8 + lookup).hostUnpublished() : everServed.get(3 + lookup % 6);
            if (lookup < 6) everServed.add(reader);
            reader.destination().resolve(keys.address(network.crypto), Resolver.UNCACHED, new Resolver.Answer() {
                @Override
                public void onFound(LeaseSet leaseSet) {
                    seen.add(leaseSet);
                }

                @Override
                public void onFailed(Reason reason) {}
            });
            network.run(50);
        }
        assertThat(seen.subList(200, seen.size()))
                .extracting(found -> found.slot().number())
                .contains(0, 3, 6);
        assertThat(network.floodfills.stream()
                        .filter(machine -> machine.router().status().storedRecords() >= 3))
                .hasSizeGreaterThan(2 * Replication.REPLICAS);
        cutOff(3);
        confirm(6);
    }

    private void start(int floodfills) {
        network = new VirtualNetwork(floodfills, 14);
        keys = Seed.generate(network.random);
        sender = network.relays.get(8).hostUnpublished();
    }

    private void serve(int... numbers) {
        for (int number : numbers) {
            Machine machine = machines.computeIfAbsent(number, _ -> {
                Machine server = network.join(network.bootstrap());
                server.becomeHiddenServer();
                return server;
            });
            slots.put(number, machine.host(keys, Slot.of(number)));
            everServed.add(app(number));
        }
    }

    /** Opens so many streams at once, and waits for the receipt of a message on each. */
    private List<Stream> confirm(int count) throws Refused {
        long start = network.now();
        int awaited = sender.deliveredAt.size() + count;
        var streams = new ArrayList<Stream>();
        while (streams.size() < count) {
            streams.add(sender.destination().connect(keys.address(network.crypto)));
            sender.sendWhenThereIsRoom(streams.getLast(), next().data());
        }
        network.runUntil(() -> sender.deliveredAt.size() >= awaited);
        assertThat(network.now() - start).isLessThan(CONFIRMED_WITHIN_MILLIS);
        return streams;
    }

    private Message next() {
        return new Message(Bytes.of(sent++));
    }

    private void fillMemoryAtSlowApplication(List<Stream> streams) throws Refused {
        app(0).acknowledges = false;
        int arrived = app(0).received.size();
        for (Stream stream : streams) {
            if (stream.slot().number() != 0 || !stream.hasRoomFor(Message.MAX_DATA)) continue;
            stream.send(next(Message.MAX_DATA));
            int expected = ++arrived;
            network.runUntil(() -> app(0).received.size() == expected);
        }
        network.run(1_000);
    }

    private Message next(int size) {
        return new Message(Arrays.copyOf(next().data(), size));
    }

    private void cutOff(int slot) {
        network.cutOff.add(machine(slot).endpoint);
    }

    private Machine machine(int slot) {
        return Objects.requireNonNull(machines.get(slot));
    }

    private App app(int slot) {
        return Objects.requireNonNull(slots.get(slot));
    }

    private static boolean isDuplicated(App app) {
        return app.destination().status().duplicated();
    }
}
