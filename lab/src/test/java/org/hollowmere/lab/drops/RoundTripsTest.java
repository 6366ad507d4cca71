package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.LongSummaryStatistics;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.lab.drops.MailModel.Mail;
import org.hollowmere.mail.Placement;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.store.wire.Suite;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How long senders and a reader wait for a whole mailbox's hosts, in virtual time. */
@Tag("slow")
class RoundTripsTest {
    /** A message takes 300 to 600 ms each way, and a write may wait an eighth of a round trip for its turn. */
    private static final long LONGEST_MILLIS = 1_200 + 1_200 / 8;

    /** The slower of two hosts takes 970 ms on average, and the wait for a turn 120. Two round trips take 1,800 or more. */
    private static final double AVERAGE_MILLIS = 1_150;

    enum FirstHost {
        UP,
        KILLED,
        PAUSED
    }

    @ParameterizedTest
    @EnumSource
    void aReceiptAndAnAckEachTakeOne(FirstHost state) throws Exception {
        World.run(Seeds.of(1), world -> {
            var model = new MailModel(world::now);
            Token token = world.token(1 << 20);
            var founder = new Owner(world, token);
            DropAddress drop = founder.goAway();
            Seed keys = founder.keys;
            var sender = new Sender(world);
            var router = new MailRouter(world, model, keys);
            router.open(new Placement.Hosts(token));
            world.await("the mailbox", router::hasReader);
            router.grant(1000);
            var inflow = router.new Inflow(keys.address(Suite.crypto()), false);
            var receipts = new LongSummaryStatistics();
            var dropReceipts = new LongSummaryStatistics();
            var acks = new LongSummaryStatistics();

            for (int i = 0; i <= 40; i++) {
                if (i == 1 && state == FirstHost.KILLED)
                    world.hosts.getFirst().machine.kill();
                if (i == 1 && state == FirstHost.PAUSED)
                    world.hosts.getFirst().machine.setPaused(true);
                boolean isKeyed = i % 2 == 0;
                MailModel.Copy copy = model.onSent("m" + i, new Mail(isKeyed ? "key" + i : "", world.now()));
                inflow.send(copy, 20);
                world.await("a receipt", () -> copy.storedUntil > 0);
                receipts.accept(timeOfLast("stored", model) - timeOfLast("sent", model));
                Sender.Sent sent = sender.send("drop", drop, 0, isKeyed ? "other" + i : "");
                model.onSent(sent.text, new Mail("", world.now()));
                long wait = world.await("a drop's receipt", () -> sent.outcome.equals("stored"));
                if (i > 0) dropReceipts.accept(wait); // The first must fetch the drop's card.
                int count = 2 * i + 2;
                world.await("both", () -> router.connection().shown.size() == count);
                for (MailModel.Showing it : router.connection().shown.subList(count - 2, count).stream()
                        .toList()) {
                    router.ack(it);
                    world.await("an ack", () -> model.sentAcks.size() > acks.getCount() && router.isIdle());
                    acks.accept(timeOfLast("answered", model) - timeOfLast("acks", model));
                }
            }

            for (LongSummaryStatistics waits : List.of(receipts, dropReceipts, acks)) {
                assertThat(waits.getMax()).isLessThan(LONGEST_MILLIS);
                assertThat(waits.getAverage()).isLessThan(AVERAGE_MILLIS);
            }
        });
    }

    private static long timeOfLast(String event, MailModel model) {
        return model.history()
                .lines()
                .map(it -> it.split(" "))
                .filter(it -> it[1].equals(event))
                .map(it -> Long.parseLong(it[0]))
                .toList()
                .getLast();
    }
}
