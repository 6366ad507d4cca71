package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.CryptoWorkers;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Id;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two destinations on one router. I2P gave such neighbours away through a shared replay filter, and a shared cache. */
@Tag("slow")
class NeighboursTest {
    /** What cannot change, and what remembers nothing that a destination's peers sent. */
    private static final List<Class<?>> HARMLESS = List.of(
            Enum.class,
            Id.class,
            Contact.class,
            Endpoint.class,
            RouterInfo.class,
            Slot.class,
            SlotSet.class,
            Environment.class,
            Timers.class,
            Crypto.class,
            CryptoWorkers.class,
            RandomGenerator.class,
            NetworkTime.class,
            App.class,
            HostedDestination.Host.class,
            HostedDestinations.class,
            AssembledRouter.class);

    private final VirtualNetwork network = new VirtualNetwork(36, 14);
    private final Machine shared = network.keepers().getFirst();
    private final App first = shared.host();
    private final App second = shared.host();
    private final App prober = network.relays.getLast().host();

    /** Anything added to this list is a possible leak, and belongs in docs/threats/traffic.md. */
    @Test
    void theyShareOnlyTheirGuardsTheirMemoryTheirLineAndTheirViewOfOtherRouters() throws Exception {
        for (App app : List.of(first, second)) {
            prober.tell(app, new byte[2_000]);
            app.tell(prober, new byte[2_000]);
        }
        List<String> doors = List.of(
                "CircuitManager",
                "Guard",
                "FloodfillTable",
                "LocalRouterInfo",
                "FairPool",
                "SharedBuffer",
                "LineAccount");
        Set<Object> common = reachableFrom(first.destination(), doors);
        assertThat(common).hasSizeGreaterThan(200);
        common.retainAll(reachableFrom(second.destination(), doors));
        assertThat(common.stream()
                        .filter(object -> !(object instanceof Link))
                        .map(Object::getClass)
                        .filter(type -> !type.isHidden() && type.getName().startsWith("org.hollowmere"))
                        .map(Class::getSimpleName))
                .isSubsetOf(doors);
        assertThat(common).noneMatch(NeighboursTest::isMutableCollection);
    }

    @Test
    void whatOneLooksUpTheOtherMustLookUpAgain() throws Refused {
        first.tell(prober, new byte[1]);
        first.tell(prober, new byte[1]);
        second.tell(prober, new byte[1]);
        assertThat(first.answersFromCache).isEqualTo(1);
        assertThat(second.answersFromCache).isZero();
    }

    @Test
    void aRecordThatADestinationFetchesDoesNotAppearOnItsRoutersShelf() throws Refused {
        App stranger = prober;
        while (stranger.replicas.stream().anyMatch(replica -> replica.endpoint().equals(shared.endpoint))) {
            stranger = network.relays.getLast().host();
        }
        network.run(1_000);
        int held = shared.router().status().storedRecords();
        first.tell(stranger, new byte[1]);
        stranger.tell(first, new byte[1]);
        assertThat(shared.router().status().storedRecords()).isEqualTo(held);
    }

    private static boolean isMutableCollection(Object object) {
        String name = object.getClass().getName();
        return (object instanceof Map || object instanceof Iterable) && !name.contains("Immutable");
    }

    private static Set<Object> reachableFrom(Object root, List<String> doors) throws IllegalAccessException {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        var todo = new ArrayDeque<>(List.of(root));
        while (!todo.isEmpty()) {
            Object next = todo.remove();
            if (HARMLESS.stream().anyMatch(type -> type.isInstance(next)) || !seen.add(next)) continue;
            if (next instanceof Link || doors.contains(next.getClass().getSimpleName())) continue;
            for (Object part : partsOf(next)) {
                if (part != null) todo.add(part);
            }
        }
        return seen;
    }

    private static List<Object> partsOf(Object object) throws IllegalAccessException {
        var parts = new ArrayList<Object>();
        if (object instanceof Object[] array) parts.addAll(Arrays.asList(array));
        if (object instanceof Collection<?> all) parts.addAll(all);
        if (object instanceof Map<?, ?> map) {
            parts.addAll(map.keySet());
            parts.addAll(map.values());
        }
        for (Class<?> type = object.getClass();
                type.getName().startsWith("org.hollowmere");
                type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (Modifier.isStatic(field.getModifiers()) || field.getType().isPrimitive()) continue;
                field.setAccessible(true);
                parts.add(field.get(object));
            }
        }
        return parts;
    }
}
