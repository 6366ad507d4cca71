package org.hollowmere.lab.scenario;

import java.util.ArrayList;
import java.util.List;

/** Who is up when, according to a list of faults. A paused router counts as up. */
final class Presence {
    private final List<List<Fault>> faults = new ArrayList<>();

    Presence(int routers, List<Fault> inOrder) {
        for (int router = 0; router < routers; router++) faults.add(new ArrayList<>(1));
        for (Fault fault : inOrder) faults.get(fault.router()).add(fault);
    }

    List<Fault> of(int router) {
        return faults.get(router);
    }

    boolean isUp(int router, long at) {
        int up = 0;
        for (Fault fault : of(router)) if (fault.at() <= at) up += step(fault.change());
        return up > 0;
    }

    /** Whether the router is up throughout, with no fault in force and none beginning or ending. */
    boolean isUntroubled(int router, long from, long to) {
        int troubles = 1;
        for (Fault fault : of(router)) {
            if (fault.at() > to) break;
            if (fault.at() > from) return false;
            troubles += fault.change() instanceof Change.Onset ? 1 : -1;
        }
        return troubles == 0;
    }

    /** How a change moves the number of routers that are up. */
    static int step(Change change) {
        return switch (change) {
            case Change.Join _, Change.Restart _ -> 1;
            case Change.Kill _ -> -1;
            default -> 0;
        };
    }
}
