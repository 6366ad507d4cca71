package org.hollowmere.lab.sim;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.lab.scenario.Change;
import org.hollowmere.lab.scenario.Fault;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;

/** What a router finds when it starts, besides its destinations' keys and its bootstrap list, which are never lost. */
final class Disk {
    private static final byte[] NOTHING = new byte[0];

    private final Plan plan;
    private final boolean readAgain;
    private Seed identity;
    private byte[] peers = NOTHING;
    private byte[] peersAtTrafficStart = NOTHING;

    Disk(Plan plan, PlannedRouter router) {
        this.plan = plan;
        this.identity = router.identity();
        this.readAgain =
                plan.faultsOf(router.index()).stream().anyMatch(fault -> fault.change() instanceof Change.Restart)
                        || (router.floodfill()
                                && plan.lateEvents().stream()
                                        .anyMatch(event -> event.lasts().isPresent()));
    }

    /**
     * False if the router will never restart. Its peers are then not saved: in a large run they would fill gigabytes.
     */
    boolean isWorthWriting() {
        return readAgain;
    }

    Seed identity() {
        return identity;
    }

    byte[] peers() {
        return peers;
    }

    void save(long now, byte[] savedPeers) {
        peers = savedPeers;
        if (now <= plan.trafficStart()) peersAtTrafficStart = savedPeers;
    }

    void restore(Fault restart, Change.Disk state) {
        identity = plan.identityAfter(restart, identity);
        peers = switch (state) {
            case KEPT -> peers;
            case OLD -> peersAtTrafficStart;
            case EMPTY -> NOTHING;
        };
    }
}
