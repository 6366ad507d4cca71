package org.hollowmere.lab.sim;

import org.hollowmere.lab.history.Inspector;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.SeededRandom;

/** What all the simulator's threads share. No router ever sees it. */
record World(
        Plan plan,
        Settings settings,
        Addresses addresses,
        AddressIndex addressIndex,
        Wires wires,
        SharedCores sharedCores,
        SharedCores returnedCores,
        SharedRouterInfos routerInfos,
        Inspector inspector) {
    static World of(Plan plan, Settings settings) {
        var addresses = new Addresses(plan);
        var addressIndex = new AddressIndex(plan, addresses, settings.newCrypto());
        var routerInfos = new SharedRouterInfos(plan.routers().size(), addresses);
        return new World(
                plan,
                settings,
                addresses,
                addressIndex,
                new Wires(plan),
                new SharedCores(plan.scenario()),
                new SharedCores(plan.scenario()),
                routerInfos,
                new Inspector(addressIndex.addresses()));
    }

    SeededRandom seededRandom() {
        return new SeededRandom(plan.scenario().seed());
    }
}
