package org.hollowmere.lab.sim;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Names;
import org.hollowmere.lab.scenario.Plan;

/**
 * Everyone's addresses. Routers have public ones, each in a /16 of its own until those run out. Only the lab reads it.
 */
final class Directory implements Names {
    private static final int PORT = 7117;
    private static final int[] SUBNETS = IntStream.range(0, 1 << 16)
            .filter(prefix -> Internet.PUBLIC.mayDial(Endpoint.ipv4(prefix << 16 | 1, PORT)))
            .toArray();
    private static final int[] SUBNET_NUMBERS = IntStream.range(0, 1 << 16)
            .map(prefix -> Arrays.binarySearch(SUBNETS, prefix))
            .toArray();

    private final int routers;
    private final List<Address> addresses;
    private final Map<Address, Integer> destinations = new HashMap<>();

    Directory(Plan plan, Crypto crypto) {
        this.routers = plan.routers().size();
        this.addresses = IntStream.range(0, plan.destinationCount())
                .mapToObj(destination -> plan.destinationKeys(destination).address(crypto))
                .toList();
        for (Address address : addresses) destinations.put(address, destinations.size());
    }

    static Endpoint endpoint(int router) {
        return Endpoint.ipv4(SUBNETS[router % SUBNETS.length] << 16 | 1 + router / SUBNETS.length, PORT);
    }

    /** By destination. */
    List<Address> addresses() {
        return addresses;
    }

    @Override
    public int router(Endpoint endpoint) {
        int subnet = SUBNET_NUMBERS[(int) endpoint.low() >>> 16];
        long router = ((endpoint.low() & 0xffff) - 1) * SUBNETS.length + subnet;
        boolean exists = endpoint.isIpv4() && endpoint.port() == PORT && subnet >= 0 && router >= 0 && router < routers;
        return exists ? (int) router : HistoryWriter.NOBODY;
    }

    @Override
    public int destination(Address address) {
        return destinations.getOrDefault(address, HistoryWriter.NOBODY);
    }
}
