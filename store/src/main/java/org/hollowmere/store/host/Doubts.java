package org.hollowmere.store.host;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.store.group.Run;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.View;
import org.hollowmere.store.protocol.Standing;

/**
 * Two old disks can forget a run, and open without it. That run may serve still, and lack what has been confirmed since. So a
 * host doubts a run that it hears of only after it has caught up, if it knows of a break. No clock comes into it. It is {@code doubted} in
 * verify/models/seats.pml. It lasts for one run of this host, under the lock of its {@link Seat}.
 */
final class Doubts {
    private final Set<Run> doubted = new HashSet<>();

    /** The last word of each other seat's run. */
    private final Map<Run, Standing> heard = new HashMap<>();

    /** @param hasBreak whether this run has caught up, and has a break */
    void onLearnt(View before, View now, boolean hasBreak) {
        doubted.retainAll(now.runs());
        heard.keySet().retainAll(now.runs());
        if (!hasBreak || now.runs().size() < Seating.SEATS) return;
        for (Run run : now.runs()) {
            if (!before.runs().contains(run) && run.startedAt() > 0) doubted.add(run);
        }
    }

    /**
     * A run that knows of this one and has yet to serve will catch up from it. It says so in its own first request too, since calls
     * to its address may still reach an earlier twin.
     */
    void onHeard(Run own, View view, Address peer, Standing standing) {
        Run theirs = view.runOf(peer).filter(standing.view().runs()::contains).orElse(null);
        if (theirs == null) return;
        heard.put(theirs, standing);
        if (standing.state().isCatchingUp() && standing.view().runs().contains(own)) doubted.remove(theirs);
    }

    /** What this host's responses say, so that they match none of a doubted run. */
    View shown(View view) {
        return doubted.isEmpty() ? view : view.withUnstarted(doubted::contains);
    }

    /**
     * Whether this host must begin a new run before all three can match: both others doubt it, or its own doubt keeps the third
     * from catching up. One liar's word must not be enough, since it could then keep this host out.
     */
    boolean needNewRun(Run own) {
        Run unstarted = Run.awaited(own.seating());
        List<Run> serving = heard.entrySet().stream()
                .filter(it -> it.getValue().state() == Standing.State.SERVING)
                .map(Map.Entry::getKey)
                .toList();
        if (serving.size() == Seating.SEATS - 1)
            return heard.values().stream().allMatch(it -> it.view().runs().contains(unstarted));
        return serving.stream().anyMatch(doubted::contains)
                && heard.values().stream().anyMatch(it -> it.state().isCatchingUp());
    }
}
