package org.hollowmere.daemon.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DatagramsTest {
    private static final Address PEER = new Address(new byte[Address.SIZE]);
    private static final StreamHeader HEADER = new StreamHeader(StreamHeader.RAW_DATAGRAM, Ports.NONE);

    @AutoClose
    private final TestReactor reactor = new TestReactor();

    private final List<String> sentOn = new ArrayList<>();
    private final Stream ours = stream("ours");
    private final Stream theirs = stream("theirs");
    private final Datagrams datagrams = new Datagrams(
            (Destination) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {Destination.class}, (_, _, _) -> ours),
            reactor);

    @Test
    void aSenderStaysWithItsStreamWhenThePeerOpensAnother() {
        datagrams.send(PEER, HEADER, new byte[1]);
        datagrams.onReceived(theirs, 0);
        datagrams.send(PEER, HEADER, new byte[1]);
        datagrams.onClosed(ours);
        datagrams.send(PEER, HEADER, new byte[1]);

        assertThat(sentOn).containsExactly("ours", "ours", "theirs");
    }

    @Test
    void aStragglerOnAStreamThatTheSenderHasLeftIsDropped() {
        assertThat(datagrams.onReceived(theirs, 0)).isTrue();
        assertThat(datagrams.onReceived(stream("their next"), 0)).isTrue();
        assertThat(datagrams.onReceived(theirs, 1)).isFalse();
    }

    @Test
    void noStreamOvertakesOneWhoseFirstDatagramMayStillArrive() {
        datagrams.send(PEER, HEADER, new byte[1]);
        datagrams.onFailed(ours, Outcome.UNKNOWN, Reason.NO_CAPACITY);
        datagrams.onClosed(ours);
        datagrams.onReceived(theirs, 0);
        datagrams.send(PEER, HEADER, new byte[1]);
        assertThat(sentOn).containsExactly("ours");

        reactor.runFor(Stream.OUTCOME_WITHIN_MILLIS);
        datagrams.send(PEER, HEADER, new byte[1]);
        assertThat(sentOn).containsExactly("ours", "theirs");
    }

    private Stream stream(String name) {
        return (Stream) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Stream.class},
                (self, method, arguments) -> switch (method.getName()) {
                    case "peer" -> PEER;
                    case "hashCode" -> name.hashCode();
                    case "equals" -> arguments[0].hashCode() == self.hashCode();
                    case "send" -> {
                        sentOn.add(name);
                        yield 0L;
                    }
                    default -> null;
                });
    }
}
