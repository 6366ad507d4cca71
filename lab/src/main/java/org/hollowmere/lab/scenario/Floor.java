package org.hollowmere.lab.scenario;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.hollowmere.lab.scenario.Line.Quality;
import org.hollowmere.lab.scenario.Scenario.Network;

/**
 * The waits that propagation alone would cost, in milliseconds: one try over uniformly random three-hop tunnels, with
 * no loss, queues, handshakes or computing. That is 7 links out and 7 back, and for a first contact 8 more to ask a
 * floodfill through the sender's own tunnels. The lines' own delay, jitter and stalls count, and hops are on lines
 * without NAT.
 */
public record Floor(Percentiles all, Percentiles firstContact, Percentiles followUp) {
    private static final int SAMPLES = 200_000;
    private static final int RELAYS_EACH_WAY = 6;

    public record Percentiles(long p50, long p90, long p99) {}

    public static Floor of(Scenario scenario) {
        var sampler = new Sampler(scenario.network());
        return new Floor(
                sampler.percentiles(1 / scenario.traffic().messagesPerConversation()),
                sampler.percentiles(1),
                sampler.percentiles(0));
    }

    private record Host(int region, Line line) {}

    private static final class Sampler {
        private final Network network;
        private final List<Line> relayLines;
        private final RandomGenerator random = new SplittableRandom(0);
        /** Apart from {@link #random}, so that lines with no delay of their own leave the floor exactly as it is. */
        private final RandomGenerator lineRandom = new SplittableRandom(1);

        Sampler(Network network) {
            this.network = network;
            List<Line> open = network.lines().stream()
                    .filter(line -> !line.hasNat() && line.share() > 0)
                    .toList();
            this.relayLines = open.isEmpty() ? network.lines().subList(0, 1) : open;
        }

        Percentiles percentiles(double firstContactShare) {
            long[] waits = new long[SAMPLES];
            for (int i = 0; i < SAMPLES; i++) {
                Host sender = host(network.lines());
                Host target = host(network.lines());
                double wait = trip(sender, RELAYS_EACH_WAY, target) + trip(target, RELAYS_EACH_WAY, sender);
                if (random.nextDouble() < firstContactShare) wait += trip(sender, RELAYS_EACH_WAY + 1, sender);
                waits[i] = Math.round(wait);
            }
            Arrays.sort(waits);
            return new Percentiles(waits[SAMPLES / 2], waits[SAMPLES * 9 / 10], waits[SAMPLES * 99 / 100]);
        }

        private Host host(List<Line> lines) {
            Line line = lines.size() == 1 ? lines.getFirst() : lines.get(Dice.byShare(lines, lineRandom));
            return new Host(Dice.byShare(network.regions(), random), line);
        }

        private double trip(Host from, int stops, Host to) {
            double delay = 0;
            Host here = from;
            for (int stop = 0; stop <= stops; stop++) {
                Host next = stop == stops ? to : host(relayLines);
                delay += network.rttMillis()[here.region()][next.region()] / 2
                        + random.nextDouble() * network.jitterMillis();
                delay += access(here.line().quality()) + access(next.line().quality());
                here = next;
            }
            return delay;
        }

        private double access(Quality line) {
            boolean stalled = lineRandom.nextDouble() < line.stallMillis() / line.stallEveryMillis();
            return line.delayMillis()
                    + lineRandom.nextDouble() * line.jitterMillis()
                    + (stalled ? lineRandom.nextDouble() * line.stallMillis() : 0);
        }
    }
}
