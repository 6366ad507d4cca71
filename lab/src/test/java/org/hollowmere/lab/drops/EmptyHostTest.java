package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Patience;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

@org.junit.jupiter.api.Tag("slow")
class EmptyHostTest {
    @Test
    void aHostThatHasYetToCopyARegistrationDoesNotMakeItsDropSeemDeleted() throws Exception {
        World.run(Seeds.of(1), world -> {
            DropAddress drop = new Owner(world, world.token(1 << 20)).goAway();
            var sender = new Sender(world);
            sender.sendAndWait("s", drop);
            world.hosts.get(1).machine.kill();
            world.replace(2);
            var _ = world.cut(world.hosts.get(2).machine, it -> it != sender.machine);
            GroupClient operator = world.client();
            var _ = operator.greet(Patience.all(Duration.ofSeconds(20)));

            assertThat(sender.sendAndWait("s", drop)).isEqualTo("unknown mailbox_unavailable");
        });
    }
}
