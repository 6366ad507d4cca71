package org.hollowmere.lab.sim;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.lab.check.FormationCheck;
import org.hollowmere.lab.scenario.BadScenario;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.Scenario;
import org.hollowmere.lab.scenario.ScenarioReader;
import org.hollowmere.lab.scenario.SeededRandom;

/**
 * A small network, drawn from a seed, whose servers crowd into one to three hosting ranges of any role. A range gets one
 * hop of a path at most, so the few relays at home hold the rest. They have room for one tunnel each way in every pool, and often
 * not for two. Part of a range, or all of it, may fail.
 */
final class RandomRanges {
    private static final String WHY = "Servers in a few hosting ranges, and home relays with little room for tunnels.";

    /** One each way, in each of a published destination's two pools. */
    private static final int TUNNELS_NEEDED = 4;

    private static final int MAX_DESTINATIONS_PER_ROUTER = 5;
    private static final int DURATION_SECONDS = 100;

    private final RandomGenerator random;

    private RandomRanges(long seed) {
        random = new SeededRandom(seed).stream("ranges");
    }

    /** It draws again until the homes alone span the subnets that a network needs, so that any range may fail. */
    static Scenario draw(long seed) {
        var draws = new RandomRanges(seed);
        while (true) {
            int homeKbit = draws.oneOf(1500, 2000, 3000);
            ObjectNode file = draws.file(seed, homeKbit);
            var plan = new Plan(parse(file));
            long homes = count(plan, "home"::equals);
            if (homes < FormationCheck.MIN_SUBNETS) continue;
            file.withArrayProperty("events").forEach(event -> killIfLargerSide((ObjectNode) event, plan));
            return parse(draws.fill(file, homes, homeKbit));
        }
    }

    /** Its applications are well behaved and its relays have room, so every message between spared routers must arrive. */
    static boolean drew(Scenario scenario) {
        return scenario.why().equals(WHY);
    }

    /** The larger side of a partition must go on working, which one subnet cannot. */
    private static void killIfLargerSide(ObjectNode event, Plan plan) {
        if (!event.has("for_s")) return;
        double cut = event.get("share").asDouble()
                * count(plan, line -> event.get("who").asText().equals("line:" + line));
        if (2 * cut < count(plan, line -> !line.equals("laptop"))) return;
        event.put("kind", "kill").put("disk", "kept").set("back_after_s", event.remove("for_s"));
    }

    private static long count(Plan plan, Predicate<String> lineName) {
        return plan.routers().stream()
                .filter(router -> lineName.test(router.line().name()))
                .count();
    }

    private static Scenario parse(ObjectNode file) {
        try {
            return ScenarioReader.parse(file.toString(), Map.of());
        } catch (BadScenario e) {
            throw new IllegalStateException("seed " + file.get("seed") + " drew a bad scenario", e);
        }
    }

    /** A third of the homes may be all that a role has. The tunnels that are needed take part of their room. */
    private ObjectNode fill(ObjectNode file, long homes, int homeKbit) {
        double room = Math.min(homes / 3, 6) * homeKbit * RateClass.RESERVABLE_SHARE / RateClass.CHAT.kbit();
        double destinations = oneOf(0.4, 0.6, 0.8) * room / TUNNELS_NEEDED;
        return file.put(
                "destinations_per_router",
                Math.min(
                        MAX_DESTINATIONS_PER_ROUTER,
                        destinations / file.get("routers").asInt()));
    }

    private ObjectNode file(long seed, int homeKbit) {
        ObjectNode file = JsonNodeFactory.instance
                .objectNode()
                .put("name", "ranges-" + seed)
                .put("why", WHY)
                .put("seed", seed)
                .put("routers", random.nextInt(30, 49))
                .put("floodfill_share", oneOf(0.06, 0.25))
                .put("destinations_per_router", 1)
                .put("warmup_s", 95)
                .put("duration_s", DURATION_SECONDS);
        int ranges = oneOf(1, 1, 2, 3);
        network(file.putObject("network"), ranges, homeKbit);
        traffic(file.putObject("traffic"));
        ArrayNode events = file.putArray("events");
        if (random.nextInt(3) > 0) outage(events.addObject().put("who", "line:range-" + random.nextInt(ranges)));
        return file;
    }

    /** The plan's floodfills are on the first line, so they are all in one range. */
    private void network(ObjectNode network, int ranges, int homeKbit) {
        network.putArray("regions").addObject().put("name", "all").put("share", 1);
        network.putArray("rtt_ms").addArray().add(oneOf(20, 100));
        network.put("jitter_ms", 5).put("loss", oneOf(0.0, 0.005));
        ArrayNode lines = network.putArray("lines");
        for (int range = 0; range < ranges; range++) {
            RandomScenario.line(lines, "range-" + range, 0.45 / ranges, 100_000, false)
                    .put("per_subnet", 100)
                    .put("first_subnet", 1000 * (range + 1) + random.nextInt(1000));
        }
        RandomScenario.line(lines, "home", 0.3, homeKbit, false);
        RandomScenario.line(lines, "laptop", 0.25, 4000, true).put("role", oneOf("relay", "unlisted"));
    }

    private void traffic(ObjectNode traffic) {
        traffic.putArray("sizes").addObject().put("share", 1).put("min", 16).put("max", 1200);
        traffic.put("messages_per_router_minute", oneOf(6, 15))
                .put("messages_per_conversation", 3)
                .put("gap_s", 3)
                .put("zipf", 0.8)
                .put("hot_destinations", 0)
                .put("hot_share", 0);
    }

    private void outage(ObjectNode event) {
        double share = oneOf(0.33, 0.33, 0.67, 1.0);
        event.put("at_s", random.nextInt(5, DURATION_SECONDS / 2)).put("share", share);
        int seconds = oneOf(20, 60, 180);
        if (random.nextBoolean()) event.put("kind", "partition").put("for_s", seconds);
        else event.put("kind", "kill").put("back_after_s", seconds).put("disk", "kept");
    }

    @SafeVarargs
    private <T> T oneOf(T... options) {
        return options[random.nextInt(options.length)];
    }
}
