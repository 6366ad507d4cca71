package org.hollowmere.lab.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.hollowmere.lab.scenario.Floor.Percentiles;
import org.hollowmere.lab.scenario.Line.Quality;
import org.hollowmere.lab.scenario.Scenario.Network;

/** Draws the waits of a {@link Floor}. */
final class FloorSampler {
    private static final int SAMPLES = 200_000;
    private static final int RELAYS_EACH_WAY = 6;
    /** A receipt, or a lookup or its answer. */
    private static final int CONTROL_BYTES = 64;

    private static final int MAX_PAYLOAD = Quality.DEFAULT.mtu() - Line.IP_AND_UDP_HEADERS;

    private final Scenario scenario;
    private final Network network;
    private final boolean countsTransmissionAndLoss;
    private final List<Line> relayLines;
    private final RandomGenerator random = new SplittableRandom(0);
    /** Apart from {@link #random}, so that lines with no delay of their own leave the floor exactly as it is. */
    private final RandomGenerator lineRandom = new SplittableRandom(1);

    private record Host(int region, Line line) {}

    private record Link(Line from, Line to, double delay) {}

    FloorSampler(Scenario scenario, boolean countsTransmissionAndLoss) {
        this.scenario = scenario;
        this.network = scenario.network();
        this.countsTransmissionAndLoss = countsTransmissionAndLoss;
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
            double wait =
                    trip(sender, RELAYS_EACH_WAY, target, scenario.traffic().drawSize(lineRandom))
                            + trip(target, RELAYS_EACH_WAY, sender, CONTROL_BYTES);
            if (random.nextDouble() < firstContactShare) {
                wait += trip(sender, RELAYS_EACH_WAY + 1, sender, CONTROL_BYTES);
            }
            waits[i] = Math.round(wait);
        }
        Arrays.sort(waits);
        return new Percentiles(waits[SAMPLES / 2], waits[SAMPLES * 9 / 10], waits[SAMPLES * 99 / 100]);
    }

    private Host host(List<Line> lines) {
        Line line = lines.size() == 1 ? lines.getFirst() : lines.get(Dice.byShare(lines, lineRandom));
        return new Host(Dice.byShare(network.regions(), random), line);
    }

    private double trip(Host from, int stops, Host to, int bytes) {
        List<Link> path = new ArrayList<>();
        double delay = 0;
        Host here = from;
        for (int stop = 0; stop <= stops; stop++) {
            Host next = stop == stops ? to : host(relayLines);
            double between = network.rttMillis()[here.region()][next.region()] / 2
                    + random.nextDouble() * network.jitterMillis();
            double oneWay =
                    between + delay(here.line().quality()) + delay(next.line().quality());
            path.add(new Link(here.line(), next.line(), oneWay));
            delay += oneWay + stall(here.line().quality()) + stall(next.line().quality());
            here = next;
        }
        return delay + (countsTransmissionAndLoss ? transmissionAndLoss(path, bytes) : 0);
    }

    private double delay(Quality line) {
        return line.delayMillis() + lineRandom.nextDouble() * line.jitterMillis();
    }

    private double stall(Quality line) {
        boolean stalled = lineRandom.nextDouble() < line.stallMillis() / line.stallEveryMillis();
        return stalled ? lineRandom.nextDouble() * line.stallMillis() : 0;
    }

    /** Every line stores and forwards. Packets follow each other at the pace of the slowest, and the latest counts. */
    private double transmissionAndLoss(List<Link> path, int bytes) {
        int packets = Math.ceilDiv(bytes, MAX_PAYLOAD);
        double bits = 8 * ((double) bytes / packets + Line.IP_AND_UDP_HEADERS);
        double first = 0;
        double spacing = 0;
        for (Link link : path) {
            first += bits / link.from().upKbit() + bits / link.to().downKbit();
            spacing = Math.max(
                    spacing, bits / Math.min(link.from().upKbit(), link.to().downKbit()));
        }
        double latest = 0;
        for (int packet = 0; packet < packets; packet++) latest = Math.max(latest, packet * spacing + repairs(path));
        return first + latest;
    }

    private double repairs(List<Link> path) {
        double delay = 0;
        for (Link link : path) {
            double arrives = (1 - network.loss())
                    * (1 - link.from().quality().loss())
                    * (1 - link.to().quality().loss());
            while (lineRandom.nextDouble() >= arrives) delay += 2 * link.delay();
        }
        return delay;
    }
}
