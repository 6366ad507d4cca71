package org.hollowmere.lab.sim;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.lab.scenario.BadScenario;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.Scenario;
import org.hollowmere.lab.scenario.ScenarioReader;
import org.hollowmere.lab.scenario.SeededRandom;

/** A small network and a schedule of faults, drawn from a seed. */
final class RandomScenario {
    private static final Instant MIDNIGHT = Instant.parse("2027-01-05T00:00:00Z");
    private static final String FULL_RELAYS = "Relays with no capacity left for tunnels, and congested lines.";
    private static final int WARMUP_SECONDS = 50;

    /** Below this, most floodfills hold hot records, and picking among all lets the plan say in advance who is left. */
    private static final int SMALL_NETWORK = 24;

    private static final int FULL_RELAYS_ONE_IN = 20;

    private final long seed;
    private final RandomGenerator random;
    private final boolean slots;
    private int routers;

    private RandomScenario(long seed, boolean slots) {
        this.slots = slots;
        this.seed = seed;
        this.random = new SeededRandom(seed).stream("explore");
    }

    static Scenario draw(long seed) {
        return drawUntilInScope(seed).getLast();
    }

    /** All but the last leave too few relays for {@link PromiseScope}. */
    static List<Scenario> drawUntilInScope(long seed) {
        return drawUntilInScope(seed, false);
    }

    static List<Scenario> drawUntilInScope(long seed, boolean slots) {
        try {
            var draws = new RandomScenario(seed, slots);
            var scenarios = new ArrayList<Scenario>();
            do {
                scenarios.add(ScenarioReader.parse(draws.file().toString(), Map.of()));
            } while (!PromiseScope.covers(new Plan(scenarios.getLast())));
            return scenarios;
        } catch (BadScenario e) {
            throw new IllegalStateException("seed " + seed + " drew a bad scenario", e);
        }
    }

    /** Whether it was drawn with too little room for all destinations' tunnels, so that some must be refused. */
    static boolean hasFullRelays(Scenario scenario) {
        return scenario.why().equals(FULL_RELAYS);
    }

    /** Blinded keys change at midnight, so many runs cross it. */
    static Settings settings(Scenario scenario, boolean standInCrypto, boolean unlisted) {
        boolean unruly = !RandomLoad.drew(scenario) && !RandomRanges.drew(scenario);
        long beforeMidnight = new SeededRandom(scenario.seed()).stream("start").nextLong(400_000);
        return new Settings(1, standInCrypto, MIDNIGHT.minusMillis(beforeMidnight), unruly, unlisted, false);
    }

    private ObjectNode file() {
        // A few runs outlast their first tunnels.
        int duration = random.nextInt(25) == 0 ? 640 : random.nextInt(40, 130);
        routers = random.nextBoolean()
                ? random.nextInt(PromiseScope.MIN_REACHABLE, SMALL_NETWORK)
                : random.nextInt(SMALL_NETWORK, 41);
        ObjectNode file = JsonNodeFactory.instance
                .objectNode()
                .put("name", "explore-" + seed)
                .put(
                        "why",
                        "A small network and random faults, with some applications that acknowledge late or never, or close streams at random.")
                .put("seed", seed)
                .put("routers", routers)
                .put("floodfill_share", oneOf(0.06, 0.25, 0.35))
                .put("destinations_per_router", oneOf(0.5, 1.0, 1.5))
                .put("warmup_s", WARMUP_SECONDS)
                .put("duration_s", duration)
                .put("churn_per_hour", oneOf(0.0, 0.5, 3.0));
        network(file.putObject("network"));
        traffic(file.putObject("traffic"));
        ArrayNode events = file.putArray("events");
        boolean outage = random.nextInt(3) == 0;
        if (outage) outage(events, file.get("floodfill_share").asDouble(), duration);
        for (int left = outage ? random.nextInt(3) : random.nextInt(1, 7); left > 0; left--)
            event(events.addObject(), duration);
        if (slots) slots(file, duration);
        if (new SeededRandom(seed).stream("full relays").nextInt(FULL_RELAYS_ONE_IN) == 0) fullRelays(file);
        return file;
    }

    /**
     * For promise 5: lines so narrow that relays run out of room for tunnels, and a surge that congests them for longer
     * than traffic keeps a tunnel active. It replaces the other faults, since a restart would find no room to build in.
     */
    private void fullRelays(ObjectNode file) {
        int duration = oneOf(90, 180);
        file.put("why", FULL_RELAYS)
                .put("duration_s", duration)
                .put("destinations_per_router", oneOf(1.5, 3.0))
                .put("churn_per_hour", 0.0);
        ArrayNode lines = file.withObjectProperty("network").putArray("lines");
        line(lines, "server", 0.3, oneOf(500, 2000), false);
        line(lines, "home-open", 0.7, oneOf(200, 400), false);
        ArrayNode events = file.putArray("events");
        events.addObject()
                .put("at_s", 5)
                .put("kind", "surge")
                .put("for_s", duration - 5)
                .put("factor", oneOf(3, 10, 30));
        pick(events.addObject().put("at_s", random.nextInt(5, 40)).put("kind", "degrade"), 0.5)
                .put("for_s", duration)
                .put("loss", oneOf(0.0, 0.05))
                .put("up_kbit", oneOf(50, 100, 200));
        pick(events.addObject().put("at_s", random.nextInt(40)).put("kind", "betray"), 0.15)
                .put("how", "flood_builds");
    }

