package org.hollowmere.core.tunnel.client;

import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.tunnel.client.BuildBudget.Need;

/**
 * The pools that cannot start a build for a reason that is the router's: its {@link BuildBudget}, its {@link BuildPriority}, its clock,
 * or a lack of guards and relays. They wait here in order, so that the work of waiting does not grow with their number.
 */
final class BuildQueue {
    /** Nothing announces that the time, a guard or a path can be had again. */
    private static final long RETRY_MILLIS = 300;

    /** In one turn. If so many in a row start nothing, the others would do no better. */
    private static final int TRIES_AT_ONCE = 32;

    private final Environment env;
    private final BuildBudget budget;
    private final BuildPriority priority;
    private final Timer next;

    /** The most urgent first. */
    private final Map<Need, SequencedSet<DirectionalPool>> waiting = new EnumMap<>(Need.class);

    /** Those that could build, if no other pool lacked its first tunnel. */
    private final Set<DirectionalPool> yielding = new LinkedHashSet<>();

    private boolean isHeldByBudget;

    BuildQueue(Environment env, BuildBudget budget, BuildPriority priority) {
        this.env = env;
        this.budget = budget;
        this.priority = priority;
        next = env.timers().timer(this::serve);
        for (Need need : Need.values()) waiting.put(need, new LinkedHashSet<>());
    }

    boolean has(DirectionalPool pool, Need need) {
        return waitingFor(need).contains(pool);
    }

    void add(DirectionalPool pool, Need need) {
        for (Set<DirectionalPool> pools : waiting.values()) pools.remove(pool);
        waitingFor(need).add(pool);
        isHeldByBudget |= !budget.hasRoomFor(need);
        next.noLaterThan(env.now() + RETRY_MILLIS);
    }

    void addYielding(DirectionalPool pool) {
        yielding.add(pool);
        next.noLaterThan(env.now() + RETRY_MILLIS);
    }

    void remove(DirectionalPool closed) {
        for (Set<DirectionalPool> pools : waiting.values()) pools.remove(closed);
        yielding.remove(closed);
    }

    void onBuildEnded() {
        if (isHeldByBudget) next.noLaterThan(env.now());
    }

    private void serve() {
        isHeldByBudget = false;
        int tries = 0;
        boolean started = false;
        for (Need need : Need.values()) {
            SequencedSet<DirectionalPool> pools = waitingFor(need);
            // One that still cannot build joins again at the back.
            for (int left = pools.size(); left > 0 && tries < TRIES_AT_ONCE && budget.hasRoomFor(need); left--) {
                DirectionalPool pool = pools.removeFirst();
                pool.maintain();
                started |= !pools.contains(pool);
                tries++;
            }
            isHeldByBudget |= !pools.isEmpty() && !budget.hasRoomFor(need);
            if (!pools.isEmpty()) next.noLaterThan(env.now() + RETRY_MILLIS);
        }
        if (tries == TRIES_AT_ONCE && started) next.noLaterThan(env.now() + 1);
        endYielding();
    }

    private void endYielding() {
        if (yielding.isEmpty()) return;
        next.noLaterThan(env.now() + RETRY_MILLIS);
        if (priority.mustAllYield()) return;
        for (DirectionalPool pool : List.copyOf(yielding)) {
            if (pool.mustYield()) continue;
            yielding.remove(pool);
            pool.wake();
        }
    }

    private SequencedSet<DirectionalPool> waitingFor(Need need) {
        return Objects.requireNonNull(waiting.get(need));
    }
}
