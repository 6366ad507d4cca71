package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.lab.drops.MailModel.Mail;
import org.hollowmere.mail.Placement;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.hosts.Token;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** How long a new run takes to show new mail while a host is silent, in virtual time. A round trip takes up to 1.2 s. */
@Tag("slow")
class ThirdHostWaitTest {
    private static final long SEVEN_ROUND_TRIPS_MILLIS = 8_400;

    @Test
    void newMailDoesNotWaitForASilentHost() throws Exception {
        World.run(1, world -> assertThat(millisToNewMail(world, List.of(0, 1))).isLessThan(SEVEN_ROUND_TRIPS_MILLIS));
    }

    @Test
    void norAfterAnAckThatPassedAKeyedMessage() throws Exception {
        World.run(1, world -> assertThat(millisToNewMail(world, List.of(1))).isLessThan(SEVEN_ROUND_TRIPS_MILLIS));
    }

    /** @param acknowledged which of two old messages the last run has acknowledged, just before it was killed */
    private static long millisToNewMail(World world, List<Integer> acknowledged) throws Exception {
        var model = new MailModel(world::now);
        Token token = world.token(1 << 20);
        var founder = new Owner(world, token);
        DropAddress drop = founder.goAway();
        var sender = new Sender(world);
        var first = new MailRouter(world, model, founder.keys);
        for (String key : List.of("one", "two"))
            model.onSent(sender.send("old", drop, 0, key).text, new Mail(key, world.now()));
        sender.awaitOutcomes();
        world.sleep(20);
        List<MailModel.Showing> shown = first.readAll(token).shown;
        acknowledged.forEach(it -> first.ack(shown.get(it)));
        world.sleep(0.1);
        world.await("the acks", first::isIdle);
        first.kill();
        model.onSent(sender.send("new", drop, 0, "three").text, new Mail("three", world.now()));
        sender.awaitOutcomes();
        world.sleep(20);
        world.hosts.getLast().machine.setPaused(true);

        var next = new MailRouter(world, model, founder.keys);
        next.open(new Placement.Hosts(token));
        world.await("the mailbox", next::hasReader);
        next.grant(100);
        return world.await("the new mail", () -> !next.connection().shown.isEmpty());
    }
}