    /** Several routers serve the one hot address, and suffer further faults, one or a few at a time. */
    private void slots(ObjectNode file, int duration) {
        int count = oneOf(2, 2, 3, Slot.COUNT);
        file.withObjectProperty("traffic")
                .put("hot_destinations", count)
                .put("hot_slots", count)
                .put("hot_share", 0.7);
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            ObjectNode event = file.withArrayProperty("events").addObject();
            event(event, duration, oneOf("kill", "pause", "partition", "degrade"));
            event.put("who", "hot_hosts").put("count", random.nextInt(1, count)).remove("share");
        }
    }

    /** Half of the routers die for good, or all floodfills, or both. Then one of the rest restarts. */
    private void outage(ArrayNode events, double floodfillShare, int duration) {
        int at = random.nextInt(5, duration - 25);
        int floodfills = Plan.floodfillsAmong(routers, floodfillShare);
        int others = oneOf(routers / 2, routers / 2, 0, routers / 2 - floodfills);
        if (others < routers / 2) kill(events, at).put("who", "floodfills").put("share", 1.0);
        if (others > 0) kill(events, at + 0.001).put("count", others);
        kill(events, at + oneOf(0.002, 1.0, 5.0, 20.0))
                .put("count", 1)
                .put("back_after_s", oneOf(0.3, 2.0, 10.0))
                .put("disk", oneOf("kept", "kept", "old", "empty"));
    }

    private static ObjectNode kill(ArrayNode events, double at) {
        return events.addObject().put("at_s", at).put("kind", "kill");
    }

    private void network(ObjectNode network) {
        ArrayNode regions = network.putArray("regions");
        regions.addObject().put("name", "near").put("share", 0.7);
        regions.addObject().put("name", "far").put("share", 0.3);
        int across = oneOf(20, 100, 300);
        ArrayNode roundTrips = network.putArray("rtt_ms");
        roundTrips.addArray().add(oneOf(10, 30)).add(across);
        roundTrips.addArray().add(across).add(oneOf(10, 70));
        network.put("jitter_ms", oneOf(0, 5, 60)).put("loss", oneOf(0.0, 0.005, 0.03));
        ArrayNode lines = network.putArray("lines");
        line(lines, "server", 0.4, 100_000, false);
        line(lines, "home-open", 0.3, oneOf(1000, 8000), false);
        line(lines, "home-nat", oneOf(0.0, 0.3), oneOf(1000, 4000), true);
    }

    static ObjectNode line(ArrayNode lines, String name, double share, int upKbit, boolean nat) {
        return lines.addObject()
                .put("name", name)
                .put("share", share)
                .put("up_kbit", upKbit)
                .put("nat", nat);
    }

    private void traffic(ObjectNode traffic) {
        ArrayNode sizes = traffic.putArray("sizes");
        sizes.addObject().put("share", 0.9).put("min", 16).put("max", 1200);
        sizes.addObject().put("share", 0.1).put("min", 1200).put("max", 10_000);
        sizes.addObject().put("share", oneOf(0.0, 0.003)).put("min", 100_000).put("max", 1 << 20);
        traffic.put("messages_per_router_minute", oneOf(10, 30, 60))
                .put("messages_per_conversation", oneOf(1, 4, 30))
                .put("gap_s", oneOf(0.05, 3.0, 20.0))
                .put("zipf", 0.8)
                .put("hot_destinations", 2)
                .put("hot_share", oneOf(0.0, 0.5))
                .put("dead_share", 0.1);
    }

    private void event(ObjectNode event, int duration) {
        event(
                event,
                duration,
                oneOf("kill", "kill", "kill", "pause", "partition", "degrade", "skew", "betray", "surge"));
    }

    private void event(ObjectNode event, int duration, String kind) {
        event.put("at_s", random.nextInt(duration * 1000) / 1000.0).put("kind", kind);
        switch (kind) {
            case "kill" -> {
                boolean comesBack = random.nextInt(4) > 0;
                pick(event, comesBack ? 0.5 : 0.2);
                if (comesBack) {
                    event.put("back_after_s", oneOf(0.0, 0.3, 2.0, 10.0, 35.0))
                            .put("disk", oneOf("kept", "old", "empty"));
                }
            }
            case "pause" -> pick(event, 0.4).put("for_s", length());
            case "partition" -> pick(event, 0.4).put("for_s", length()).put("one_way", random.nextBoolean());
            case "degrade" -> {
                pick(event, 0.4)
                        .put("for_s", length())
                        .put("loss", oneOf(0.02, 0.1, 0.2))
                        .put("delay_ms", oneOf(0, 50, 200));
                if (random.nextInt(3) == 0) event.put("up_kbit", 500);
            }
            case "skew" -> pick(event, 0.2).put("by_s", oneOf(2, 7, 40, 3600, 90_000) * oneOf(1, -1));
            case "betray" -> pick(event, 0.15).put("how", oneOf("drop", "stale", "deny", "replay", "flood_builds"));
            default -> event.put("for_s", oneOf(2, 10, 20)).put("factor", oneOf(3, 10));
        }
    }

    private ObjectNode pick(ObjectNode event, double mostShare) {
        String who = oneOf("any", "any", "any", "floodfills", "hot_hosts", "hot_floodfills", "region:far");
        if (who.equals("hot_floodfills") && routers < SMALL_NETWORK) who = "floodfills";
        double share =
                who.equals("hot_hosts") ? oneOf(0.5, 1.0) : random.nextInt(5, (int) (100 * mostShare) + 1) / 100.0;
        return event.put("who", who).put("share", share).put("over_s", oneOf(0, 0, 15));
    }

    /** Either side of the protocol's limits: a link's timeout, a lease set's 30 s and a message's 60 s. */
    private double length() {
        return oneOf(0.5, 3.0, 12.0, 28.0, 40.0, 58.0, 70.0);
    }

    @SafeVarargs
    private <T> T oneOf(T... options) {
        return options[random.nextInt(options.length)];
    }
}
