package org.hollowmere.lab.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.hollowmere.lab.scenario.Floor.Percentiles;
import org.hollowmere.lab.scenario.Line.Quality;
import org.hollowmere.lab.scenario.Scenario.Event;
import org.hollowmere.lab.scenario.Scenario.Network;
import org.hollowmere.lab.scenario.Scenario.Traffic;

/** Draws the waits of a {@link Floor}. */
final class FloorSampler {
    private static final int SAMPLES = 200_000;

    /** Of a conversation's messages, so that one which never ends has a floor too. */
    private static final int MAX_EARLIER = 50;

    private static final int RELAYS_EACH_WAY = 6;
    /** A receipt, or a lookup or its answer. */
    private static final int CONTROL_BYTES = 64;

    /** Beside the distance, a shorter message's time on a line counts for little. */
    private static final int LONG_MESSAGE_BYTES = 64 << 10;

    private static final int MAX_PAYLOAD = Quality.DEFAULT.mtu() - Line.IP_AND_UDP_HEADERS;

    private final Scenario scenario;
    private final Network network;
    private final boolean countsTransmissionAndLoss;
    private final boolean countsLongMessages;
    private final List<Line> relayLines;
    private final List<Event> degradations;
    private final RandomGenerator random = new SplittableRandom(0);
    /** Apart from {@link #random}, so that lines with no delay of their own leave the floor exactly as it is. */
    private final RandomGenerator lineRandom = new SplittableRandom(1);

    private final RandomGenerator changeRandom = new SplittableRandom(2);
    private final RandomGenerator queueRandom = new SplittableRandom(3);

    /** When the message that is being drawn was sent, from the start of the traffic. */
    private long sentAt;

    /** {@code extraDelay} and {@code loss} are those of the degradations in force; a negative loss is the network's. */
    private record Host(int region, Line line, int upKbit, double extraDelay, double loss) {}

    private record Link(Host from, Host to, double delay) {}

    FloorSampler(Scenario scenario, boolean countsTransmissionAndLoss) {
        this.scenario = scenario;
        this.network = scenario.network();
        this.countsTransmissionAndLoss = countsTransmissionAndLoss;
        this.countsLongMessages = !countsTransmissionAndLoss
                && scenario.traffic().sizes().stream().anyMatch(size -> size.max() > LONG_MESSAGE_BYTES);
        List<Line> open = network.lines().stream()
                .filter(line -> !line.hasNat() && line.share() > 0)
                .toList();
        this.relayLines = open.isEmpty() ? network.lines().subList(0, 1) : open;
        this.degradations = scenario.events().stream()
                .filter(event -> countsTransmissionAndLoss && event.onset() instanceof Change.Degrade)
                .toList();
    }

    Percentiles percentiles(double firstContactShare) {
        long[] waits = new long[SAMPLES];
        for (int i = 0; i < SAMPLES; i++) {
            sentAt = (long) (changeRandom.nextDouble() * (double) scenario.durationMillis());
            Host sender = host(network.lines());
            Host target = host(network.lines());
            int bytes = scenario.traffic().drawSize(lineRandom);
            double wait =
                    trip(sender, RELAYS_EACH_WAY, target, bytes) + trip(target, RELAYS_EACH_WAY, sender, CONTROL_BYTES);
            boolean isFirst = random.nextDouble() < firstContactShare;
            if (isFirst) wait += trip(sender, RELAYS_EACH_WAY + 1, sender, CONTROL_BYTES);
            if (countsLongMessages) {
                int kbit = Math.min(sender.upKbit(), target.line().downKbit());
                wait += longMessageMillis(bytes, kbit) + (isFirst ? 0 : queueMillis(kbit));
            }
            waits[i] = Math.round(wait);
        }
        Arrays.sort(waits);
        return new Percentiles(waits[SAMPLES / 2], waits[SAMPLES * 9 / 10], waits[SAMPLES * 99 / 100]);
    }

    private static double longMessageMillis(int bytes, int kbit) {
        return bytes > LONG_MESSAGE_BYTES ? 8.0 * bytes / kbit : 0;
    }

    /** How long a further message waits behind the earlier ones of its conversation, by Lindley's recursion. */
    private double queueMillis(int kbit) {
        Traffic traffic = scenario.traffic();
        double queue = 0;
        int earlier = 0;
        do {
            queue += longMessageMillis(traffic.drawSize(queueRandom), kbit);
            queue = Math.max(0, queue - traffic.gapMillis() * SeededRandom.exponential(queueRandom));
        } while (++earlier < MAX_EARLIER && queueRandom.nextDouble() * traffic.messagesPerConversation() >= 1);
        return queue;
    }

    private Host host(List<Line> lines) {
        Line line = lines.size() == 1 ? lines.getFirst() : lines.get(SeededRandom.byShare(lines, lineRandom));
        var host = new Host(SeededRandom.byShare(network.regions(), random), line, line.upKbit(), 0, -1);
        for (Event event : degradations) host = degraded(host, event);
        return host;
    }

    /** The host as it is when the message is sent, if the event has picked it. */
    private Host degraded(Host host, Event event) {
        double share = (double) event.pick().countAmong(scenario.routers()) / scenario.routers();
        long elapsed = sentAt - event.at() - changeRandom.nextLong(event.pick().over() + 1);
        if (changeRandom.nextDouble() >= share
                || elapsed < 0
                || elapsed >= event.lasts().orElseThrow()) return host;
        Change.Degrade change = Ramp.after(scenario, event, host.line(), elapsed);
        return new Host(
                host.region(),
                host.line(),
                change.upKbit().orElse(host.upKbit()),
                host.extraDelay() + change.delayMillis(),
                change.loss().orElse(host.loss()));
    }

    private double trip(Host from, int stops, Host to, int bytes) {
        List<Link> path = new ArrayList<>();
        double delay = 0;
        Host here = from;
        for (int stop = 0; stop <= stops; stop++) {
            Host next = stop == stops ? to : host(relayLines);
            double between = network.rttMillis()[here.region()][next.region()] / 2
                    + random.nextDouble() * network.jitterMillis()
                    + here.extraDelay()
                    + next.extraDelay();
            double oneWay =
                    between + delay(here.line().quality()) + delay(next.line().quality());
            path.add(new Link(here, next, oneWay));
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
            first += bits / link.from().upKbit() + bits / link.to().line().downKbit();
            spacing = Math.max(
                    spacing,
                    bits / Math.min(link.from().upKbit(), link.to().line().downKbit()));
        }
        double latest = 0;
        for (int packet = 0; packet < packets; packet++) latest = Math.max(latest, packet * spacing + repairs(path));
        return first + latest;
    }

    private double repairs(List<Link> path) {
        double delay = 0;
        for (Link link : path) {
            double degradedLoss = Math.max(link.from().loss(), link.to().loss());
            double arrives = (1 - (degradedLoss < 0 ? network.loss() : degradedLoss))
                    * (1 - link.from().line().quality().loss())
                    * (1 - link.to().line().quality().loss());
            while (lineRandom.nextDouble() >= arrives) delay += 2 * link.delay();
        }
        return delay;
    }
}
