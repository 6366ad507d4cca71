package org.hollowmere.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.junit.jupiter.api.Test;

class DestinationsTest {
    private static final long NOW = 100;

    private final List<String> calls = new ArrayList<>();
    private final List<Destination.Listener> listeners = new ArrayList<>();
    private final Destinations destinations = new Destinations(
            (_, _, listener) -> {
                listeners.add(listener);
                return recording(Destination.class);
            },
            deadline -> deadline <= NOW);

    private List<Object> lastArguments = List.of();

    @Test
    void anOwnerGetsNeitherALateMessageNorAnyBehindIt() throws Refused {
        destinations.open(Seed.generate(new SecureRandom()), true, recording(Destination.Listener.class));
        Destination.Listener core = listeners.getFirst();
        Stream stream = recording(Stream.class);
        var message = new Message(new byte[1]);

        core.onMessage(stream, 0, message, NOW + 1);
        core.onMessage(stream, 1, message, NOW);
        core.onMessage(stream, 2, message, NOW + 1);
        core.onClosed(stream, Reason.TIMEOUT);

        assertThat(calls).containsExactly("onMessage", "abort", "onClosed");
    }

    @Test
    void aRouterThatIsStoppingBlamesItselfAndNotThePeer() throws Refused {
        Destination open =
                destinations.open(Seed.generate(new SecureRandom()), true, recording(Destination.Listener.class));
        destinations.closeAll();
        listeners.getFirst().onClosed(recording(Stream.class), Reason.STREAM_CLOSED);

        assertThat(lastArguments).endsWith(Reason.NOT_READY);
        assertThatThrownBy(() -> open.connect(new Address(new byte[Address.SIZE])))
                .isInstanceOfSatisfying(
                        Refused.class, e -> assertThat(e.reason()).isEqualTo(Reason.NOT_READY));
    }

    private <T> T recording(Class<T> type) {
        return type.cast(
                Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    if (method.getName().equals("hashCode")) return 0;
                    if (arguments != null) lastArguments = List.of(arguments);
                    calls.add(method.getName());
                    return null;
                }));
    }
}
