package org.hollowmere.newsroom.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.View;
import org.hollowmere.store.protocol.Standing;

/** What {@code publish} has learnt of the hosts. */
record HostReport(RosterFile file, View view, Quorum holders) {
    List<Seating> seatings() {
        return view.merge(file.seats()).seatings();
    }

    /** The number of a host that is new, or was, and has yet to copy everything. It is 0 if there is none. */
    int newcomer() {
        boolean isBehind = seatings().stream().anyMatch(host -> host.number() == file.newcomer() && !hasCaughtUp(host));
        return isBehind ? file.newcomer() : 0;
    }

    List<String> notes() {
        var notes = new ArrayList<String>();
        for (Seating host : seatings()) {
            String name = "Host " + host.number();
            if (view.runOf(host.host()).filter(run -> run.startedAt() > 0).isEmpty())
                notes.add(name + " has not started yet.");
            else if (!holders.standings().containsKey(host.host()))
                notes.add(name + " has not taken it. It will copy it from the others when it can.");
            else if (!isServing(host) || host.number() == newcomer()) notes.add(name + " is still catching up.");
            else if (host.number() == file.newcomer()) notes.add(name + " has caught up.");
        }
        if (holders.standings().size() < 2) notes.add("Until two hosts have it, it may not be in effect.");
        return notes;
    }

    private boolean isServing(Seating host) {
        return standing(host).filter(it -> it.state() == Standing.State.SERVING).isPresent();
    }

    private boolean hasCaughtUp(Seating host) {
        return isServing(host) && standing(host).filter(Standing::hasAllChunks).isPresent();
    }

    private Optional<Standing> standing(Seating host) {
        return Optional.ofNullable(holders.standings().get(host.host()));
    }
}
