package org.hollowmere.lab.transfer;

import java.io.IOException;
import org.hollowmere.lab.history.Scratch;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.sim.Script;
import org.hollowmere.text.Problem;

/** Measurements in virtual time, all of which must be made before the scenario ends. */
interface SimulatedSeries extends Script {
    boolean isFinished();

    /** {@code what} names the things that are timed, in the plural. */
    default void playToEnd(Plan plan, String what) throws IOException, InterruptedException, Problem {
        try (var scratch = new Scratch()) {
            play(plan, scratch.resolve("run"));
        }
        if (!isFinished()) throw new Problem("The scenario ended before the " + what + " did.", "Raise --duration.");
    }
}
