package org.hollowmere.core.tunnel.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

class CellSenderTest {
    /** A frame is charged for its departure alone. */
    @Test
    void aFrameThatOutlivesItsTunnelDoesNotKeepTheTunnelsShare() {
        var timers = new Timers(0);
        var departures = new ArrayList<Link.Departure>();
        Link link = stub(
                Link.class,
                (_, method, arguments) ->
                        !method.getName().equals("send") || departures.add((Link.Departure) arguments[4]));
        var listener = stub(CellSender.Listener.class, (_, _, _) -> null);
        var sender = new CellSender(timers, link, 1, RateClass.CHAT, CellPriority.own(timers, () -> 0), listener);
        sender.send(new byte[CellSender.MAX_FRAME], 0, CellSender.MAX_FRAME);
        assertThat(departures.getFirst().share()).isNotNull();

        sender.close();

        assertThat(departures.getFirst().share()).isNull();
    }

    private static <T> T stub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
