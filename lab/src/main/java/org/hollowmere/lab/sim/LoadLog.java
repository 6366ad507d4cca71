package org.hollowmere.lab.sim;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.hollowmere.lab.history.TrafficMeter;
import org.hollowmere.lab.history.Use;
import org.hollowmere.lab.scenario.Plan;

/**
 * Where cores are shared, writes a line of {@code load.jsonl} every five seconds: what each router that is up did in a second,
 * and what it was charged, in microseconds. The line also has the {@link Utilisation}.
 */
final class LoadLog implements Simulation.Watcher {
    private static final long EVERY_MILLIS = 5_000;

    private final Plan plan;
    private final Path file;
    private final StringBuilder lines = new StringBuilder();
    private final Utilisation utilisation = new Utilisation();
    private Tally before = new Tally();
    private long beforeAt;
    private long dueAt;
    private double slowdowns;
    private double slowdownsOfReturned;
    private int windows;

    LoadLog(Plan plan, Path directory) {
        this.plan = plan;
        file = directory.resolve("load.jsonl");
        dueAt = plan.scenario().network().cores().routersPerCore() > 0 ? plan.trafficStart() : Long.MAX_VALUE;
    }

    @Override
    public void onProgress(Simulation simulation, long now) {
        if (dueAt == Long.MAX_VALUE) return;
        slowdowns += simulation.sharedCores().slowdown(false);
        slowdownsOfReturned += simulation.returnedCores().slowdown(false);
        windows++;
        if (now < dueAt) return;

        Tally tally = simulation.tally();
        int up = simulation.routersUp();
        double routerSeconds = up * (now - beforeAt) / 1000.0;
        Map<String, Double> line = new LinkedHashMap<>();
        line.put("packets", (double) (tally.packets - before.packets));
        line.put("delivered", (double) (tally.delivered - before.delivered));
        line.put("failed", (double) (tally.failed - before.failed));
        line.put("packets_to_the_dead", (double) (tally.packetsToTheDead - before.packetsToTheDead));
        for (Cost cost : Cost.values()) {
            double micros = (tally.nanosByCost[cost.ordinal()] - before.nanosByCost[cost.ordinal()]) / 1000.0;
            line.put(name("us.", cost), micros);
            line.merge("us", micros, Double::sum);
        }
        for (Use use : Use.values()) {
            int i = use.ordinal();
            double parts = (double) (tally.packetPartsByUse[i] - before.packetPartsByUse[i]);
            line.put(name("packets.", use), parts / TrafficMeter.PARTS_PER_PACKET);
            line.put(name("datagram_hops.", use), (double) (tally.datagramsByUse[i] - before.datagramsByUse[i]));
        }
        simulation.newCounts().forEach((name, count) -> line.put(name, (double) count));
        line.replaceAll((_, total) -> Math.round(1e4 * total / routerSeconds) / 1e4);
        line.putAll(utilisation.take(simulation.used(), now - beforeAt));
        line.put("until_s", (dueAt - plan.trafficStart()) / 1000.0);
        line.put("up", (double) up);
        line.put("slowdown", slowdowns / windows);
        line.put("slowdown_of_returned", slowdownsOfReturned / windows);
        try {
            Files.writeString(
                    file,
                    lines.append(new ObjectMapper().writeValueAsString(line)).append('\n'));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        before = tally;
        beforeAt = now;
        dueAt += EVERY_MILLIS;
        slowdowns = 0;
        slowdownsOfReturned = 0;
        windows = 0;
    }

    private static String name(String prefix, Enum<?> kind) {
        return prefix + kind.name().toLowerCase(Locale.ROOT);
    }
}
