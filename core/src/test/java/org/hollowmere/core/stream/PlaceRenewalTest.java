package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.garlic.GarlicSession;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.hollowmere.core.stream.memory.Place;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Floods with an address for each stream compete for Bob's places with a conversation that pauses, and with newcomers. */
@Tag("slow")
class PlaceRenewalTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob;
    private final ArrayDeque<Member> flood = new ArrayDeque<>();
    private final List<Letter> firstMessages = new ArrayList<>();

    private record Member(SlowSender name, GarlicSession session) {}

    PlaceRenewalTest() {
        world.plan = new MemoryPlan(64 << 20, false);
        bob = world.destination();
        world.plan = MemoryPlan.BASE;
    }

    @Test
    void aPauseOfMinutesOutlastsAFloodThatUsesItsStreamsAndOpensMore() {
        world.loss = 0.05;
        Stream conversation = converse();
        for (int second = 0; second < 150; second++) {
            for (Member member : flood) member.name.send(member.session, 1 + second, 10, 0);
            for (int i = 0; i < 50; i++, world.run(20)) join();
            while (flood.size() > 1_000) flood.remove();
            if (second % 5 == 0) comeNew();
        }
        assertServed(conversation);
    }

    /** The conversation is neither among the idlest, which get the first notices, nor among the busiest. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsItEndedBeforeItsNoticeByStreamsThatGrow(boolean answered) throws Refused {
        for (int i = 0; i < 200; i++) join();
        Stream conversation = converse();
        while (bob.leaseSet(0).preKey().effort() == 0) join();
        bob.mute = true;
        if (answered) answerTheFlood();
        int open = bob.streams().count();
        long grown = 0;
        for (Member member : flood) {
            for (int route = 0; route < 5; route++) {
                long before = bob.memory.open.held();
                member.name.askAtNewLease(member.session);
                world.run(1);
                grown += Math.max(0, bob.memory.open.held() - before);
            }
        }
        bob.mute = false;

        if (answered) assertThat(bob.streams().count()).isLessThan(flood.size() * 3 / 4);
        else assertThat(bob.streams().count()).isEqualTo(open);
        assertThat(grown).isGreaterThan(bob.memory.open.groupLimit() / 4);
        assertThat(bob.memory.open.held()).isLessThanOrEqualTo(bob.memory.open.groupLimit());
        assertServed(conversation);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norAfterItHasGrownItself(boolean answered) throws Refused {
        Stream conversation = converse();
        while (bob.leaseSet(0).preKey().effort() == 0) join();
        world.run(30_000);
        bob.app().send(bob.app().accepted.getFirst(), Message.MAX_DATA);
        world.run(10_000);
        bob.mute = true;
        if (answered) answerTheFlood();
        for (Member member : flood) member.name.askAtNewLease(member.session);
        world.run(100);
        bob.mute = false;

        assertServed(conversation);
    }

    /** Each stream of the flood is used just before it grows. The conversation's stamp is still on its way. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norWhenItHasJustGrownALittle(boolean answered) throws Refused {
        Stream conversation = converse();
        while (bob.leaseSet(0).preKey().effort() == 0) join();
        bob.app().send(bob.app().accepted.getFirst(), 20_000);
        world.run(300);
        bob.mute = true;
        if (answered) answerTheFlood();
        for (Member member : List.copyOf(flood).subList(0, 40)) {
            for (int route = 0; route < 20; route++) member.name.askAtNewLease(member.session);
            member.name.send(member.session, 1, 10, 0);
            world.run(0);
        }
        bob.mute = false;
        world.run(3_000);

        assertServed(conversation);
    }

    @Test
    void norWhenItHasJustGrownMoreThanAnyOther() {
        Stream conversation = converse();
        while (bob.leaseSet(0).preKey().effort() == 0) join();
        bob.app().send(bob.app().accepted.getFirst(), Message.MAX_DATA);
        bob.mute = true;
        for (Member member : flood) member.name.askAtNewLease(member.session);
        world.run(100);
        bob.mute = false;
        world.run(3_000);

        assertServed(conversation);
    }

    /** Bob answers on every stream of the flood, and must keep the routes that those answers have taken. */
    @ParameterizedTest
    @ValueSource(ints = {100, 5_000, 50_000, Message.MAX_DATA})
    void norIfTheFloodHasMessagesUnderWayToo(int bytes) throws Refused {
        converse();
        while (bob.leaseSet(0).preKey().effort() == 0) join();
        Letter answer = bob.app().send(bob.app().accepted.getFirst(), bytes);
        bob.mute = true;
        answerTheFlood();
        int open = bob.streams().count();
        for (int route = 0; route < 5; route++, world.run(100))
            for (Member member : flood) member.name.askAtNewLease(member.session);

        assertThat(bob.app().closedFor(bob.app().accepted.getFirst())).isNull();
        assertThat(bob.streams().count()).as("the flood has passed the bound").isLessThan(open);
        assertThat(bob.memory.open.held()).isLessThanOrEqualTo(bob.memory.open.groupLimit());
        bob.mute = false;
        world.run(Stream.OUTCOME_WITHIN_MILLIS);
        assertThat(answer.delivered).isTrue();
        assertThat(bob.memory.sending.held()).isZero();
    }

    @Test
    void norIfTheFloodHasPaidForItsGrowth() {
        Stream conversation = converse();
        while (bob.leaseSet(0).preKey().effort() == 0) join();
        int open = bob.streams().count();

        bob.mute = true;
        for (int i = 1; i < 100; i++) {
            Member leaving = flood.remove();
            leaving.name.end(leaving.session);
            GarlicSession paid =
                    leaving.name.openPaying(bob.leaseSet(0).preKey().effort());
            for (int route = 0; route < 10; route++, world.run(12)) leaving.name.askAtNewLease(paid);
        }
        assertThat(bob.streams().count()).isEqualTo(open);
        assertThat(bob.memory.open.held()).isLessThanOrEqualTo(bob.memory.open.groupLimit());
        bob.mute = false;

        assertServed(conversation);
    }

    /** Just after each notice, a burst of stamps raises the price by the six bits that it falls before the next. */
    @Test
    void pulsingThePriceEndsNoConversation() {
        Stream conversation = converse();
        while (bob.leaseSet(0).preKey().effort() == 0) join();
        double salesPerBit = bob.memory.open.groupLimit() / (2.0 * 64 * Place.ORDINARY_WEIGHT);
        for (int pulse = 0; pulse < 6; pulse++, world.run(3_000)) {
            for (int sale = 0; sale < salesPerBit * (pulse == 0 ? 15 : 6); sale++) buyPlace(17);
        }

        assertServed(conversation);
    }

    @Test
    void newcomersGetInBesideAFloodThatPaysForEveryNotice() {
        for (int second = 0; second < 70; second++) {
            for (int i = 0; i < (second < 10 ? 60 : 4); i++) {
                FakeDestination name = world.destinationPayingAtMost(12);
                name.app().send(name.app().connect(bob.address), 4);
            }
            if (second > 10 && second % 10 == 0) comeNew();
            world.run(1_000);
        }
        world.run(Stream.OUTCOME_WITHIN_MILLIS);
        assertThat(firstMessages).allMatch(letter -> letter.delivered);
    }

    @Test
    void andBesideOneThatReplacesItsStreamsBeforeTheirNoticesRunOut() {
        Stream conversation = converse();
        for (int round = 0; round < 8; round++) {
            flood.forEach(member -> member.name.end(member.session));
            flood.clear();
            for (int i = 0; i < 900; i++) join();
            comeNew();
            for (int i = 0; i < 90; i++, world.run(100)) join();
        }
        assertServed(conversation);
    }

    private Stream converse() {
        Stream conversation = alice.app().connect(bob.address);
        alice.app().send(conversation, 100);
        world.run(5_000);
        return conversation;
    }

    private void join() {
        var name = new SlowSender(world, bob);
        flood.add(new Member(name, name.open()));
    }

    /** A stream with a message under way cannot be shrunk, so some must then be ended. */
    private void answerTheFlood() throws Refused {
        for (Stream caller : bob.memory.open.holders()) {
            if (!caller.peer().equals(alice.address)) caller.send(new Message(new byte[100]));
        }
    }

    /** If there is no room, the flood gives up one of its own places. */
    private void buyPlace(int effort) {
        for (int tries = 0; tries < 4; tries++) {
            int before = bob.streams().count();
            new SlowSender(world, bob).openPaying(effort);
            if (bob.streams().count() != before) return;
            Member leaving = flood.removeLast();
            leaving.name.end(leaving.session);
        }
    }

    private void comeNew() {
        FakeDestination source = world.destination();
        firstMessages.add(source.app().send(source.app().connect(bob.address), 100));
    }

    private void assertServed(Stream conversation) {
        assertThat(alice.app().closedFor(conversation)).isNull();
        Letter next = alice.app().send(conversation, 100);
        world.run(Stream.OUTCOME_WITHIN_MILLIS);
        assertThat(next.delivered).isTrue();
        assertThat(firstMessages).extracting(letter -> letter.reason).allMatch(reason -> reason == null);
    }
}
