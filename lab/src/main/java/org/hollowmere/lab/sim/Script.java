package org.hollowmere.lab.sim;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.hollowmere.core.router.Router;
import org.hollowmere.lab.history.History;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;

/** Drives simulated routers as further applications would, beside the scenario's own traffic and events. */
public interface Script {
    /** Runs tasks inside routers. */
    interface Routers {
        /** In the router's next turn. Nothing happens if it is down. */
        void execute(PlannedRouter router, Consumer<Router> task);
    }

    /**
     * Called every few virtual milliseconds after the warm-up, until it returns false or the scenario ends.
     *
     * @param now in the plan's time
     */
    boolean advance(long now, Routers routers);

    /** On one thread, so tasks and listeners may share state with the script. {@code out} is for scratch files. */
    default void play(Plan plan, Path out) throws IOException, InterruptedException {
        var watcher = new Simulation.Watcher() {
            private boolean over;
            // A script may keep its Routers, whose tasks must not then be due in the past.
            private long now;

            @Override
            public void onProgress(Simulation simulation, long time) {
                now = time;
                over = now >= plan.trafficStart()
                        && !advance(now, (router, task) -> simulation.execute(router.index(), now, task));
            }

            @Override
            public boolean hasSeenEnough() {
                return over;
            }
        };
        var _ = Simulation.run(plan, Settings.of(1, true), out, "", watcher);
        History.clear(out);
    }
}
