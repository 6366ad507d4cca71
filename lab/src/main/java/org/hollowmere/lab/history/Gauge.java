package org.hollowmere.lab.history;

/** The fields of a {@link Kind#MACHINE} event, which docs/history.md explains. Most are totals over {@link #OVER_MS}. */
public enum Gauge {
    OVER_MS,
    CORES,
    USER_MS,
    SYSTEM_MS,
    INTERRUPT_MS,
    IOWAIT_MS,
    STEAL_MS,
    IDLE_MS,
    FLOODFILL_CPU_MS,
    FLOODFILL_QUEUE_MS,
    FLOODFILL_RUNS,
    ROUTER_CPU_MS,
    ROUTER_QUEUE_MS,
    ROUTER_RUNS,
    DRIVER_CPU_MS,
    DRIVER_QUEUE_MS,
    DRIVER_RUNS,
    OTHER_CPU_MS,
    OTHER_QUEUE_MS,
    OTHER_RUNS,
    KERNEL_CPU_MS,
    KERNEL_QUEUE_MS,
    KERNEL_RUNS,
    PROCESSES,
    REST_MS,
    CPU_PRESSURE_MS,
    IO_PRESSURE_MS,
    MEMORY_PRESSURE_MS,
    UDP_SENT,
    UDP_RECEIVED,
    UDP_DROPPED,
    DISK_READ_KB,
    DISK_WRITTEN_KB,
    FREE_MB;

    /** Kinds of process. Each has its CPU time, its threads' wait for a core, and how often they were given one. */
    public enum Group {
        FLOODFILL(FLOODFILL_CPU_MS, FLOODFILL_QUEUE_MS, FLOODFILL_RUNS),
        ROUTER(ROUTER_CPU_MS, ROUTER_QUEUE_MS, ROUTER_RUNS),
        DRIVER(DRIVER_CPU_MS, DRIVER_QUEUE_MS, DRIVER_RUNS),
        OTHER(OTHER_CPU_MS, OTHER_QUEUE_MS, OTHER_RUNS),
        KERNEL(KERNEL_CPU_MS, KERNEL_QUEUE_MS, KERNEL_RUNS);

        public final Gauge cpu;
        public final Gauge queue;
        public final Gauge runs;

        Group(Gauge cpu, Gauge queue, Gauge runs) {
            this.cpu = cpu;
            this.queue = queue;
            this.runs = runs;
        }
    }

    public int column() {
        return Kind.TIME + 1 + ordinal();
    }
}
