package org.hollowmere.lab.scenario;

/**
 * The waits that propagation would cost, in milliseconds: one try over uniformly random three-hop tunnels, with
 * no loss, queues, handshakes or computing. That is 7 links out and 7 back, and for a first contact 8 more to ask a
 * floodfill through the sender's own tunnels. The lines' own delay, jitter and stalls count, and hops are on lines
 * without NAT.
 *
 * <p>A message of over 64 KiB also pays for its bytes on the sender's uplink or the receiver's downlink, whichever is
 * narrower, and holds up the later messages of its conversation meanwhile. Relays' lines do not count, since more tunnels
 * can share the load.
 */
public record Floor(Percentiles all, Percentiles firstContact, Percentiles followUp) {
    public record Percentiles(long p50, long p90, long p99) {}

    public static Floor of(Scenario scenario) {
        var sampler = new FloorSampler(scenario, false);
        return new Floor(
                sampler.percentiles(firstContactShare(scenario)), sampler.percentiles(1), sampler.percentiles(0));
    }

    /**
     * The floor of all messages for the calm search, whose lines may be very slow or lossy. It also counts the time to
     * transmit, and one round trip of the link for each loss. It follows {@code degrade} events.
     */
    public static Percentiles withTransmissionAndLoss(Scenario scenario) {
        return new FloorSampler(scenario, true).percentiles(firstContactShare(scenario));
    }

    /** All that a device has saved up for a call waits for a lookup. */
    private static double firstContactShare(Scenario scenario) {
        double all = 0;
        double ofSleepers = 0;
        for (Line line : scenario.network().lines()) {
            double weight = line.share() * line.sends() * line.destinations().orElse(scenario.destinationsPerRouter());
            all += weight;
            if (line.sleeps()) ofSleepers += weight;
        }
        double saved = ofSleepers == 0 ? 0 : ofSleepers / all;
        return saved + (1 - saved) / scenario.traffic().messagesPerConversation();
    }
}
