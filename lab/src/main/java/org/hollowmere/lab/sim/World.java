package org.hollowmere.lab.sim;

import org.hollowmere.lab.history.Inspector;
import org.hollowmere.lab.scenario.Dice;
import org.hollowmere.lab.scenario.Plan;

/** What all the simulator's threads share. No router ever sees it. */
record World(
        Plan plan,
        Settings settings,
        Addresses addresses,
        Directory directory,
        Wires wires,
        SharedCards cards,
        Inspector inspector) {
    static World of(Plan plan, Settings settings) {
        var addresses = new Addresses(plan);
        var directory = new Directory(plan, addresses, settings.newCrypto());
        var cards = new SharedCards(plan.routers().size(), addresses);
        return new World(
                plan, settings, addresses, directory, new Wires(plan), cards, new Inspector(directory.addresses()));
    }

    Dice dice() {
        return new Dice(plan.scenario().seed());
    }
}
