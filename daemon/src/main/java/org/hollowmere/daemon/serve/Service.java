package org.hollowmere.daemon.serve;

import org.hollowmere.daemon.bytes.OwnSlots;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.Problem;

/**
 * A local service, and where in the network it is offered.
 *
 * @param name the name that its destination's keys are kept under
 * @param port the port that clients ask for, or {@link #ANY_PORT}
 * @param slot this router's, among those that serve the address
 */
public record Service(String name, int port, Target target, OwnSlots slot) {
    public static final int ANY_PORT = 0;
    private static final int MAX_PORT = 65_535;

    /** From {@code NAME} or {@code NAME:PORT}, and a {@link Target}. */
    public static Service parse(String offeredAs, String target) throws Problem {
        int colon = offeredAs.indexOf(':');
        return new Service(
                DataDirectory.checkName(colon < 0 ? offeredAs : offeredAs.substring(0, colon)),
                colon < 0 ? ANY_PORT : parsePort(offeredAs.substring(colon + 1)),
                Target.parse(target),
                OwnSlots.SOLE);
    }

    public Service inSlot(OwnSlots taken) {
        return new Service(name, port, target, taken);
    }

    public static int parsePort(String text) throws Problem {
        if (text.matches("[1-9][0-9]{0,4}") && Integer.parseInt(text) <= MAX_PORT) return Integer.parseInt(text);
        throw new Problem("'" + text + "' is not a port.", "A port is a number from 1 to " + MAX_PORT + ".");
    }
}
