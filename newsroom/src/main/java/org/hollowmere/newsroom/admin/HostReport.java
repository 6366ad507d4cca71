package org.hollowmere.newsroom.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.Seats;
import org.hollowmere.store.group.View;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.text.Problem;

/** What {@code publish} has learnt of the hosts. */
record HostReport(RosterFile file, View view, Quorum holders) {
    Seats seats() {
        return file.hosts().learn(view, holders::hasCaughtUp);
    }

    /** A replacement that this folder has signed, and that cannot have the effect that was meant. */
    Optional<Problem> failedSeating() {
        RosterFile now = file.with(seats());
        Seating lost = now.hosts().conflicts().stream().findFirst().orElse(null);
        if (lost == null) return Optional.empty();
        String holder = now.label(now.seatings().stream()
                .filter(it -> it.seat() == lost.seat())
                .findFirst()
                .orElseThrow());
        return Optional.of(new Problem(
                "The roster was published, but this folder's host-%d.key must not be started: another copy of the folder has given that place to its host %s."
                        .formatted(lost.number(), holder),
                "Put the file `roster` beside the root key. Then run `hollowmere newsroom replace-host %s` again, with --seized if it is in other hands, or with --cancel if it is to stay."
                        .formatted(holder)));
    }

    /** One host that still serves lets a roster through, though nothing can be confirmed until a person acts. */
    Optional<Problem> closure() {
        long empty = holders.standings().values().stream()
                .filter(it -> it.state() == Standing.State.EMPTY)
                .count();
        if (empty < 2) return Optional.empty();
        return Optional.of(new Problem(
                "The roster was published, but the newsroom is closed. Too few hosts have caught up, and two cannot, since their disks are empty.",
                "Bring an old disk back if you can. If both are gone for good, publish with --accept-loss."));
    }

    List<String> notes() {
        var notes = new ArrayList<String>();
        for (Seating host : seats().planned().seatings()) {
            String name = "Host " + file.with(seats()).label(host);
            if (view.runOf(host.host()).filter(run -> run.startedAt() > 0).isEmpty())
                notes.add(name + " has not started yet.");
            else if (!holders.standings().containsKey(host.host()))
                notes.add(name + " has not taken it. It will copy it from the others when it can.");
            else if (!isServing(host) || seats().newcomers().contains(host)) notes.add(name + " is still catching up.");
            else if (file.hosts().newcomers().contains(host)) notes.add(name + " has caught up.");
        }
        if (holders.standings().size() < 2) notes.add("Until two hosts have it, it may not be in effect.");
        return notes;
    }

    private boolean isServing(Seating host) {
        return standing(host).filter(it -> it.state() == Standing.State.SERVING).isPresent();
    }

    private Optional<Standing> standing(Seating host) {
        return Optional.ofNullable(holders.standings().get(host.host()));
    }
}
