package org.hollowmere.daemon.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import org.hollowmere.core.netdb.membership.NetworkSize;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Reason;
import org.junit.jupiter.api.Test;

class RejectionTest {
    private static final NetworkSize TOO_SMALL = new NetworkSize(NetworkSize.MIN_RELAYS - 1, 5);

    @Test
    void aNetworkThatIsTooSmallIsNamedOnlyInErrorsThatItCanCause() {
        assertThat(Rejection.of(Reason.NO_CAPACITY).hint(TOO_SMALL)).contains("too small", "has 5");
        assertThat(Rejection.of(Reason.NOT_READY).hint(TOO_SMALL)).contains("too small");

        assertThat(Rejection.of(Reason.BAD_ADDRESS).hint(TOO_SMALL)).doesNotContain("too small");
        assertThat(Rejection.of(Reason.NOT_READY).hint(new NetworkSize(70, 6))).doesNotContain("too small");
    }

    @Test
    void anOpenThatLacksOnlyItsPublicationIsNotToldThatItLacksTunnels() {
        assertThat(Rejection.notReady(destination(true)).hint(null)).contains("floodfills have not confirmed");
        assertThat(Rejection.notReady(destination(false)).hint(null)).contains("lacks working tunnels");
    }

    private static Destination destination(boolean awaitsPublication) {
        return (Destination) Proxy.newProxyInstance(
                Destination.class.getClassLoader(), new Class<?>[] {Destination.class}, (_, _, _) -> awaitsPublication);
    }
}
