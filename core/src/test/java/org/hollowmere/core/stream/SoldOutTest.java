package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.garlic.PreKey;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.hollowmere.core.stream.memory.Place;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An honest crowd has all of Bob's places. Its own renewals once raised the price until its members could not pay. */
@Tag("slow")
class SoldOutTest {
    /** The effort that a sender can nearly always pay in the ten seconds that a notice allows. */
    private static final int WITHIN_A_NOTICE = 20;

    private final FakeNetwork world = new FakeNetwork(1);

    @Test
    void thoseWhoRenewKeepTheirStreamsAndNewcomersAreRefused() {
        world.plan = new MemoryPlan(620L << 20, false);
        FakeDestination bob = destination(0);
        int places = (int) (bob.memory.open.groupLimit() / Place.ORDINARY_WEIGHT * 63 / 64);
        List<FakeDestination> crowd = IntStream.range(0, places / 32)
                .mapToObj(_ -> destination(WITHIN_A_NOTICE))
                .toList();
        for (int i = 0; i < places; i++, world.run(5)) call(crowd.get(i % crowd.size()), bob);
        world.run(10_000);
        assertThat(bob.streams().count()).isEqualTo(places);

        var letters = new ArrayList<Letter>();
        for (int second = 0; second < 20; second++, world.run(1_000))
            letters.add(call(destination(PreKey.AFFORDABLE_EFFORT), bob));
        world.run(2_000);

        assertThat(bob.app().accepted.stream()
                        .filter(stream -> bob.app().closedFor(stream) != null)
                        .count())
                .as("streams ended")
                .isZero();
        assertThat(letters.subList(10, letters.size()))
                .allMatch(letter -> letter.reason == Reason.PEER_FULL && letter.outcome == Outcome.NOT_DELIVERED);
    }

    private Letter call(FakeDestination caller, FakeDestination bob) {
        world.wire.clear();
        return caller.app().send(caller.app().connect(bob.address), 10);
    }

    /** It finds stamps of up to that effort, in no time. Here a stamp is its number of bits. */
    private FakeDestination destination(int effort) {
        InvocationHandler handler = (_, method, arguments) -> switch (method.getName()) {
            case "work" -> (int) (long) arguments[1];
            case "findStamp" -> (int) arguments[1] <= effort ? (int) arguments[1] : (long) arguments[3];
            default -> method.invoke(world.crypto, arguments);
        };
        FakeDestination destination = world.destination();
        destination.crypto =
                (Crypto) Proxy.newProxyInstance(Crypto.class.getClassLoader(), new Class<?>[] {Crypto.class}, handler);
        destination.restart();
        return destination;
    }
}
