package org.hollowmere.lab.transfer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.lab.scenario.SeededRandom;
import org.hollowmere.store.group.Seating;
import org.hollowmere.text.Problem;

/**
 * Who does what, drawn from the scenario's seed. None is a floodfill.
 *
 * @param hosts of the newsroom and the mailboxes, on the widest lines
 * @param source the router whose line a source takes
 * @param desk likewise
 */
record Cast(List<Pair> pairs, List<PlannedRouter> hosts, PlannedRouter source, PlannedRouter desk) {
    record Pair(PlannedRouter sender, PlannedRouter receiver) {}

    /** Senders are on the line of that name, and receivers on any. */
    static Cast draw(Plan plan, String line, int pairCount) throws Problem {
        RandomGenerator random = new SeededRandom(plan.scenario().seed()).stream("cast", 0);
        var free = new ArrayList<>(plan.routers().subList(0, plan.scenario().routers()));
        free.removeIf(PlannedRouter::floodfill);
        Collections.shuffle(free, random);
        var senders = new ArrayList<>(free);
        senders.removeIf(router -> !router.line().name().equals(line));
        if (senders.size() < 3 || free.size() < Seating.SEATS + 2)
            throw new Problem(
                    "Too few routers have the line '" + line + "'.", "Give another --line, or more --routers.");
        PlannedRouter source = senders.removeLast();
        PlannedRouter desk = senders.removeLast();
        free.removeAll(List.of(source, desk));
        var pairs = new ArrayList<Pair>();
        while (pairs.size() < pairCount) {
            var pair = new Pair(senders.get(pairs.size() % senders.size()), free.get(random.nextInt(free.size())));
            if (!pair.sender.equals(pair.receiver)) pairs.add(pair);
        }
        free.sort(Comparator.comparingInt(router -> -router.line().upKbit()));
        return new Cast(pairs, List.copyOf(free.subList(0, Seating.SEATS)), source, desk);
    }
}
