package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LongSummaryStatistics;
import org.hollowmere.lab.drops.MailModel.Mail;
import org.hollowmere.mail.Placement;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.hosts.Token;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Routers that read one mailbox at once each need the highest ballot for their picks. In virtual time. */
@Tag("slow")
class DuellingReadersTest {
    @Test
    void sixReadersThatOutbidEachOtherAllGetTheirMail() throws Exception {
        var waits = new LongSummaryStatistics();
        for (int seed = 1; seed <= 6; seed++) World.run(seed, world -> waits.accept(millisUntilAllHaveIt(world)));

        assertThat(waits.getAverage()).isLessThan(100_000);
    }

    private static long millisUntilAllHaveIt(World world) throws Exception {
        var model = new MailModel(world::now);
        Token token = world.token(1 << 20);
        var founder = new Owner(world, token);
        DropAddress drop = founder.goAway();
        var routers = new ArrayList<MailRouter>();
        for (int i = 0; i < 6; i++) routers.add(new MailRouter(world, model, founder.keys));
        routers.forEach(it -> it.open(new Placement.Hosts(token)));
        world.await("the readers", () -> routers.stream().allMatch(MailRouter::hasReader));
        routers.forEach(it -> it.grant(100));
        world.sleep(20);

        model.onSent(new Sender(world).send("s", drop, 0, "key").text, new Mail("key", world.now()));

        return world.await(
                "the mail",
                () -> routers.stream().noneMatch(it -> it.connection().shown.isEmpty()));
    }
}
