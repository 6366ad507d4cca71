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
import org.jspecify.annotations.Nullable;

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
        if (senders.size() < 3 || free.size() < Seating.SEATS + 2) throw tooFewOn(line);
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

    /** Both ends are on the line of that name. */
    static List<Pair> pairsOn(Plan plan, String line, int count, RandomGenerator random) throws Problem {
        List<PlannedRouter> ends = plan.routers().subList(0, plan.scenario().routers()).stream()
                .filter(router -> !router.floodfill() && router.line().name().equals(line))
                .toList();
        if (ends.size() < 2) throw tooFewOn(line);
        var pairs = new ArrayList<Pair>();
        while (pairs.size() < count) {
            int from = random.nextInt(ends.size());
            int to = (from + 1 + random.nextInt(ends.size() - 1)) % ends.size();
            pairs.add(new Pair(ends.get(from), ends.get(to)));
        }
        return pairs;
    }

    static String lineOrLast(Plan plan, @Nullable String line) {
        return line != null ? line : plan.scenario().network().lines().getLast().name();
    }

    private static Problem tooFewOn(String line) {
        return new Problem("Too few routers have the line '" + line + "'.", "Give another --line, or more --routers.");
    }
}
