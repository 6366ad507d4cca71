package org.hollowmere.lab.sim;

/** Running totals, for showing progress. The report's figures come from the history instead. */
final class Tally {
    long packets;
    long readyDestinations;
    long delivered;
    long failed;

    void add(Tally other) {
        packets += other.packets;
        readyDestinations += other.readyDestinations;
        delivered += other.delivered;
        failed += other.failed;
    }
}
