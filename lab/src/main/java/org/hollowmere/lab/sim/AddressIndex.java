package org.hollowmere.lab.sim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Names;
import org.hollowmere.lab.scenario.Plan;

/** Which router or destination an address belongs to. Only the lab reads it. */
final class AddressIndex implements Names {
    private final Plan plan;
    private final Addresses routers;
    private final List<Address> addresses;
    private final Map<Address, Integer> destinations = new HashMap<>();

    AddressIndex(Plan plan, Addresses routers, Crypto crypto) {
        this.plan = plan;
        this.routers = routers;
        this.addresses = IntStream.range(0, plan.destinationCount())
                .mapToObj(destination -> plan.destinationKeys(destination).address(crypto))
                .toList();
        for (int number = 0; number < addresses.size(); number++)
            destinations.putIfAbsent(addresses.get(number), number);
    }

    /** By destination. */
    List<Address> addresses() {
        return addresses;
    }

    @Override
    public int router(Endpoint endpoint) {
        return routers.owner(endpoint);
    }

    @Override
    public int destination(Address address) {
        return destinations.getOrDefault(address, HistoryWriter.NOBODY);
    }

    @Override
    public int destinationIn(Address address, Slot slot) {
        return plan.slotsOf(destination(address)).get(slot.number());
    }

    @Override
    public int destinationOn(Address address, int router) {
        List<Integer> slots = plan.slotsOf(destination(address));
        return slots.stream()
                .skip(1)
                .filter(each -> plan.hostOf(each) == router)
                .findFirst()
                .orElse(slots.getFirst());
    }
}
