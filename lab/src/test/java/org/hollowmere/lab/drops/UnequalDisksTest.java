package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@org.junit.jupiter.api.Tag("slow")
class UnequalDisksTest {
    /** The store keeps 8 MiB for itself. With either amount, two hosts refuse a sender and the third does not. */
    @ParameterizedTest
    @CsvSource({"8700,0", "11000,1"})
    void copiesLeaveRoomForTheKeysOfAnAck(long freeKib, long copied) throws Exception {
        World.run(Seeds.of(1), world -> {
            DropAddress drop = new Owner(world, world.token(1 << 20)).goAway();
            for (World.Host small : world.hosts.subList(1, 3))
                small.machine.disk().setFreeSpace(freeKib << 10);

            new Sender(world).sendAndWait("s", drop);
            world.sleep(60);

            assertThat(world.hosts)
                    .map(host -> host.lettersIn(drop, DropFormat.PAID))
                    .containsExactly(1L, copied, copied);
        });
    }
}
