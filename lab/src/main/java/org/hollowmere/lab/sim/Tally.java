package org.hollowmere.lab.sim;

/** Running totals, for showing progress and for notes on the lab itself. Other figures come from the history. */
final class Tally {
    long packets;
    /** Packets lost to a full uplink, from the start of the traffic. */
    long overflowed;
    /** The routers' computing during the traffic, on cores of speed 1. */
    long workMicros;

    long readyDestinations;
    long delivered;
    long failed;

    void add(Tally other) {
        packets += other.packets;
        overflowed += other.overflowed;
        workMicros += other.workMicros;
        readyDestinations += other.readyDestinations;
        delivered += other.delivered;
        failed += other.failed;
    }
}
