package org.hollowmere.lab.scenario;

/** A scenario that cannot be run. The message names the key at fault, and is fit to show people. */
public final class BadScenario extends Exception {
    private static final long serialVersionUID = 1;

    BadScenario(String problem) {
        super(problem, null, false, false);
    }
}
