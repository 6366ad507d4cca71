package org.hollowmere.store.host;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.store.group.Run;
import org.hollowmere.store.group.View;
import org.hollowmere.store.protocol.Standing;
import org.jspecify.annotations.Nullable;

/**
 * Opens a group in which one host has more than the others have room to copy, so that readers can make that room. A host that has
 * caught up in the present view, the <i>primary</i>, has all that was confirmed before it. The others can then be its
 * <i>arbiters</i>: they take writes and answer reads, which count only together with the primary's. The model is
 * verify/models/seats-arbiters.pml. It lasts for one view of one run, under the lock of its {@link Seat}.
 */
final class Arbitration {
    private final View view;

    /** By their own last word in this view. */
    private final Set<Address> catchingUp = new HashSet<>();

    /** The hosts that have said that they have no room to catch up from this one. */
    private final Set<Address> lackingRoom = new HashSet<>();

    private boolean hasCaughtUp;
    private @Nullable Address primary;
    private long primarysBreak;

    Arbitration(View view) {
        this.view = view;
    }

    void onCaughtUp() {
        hasCaughtUp = true;
        primary = null;
    }

    void onHeard(Address peer, Standing standing, boolean lacksRoom) {
        if (!standing.view().equals(view) || view.runOf(peer).isEmpty()) return;

        if (standing.state().isCatchingUp()) {
            catchingUp.add(peer);
            if (lacksRoom) lackingRoom.add(peer);
        } else {
            catchingUp.remove(peer);
            lackingRoom.remove(peer);
        }
    }

    boolean lacksRoom(Address peer) {
        return lackingRoom.contains(peer);
    }

    /** For a host that serves. One that caught up in an earlier view may lack what the other two have confirmed since. */
    boolean needsNewRun() {
        return isGroupClosed() && !hasCaughtUp;
    }

    /** The same. */
    boolean isPrimary() {
        return isGroupClosed() && hasCaughtUp;
    }

    /** That donor has answered a host that lacks room. */
    void onAnswer(Address donor, Standing standing, boolean isPrimary) {
        if (isPrimary
                && standing.state() == Standing.State.SERVING
                && standing.view().equals(view)) {
            primary = donor;
            primarysBreak = standing.unbrokenSince();
        } else if (donor.equals(primary)) {
            primary = null;
        }
    }

    /**
     * What an arbiter tells clients. It does not name the third host's run, and so matches only its primary. That one may lie, so
     * the third must be catching up by its own word, and the break is no earlier than this host's start, as an honest primary's is.
     */
    Optional<Standing> shown(Address self, Standing own) {
        Address partner = primary;
        if (partner == null || own.state() != Standing.State.CATCHING_UP) return Optional.empty();

        Predicate<Run> isThird = run -> !run.host().equals(self) && !run.host().equals(partner);
        if (!view.runs().stream().filter(isThird).map(Run::host).allMatch(catchingUp::contains))
            return Optional.empty();

        long since =
                Math.max(primarysBreak, view.runOf(self).map(Run::startedAt).orElse(0L));
        return Optional.of(new Standing(
                view.withUnstarted(isThird), Standing.State.SERVING, since, false, false, own.percentFull()));
    }

    private boolean isGroupClosed() {
        return lackingRoom.size() == view.runs().size() - 1;
    }
}
