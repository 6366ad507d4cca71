package org.hollowmere.lab.sim;

import java.net.Inet4Address;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.netdb.record.DailyKeys;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.scenario.Line;
import org.hollowmere.lab.scenario.PlannedRouter;

/**
 * Searches a relay's records for a pair that ties an unlisted router's IP address to one of its destinations: that
 * destination's lease record, and a link with the router or its peer backup. The two begin and end together.
 */
record HeldAddresses(World world, Crypto crypto, long wallClock) {
    record Pair(int destination, Kind.Trace beside) {}

    /** Among all the lease records that it holds. */
    List<Pair> pairsIn(List<Map<String, Object>> records) {
        return pairs(field(records, "lease_record", "blinded_key").collect(Collectors.toSet()), records);
    }

    List<Pair> pairsWith(BlindedKey key, List<Map<String, Object>> records) {
        return pairs(Set.of(HexFormat.of().formatHex(key.reveal())), records);
    }

    private List<Pair> pairs(Set<String> keys, List<Map<String, Object>> records) {
        if (keys.isEmpty()) return List.of();
        return Stream.of(Kind.Trace.values())
                .flatMap(trace -> field(records, Kind.code(trace), "address")
                        .map(this::routerAt)
                        .distinct()
                        .filter(router -> router != HistoryWriter.NOBODY)
                        .map(world.plan().routers()::get)
                        .filter(router -> world.settings().roleOf(router) != Line.Role.RELAY)
                        .flatMap(HeldAddresses::destinationsOf)
                        .filter(destination -> keys.contains(blindedKeyOf(destination)))
                        .map(destination -> new Pair(destination, trace)))
                .toList();
    }

    private static Stream<String> field(List<Map<String, Object>> records, String kind, String name) {
        return records.stream()
                .filter(record -> kind.equals(record.get("kind")))
                .map(record -> String.valueOf(record.get(name)));
    }

    private static Stream<Integer> destinationsOf(PlannedRouter router) {
        return IntStream.range(router.firstDestination(), router.firstDestination() + router.destinations())
                .boxed();
    }

    private int routerAt(String endpoint) {
        byte[] address = Inet4Address.ofLiteral(endpoint.substring(0, endpoint.indexOf(':')))
                .getAddress();
        return world.addresses().owner(Endpoint.ipv4(Bytes.i32(address, 0), Addresses.PORT));
    }

    private String blindedKeyOf(int destination) {
        Address address = world.addressIndex().addresses().get(destination);
        DailyKeys keys = DailyKeys.of(crypto, address, DailyKeys.day(wallClock));
        try {
            return HexFormat.of().formatHex(crypto.blind(address.reveal(), keys.blindingFactor()));
        } catch (Malformed e) {
            throw new IllegalStateException("the plan's addresses are valid keys", e);
        }
    }
}
