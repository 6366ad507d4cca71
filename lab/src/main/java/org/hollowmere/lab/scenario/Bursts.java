package org.hollowmere.lab.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.hollowmere.lab.scenario.Conversation.Kind;
import org.hollowmere.lab.scenario.Scenario.Burst;

/** The conversations of a scenario's bursts, in each of which a few applications offer much at one moment. */
final class Bursts {
    private final List<Conversation> conversations = new ArrayList<>();

    Bursts(Scenario scenario, List<PlannedRouter> routers) {
        for (int number = 0; number < scenario.bursts().size(); number++) {
            Burst burst = scenario.bursts().get(number);
            RandomGenerator random = new SeededRandom(scenario.seed()).stream("burst", number);
            List<PlannedRouter> candidates = routers.subList(0, scenario.routers()).stream()
                    .filter(router -> router.destinations() > 0)
                    .collect(Collectors.toCollection(ArrayList::new));
            Collections.shuffle(candidates, random);
            List<Integer> senders = take(candidates, burst.from(), burst.senders());
            candidates.removeIf(router -> !router.line().published());
            List<Integer> peers = take(candidates, burst.to(), burst.peers());
            if (senders.isEmpty() || peers.isEmpty()) continue;
            add(number, burst, scenario.warmupMillis() + burst.at(), senders, peers, random);
        }
    }

    List<Conversation> from(PlannedRouter router) {
        return conversations.stream()
                .filter(conversation -> conversation.from() == router.firstDestination() && router.destinations() > 0)
                .toList();
    }

    /** Live and dead addresses are mixed at random, as on a mailing list. */
    private void add(
            int number, Burst burst, long at, List<Integer> senders, List<Integer> peers, RandomGenerator random) {
        List<Integer> targets = new ArrayList<>(Collections.nCopies(burst.dead(), Conversation.NOBODY));
        for (int stream = 0; stream < burst.streams(); stream++) targets.add(peers.get(stream % peers.size()));
        Collections.shuffle(targets, random);
        for (int stream = 0; stream < targets.size(); stream++) {
            int to = targets.get(stream);
            long[] times = new long[to == Conversation.NOBODY ? 1 : burst.messages()];
            int[] sizes = new int[times.length];
            Arrays.fill(times, at);
            Arrays.fill(sizes, burst.size());
            conversations.add(new Conversation(
                    Conversation.idInBurst(number, stream),
                    to == Conversation.NOBODY ? Kind.DEAD : Kind.MEASURED,
                    senders.get(stream % senders.size()),
                    to,
                    times,
                    sizes));
        }
    }

    /** Removes up to so many routers on that line, and returns the first destination of each. */
    private static List<Integer> take(List<PlannedRouter> candidates, String line, int count) {
        List<PlannedRouter> taken = candidates.stream()
                .filter(router -> router.line().name().equals(line))
                .limit(count)
                .toList();
        candidates.removeAll(taken);
        return taken.stream().map(PlannedRouter::firstDestination).toList();
    }
}
