package org.hollowmere.lab.scenario;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.hollowmere.lab.scenario.Scenario.Network;

/**
 * The waits that propagation alone would cost, in milliseconds: one try over uniformly random three-hop tunnels, with
 * no loss, queues, handshakes or computing. That is 7 links out and 7 back, and for a first contact 8 more to ask a
 * floodfill through the sender's own tunnels.
 */
public record Floor(Percentiles all, Percentiles firstContact, Percentiles followUp) {
    private static final int SAMPLES = 200_000;
    private static final int RELAYS_EACH_WAY = 6;

    public record Percentiles(long p50, long p90, long p99) {}

    public static Floor of(Scenario scenario) {
        var random = new SplittableRandom(0);
        Network network = scenario.network();
        return new Floor(
                sample(network, 1 / scenario.traffic().messagesPerConversation(), random),
                sample(network, 1, random),
                sample(network, 0, random));
    }

    private static Percentiles sample(Network network, double firstContactShare, RandomGenerator random) {
        long[] waits = new long[SAMPLES];
        for (int i = 0; i < SAMPLES; i++) {
            int sender = Dice.byShare(network.regions(), random);
            int target = Dice.byShare(network.regions(), random);
            double wait = trip(network, sender, RELAYS_EACH_WAY, target, random)
                    + trip(network, target, RELAYS_EACH_WAY, sender, random);
            if (random.nextDouble() < firstContactShare) {
                wait += trip(network, sender, RELAYS_EACH_WAY + 1, sender, random);
            }
            waits[i] = Math.round(wait);
        }
        Arrays.sort(waits);
        return new Percentiles(waits[SAMPLES / 2], waits[SAMPLES * 9 / 10], waits[SAMPLES * 99 / 100]);
    }

    private static double trip(Network network, int from, int stops, int to, RandomGenerator random) {
        double delay = 0;
        int here = from;
        for (int stop = 0; stop <= stops; stop++) {
            int next = stop == stops ? to : Dice.byShare(network.regions(), random);
            delay += network.rttMillis()[here][next] / 2 + random.nextDouble() * network.jitterMillis();
            here = next;
        }
        return delay;
    }
}
