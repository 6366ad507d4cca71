package org.hollowmere.lab.sim;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.hollowmere.core.stream.Message;
import org.hollowmere.lab.scenario.BadScenario;
import org.hollowmere.lab.scenario.Scenario;
import org.hollowmere.lab.scenario.ScenarioReader;
import org.hollowmere.lab.scenario.SeededRandom;

/**
 * A small network with no faults, drawn from a seed, in which an application offers more than can be carried at once: parallel
 * long messages, many short ones, a list of mostly dead addresses, or a flood for a slow reader.
 */
final class RandomLoad {
    private static final String WHY = "Bursts from or to a narrow line, with no fault.";

    /** The second burst finds the first over, and its sender idle. */
    private static final int SECONDS_FOR_A_BURST = 120;

    /** No message needs longer than this by itself, at the nominal rate of the narrowest line on its way. */
    private static final int LONGEST_MESSAGE_SECONDS = 15;

    private final RandomGenerator random;

    private RandomLoad(long seed) {
        random = new SeededRandom(seed).stream("loads");
    }

    static Scenario draw(long seed) {
        try {
            return ScenarioReader.parse(new RandomLoad(seed).file(seed).toString(), Map.of());
        } catch (BadScenario e) {
            throw new IllegalStateException("seed " + seed + " drew a bad scenario", e);
        }
    }

    /** Its applications are well behaved, so that every failure is the routers'. */
    static boolean drew(Scenario scenario) {
        return scenario.why().equals(WHY);
    }

    private ObjectNode file(long seed) {
        int bursts = random.nextInt(1, 3);
        ObjectNode file = JsonNodeFactory.instance
                .objectNode()
                .put("name", "loads-" + seed)
                .put("why", WHY)
                .put("seed", seed)
                .put("routers", random.nextInt(24, 37))
                .put("floodfill_share", 0.3)
                .put("destinations_per_router", 1)
                .put("warmup_s", 90)
                .put("duration_s", SECONDS_FOR_A_BURST * (bursts - 1) + 60);
        int narrowKbit = oneOf(128, 256, 500, 1000, 4000, 20_000);
        int relayKbit = oneOf(8000, 100_000);
        network(file.putObject("network"), narrowKbit, relayKbit);
        traffic(file.putObject("traffic"));
        ArrayNode events = file.putArray("events");
        for (int i = 0; i < bursts; i++) {
            burst(events.addObject().put("at_s", 5 + SECONDS_FOR_A_BURST * i), Math.min(narrowKbit, relayKbit / 2));
        }
        return file;
    }

    private void network(ObjectNode network, int narrowKbit, int relayKbit) {
        network.putArray("regions").addObject().put("name", "all").put("share", 1);
        network.putArray("rtt_ms").addArray().add(oneOf(10, 40, 120));
        network.put("jitter_ms", oneOf(0, 5)).put("loss", oneOf(0.0, 0.005));
        ArrayNode lines = network.putArray("lines");
        line(lines, "server", 0.5, 100_000, false);
        line(lines, "home", 0.25, relayKbit, false);
        line(lines, "narrow", 0.25, narrowKbit, true)
                .put("role", "unlisted")
                .put("down_kbit", narrowKbit * oneOf(1, 4))
                .put("told", random.nextBoolean());
    }

    private static ObjectNode line(ArrayNode lines, String name, double share, int upKbit, boolean nat) {
        return lines.addObject()
                .put("name", name)
                .put("share", share)
                .put("up_kbit", upKbit)
                .put("nat", nat);
    }

    private void traffic(ObjectNode traffic) {
        traffic.putArray("sizes").addObject().put("share", 1).put("min", 16).put("max", 1200);
        traffic.put("messages_per_router_minute", oneOf(1, 6))
                .put("messages_per_conversation", 4)
                .put("gap_s", 3)
                .put("zipf", 0.8)
                .put("hot_destinations", 0)
                .put("hot_share", 0);
    }

    private void burst(ObjectNode burst, int kbit) {
        boolean upload = random.nextInt(3) > 0;
        burst.put("kind", "burst").put("from", upload ? "narrow" : "server").put("to", upload ? "server" : "narrow");
        int longest = Math.min(Message.MAX_DATA, LONGEST_MESSAGE_SECONDS * kbit * 1000 / 8);
        switch (random.nextInt(5)) {
            case 0, 1 ->
                burst.put("streams", oneOf(3, 6, 20))
                        .put("peers", oneOf(1, 6))
                        .put("messages", oneOf(1, 3))
                        .put("size", longest / oneOf(1, 2, 6));
            case 2 ->
                burst.put("streams", oneOf(100, 500)).put("peers", oneOf(1, 6)).put("size", oneOf(100, 3000));
            case 3 ->
                burst.put("streams", 12)
                        .put("peers", 12)
                        .put("dead", oneOf(100, 1000, 3000))
                        .put("size", 100);
            default -> {
                int streams = oneOf(1, 2, 8);
                burst.put("streams", streams)
                        .put("senders", oneOf(1, streams))
                        .put("messages", 3000 / streams)
                        .put("size", 20)
                        .put("read_ms", oneOf(20, 80));
            }
        }
    }

    @SafeVarargs
    private <T> T oneOf(T... options) {
        return options[random.nextInt(options.length)];
    }
}
