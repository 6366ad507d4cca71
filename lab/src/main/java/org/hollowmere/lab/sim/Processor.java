package org.hollowmere.lab.sim;

import org.hollowmere.lab.scenario.Line;

/** One simulated core. Work advances its clock, and the next loop iteration or job waits for that clock. */
final class Processor {
    /** Zero where computing time is not simulated. */
    private final double millisPerMicro;

    private final double packetMicros;
    private final SharedCores sharedCores;

    private double busyUntil;
    private double workMicros;

    Processor(World world, Line line) {
        this.sharedCores = world.sharedCores();
        this.millisPerMicro = world.plan().scenario().network().hasRealLines() ? 0.001 / line.cpu() : 0;
        this.packetMicros = line.packetMicros();
    }

    boolean isSimulated() {
        return millisPerMicro > 0;
    }

    void beginTurn(long now) {
        if (busyUntil >= (double) now) return;
        busyUntil = (double) now;
        charge(Cost.WAKE);
    }

    void charge(Cost cost) {
        charge(cost, 1);
    }

    void charge(Cost cost, double times) {
        double micros = (cost.micros() + (cost == Cost.PACKET ? packetMicros : 0)) * times;
        workMicros += micros;
        busyUntil += micros * millisPerMicro * sharedCores.slowdown();
    }

    /** When the work that has been charged so far is done. */
    double busyUntil() {
        return busyUntil;
    }

    /** The millisecond in which the next loop iteration can begin. */
    long freeAt() {
        return (long) busyUntil;
    }

    /** What has been charged since the last call, as it would cost a core of speed 1. */
    double takeWorkMicros() {
        double taken = workMicros;
        workMicros = 0;
        return taken;
    }
}
