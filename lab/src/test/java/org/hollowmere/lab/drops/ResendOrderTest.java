package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.lab.drops.MailModel.Copy;
import org.hollowmere.lab.drops.MailModel.Mail;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.store.wire.Suite;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The order between a keyed message and what follows its resend on another stream. */
@Tag("slow")
class ResendOrderTest {
    @Test
    void whatFollowsAResendIsShownAfterItsOriginal() throws Exception {
        World.run(1, world -> {
            var model = new MailModel(world::now);
            Token token = world.token(1 << 20);
            var founder = new Owner(world, token);
            DropAddress drop = founder.goAway();
            var sender = new Sender(world);
            var router = new MailRouter(world, model, founder.keys);
            var first = new Mail("first", world.now());
            var second = new Mail("second", world.now());
            model.onSent(sender.send("drop", drop, 0, first.key).text, first);
            sender.awaitOutcomes();
            router.readAll(token);
            router.leave();

            for (List<Copy> stream : List.of(
                    List.of(model.onSent("first-again", first), model.onSent("second", second)),
                    List.of(model.onSent("second-again", second), model.onSent("third", new Mail("", world.now()))))) {
                var inflow = router.new Inflow(sender.keys.address(Suite.crypto()), false);
                stream.forEach(it -> inflow.send(it, 20));
                world.await("the receipts", () -> stream.getLast().storedUntil > 0);
            }

            assertThat(router.readAll(token).shown).map(it -> it.copy().text).endsWith("second", "third");
        });
    }
}
