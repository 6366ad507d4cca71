package org.hollowmere.lab.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Objects;
import org.hollowmere.lab.history.Gauge;
import org.hollowmere.lab.history.Gauge.Group;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.jspecify.annotations.Nullable;

/** The sum of some machines' samples. */
final class Usage {
    private static final List<Gauge> GAUGES = List.of(Gauge.values());
    private static final List<Gauge> STATES =
            List.of(Gauge.USER_MS, Gauge.SYSTEM_MS, Gauge.INTERRUPT_MS, Gauge.STEAL_MS, Gauge.IOWAIT_MS, Gauge.IDLE_MS);
    private static final List<Gauge> PRESSURES =
            List.of(Gauge.CPU_PRESSURE_MS, Gauge.IO_PRESSURE_MS, Gauge.MEMORY_PRESSURE_MS);
    private static final List<Gauge> FLOWS =
            List.of(Gauge.UDP_SENT, Gauge.UDP_RECEIVED, Gauge.UDP_DROPPED, Gauge.DISK_READ_KB, Gauge.DISK_WRITTEN_KB);

    private final double[] sums = new double[GAUGES.size()];
    private double coreMillis;

    void add(Table samples, int row, double weight) {
        for (Gauge gauge : GAUGES) sums[gauge.ordinal()] += weight * (double) samples.get(row, gauge.column());
        coreMillis +=
                weight * (double) (samples.get(row, Gauge.OVER_MS.column()) * samples.get(row, Gauge.CORES.column()));
    }

    void add(Usage other) {
        for (int i = 0; i < sums.length; i++) sums[i] += other.sums[i];
        coreMillis += other.coreMillis;
    }

    /** Of the time that the kernel accounted for, which is not quite the time that passed. */
    @Nullable
    Double share(Gauge state) {
        return Ratio.of(of(state), accounted());
    }

    /** Stolen time counts as busy. */
    @Nullable
    Double busy() {
        return Ratio.of(accounted() - of(Gauge.IDLE_MS) - of(Gauge.IOWAIT_MS), accounted());
    }

    /** The share of the cores' time in which routers computed. */
    double ofRouters() {
        return (of(Gauge.FLOODFILL_CPU_MS) + of(Gauge.ROUTER_CPU_MS)) / Math.max(1, coreMillis);
    }

    /** The mean wait for a core, each time that a thread wanted one. */
    double queueMillis(Group group) {
        return mean(group.queue, group.runs);
    }

    /** The mean least time between a router's turns. */
    double restMillis() {
        return mean(Gauge.REST_MS, Gauge.PROCESSES);
    }

    void write(ObjectNode out) {
        out.put("busy", busy());
        for (Gauge state : STATES) out.withObject("/state").put(bare(state), share(state));
        for (Group group : Group.values()) {
            out.withObject("/cpu").put(Kind.code(group), Ratio.of(of(group.cpu), coreMillis));
            out.withObject("/queue_ms").put(Kind.code(group), queueMillis(group));
        }
        out.put("rest_ms", restMillis());
        for (Gauge pressure : PRESSURES) out.put(bare(pressure), Ratio.of(of(pressure), of(Gauge.OVER_MS)));
        for (Gauge flow : FLOWS) out.put(Kind.code(flow) + "_per_s", Ratio.of(1000 * of(flow), of(Gauge.OVER_MS)));
    }

    private double mean(Gauge sum, Gauge count) {
        return Objects.requireNonNullElse(Ratio.of(of(sum), of(count)), 0.0);
    }

    private double accounted() {
        return STATES.stream().mapToDouble(this::of).sum();
    }

    private double of(Gauge gauge) {
        return sums[gauge.ordinal()];
    }

    private static String bare(Gauge gauge) {
        return Kind.code(gauge).replace("_ms", "");
    }
}
