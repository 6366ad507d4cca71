package org.hollowmere.daemon.health;

import java.util.List;
import java.util.Locale;
import org.hollowmere.store.protocol.Standing;

/**
 * How a host on this router is doing. It names no address and no path.
 *
 * @param inTrouble whether it should confirm mail, and cannot
 * @param warnings what is wrong and what to do, in sentences
 */
public record HostHealth(Kind kind, Standing.State state, boolean inTrouble, int percentFull, List<String> warnings) {
    public enum Kind {
        MAIL,
        NEWSROOM;

        /** {@code mail} or {@code newsroom}. */
        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static HostHealth starting(Kind kind, List<String> warnings) {
        return new HostHealth(kind, Standing.State.STARTING, true, 0, warnings);
    }
}
