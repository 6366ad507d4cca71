package org.hollowmere.store.protocol;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.group.View;

/**
 * What a host says of itself with every response. It held all the while that the response was made.
 *
 * @param unbrokenSince no confirmed record can have been lost after this time. If none can have been ever, it is minus the time of the founding, or 0 if that is not known.
 * @param founding it knows of no host that has served in any view but this one
 * @param hasAllChunks it has copied every chunk that the others were last seen to have
 */
public record Standing(
        View view, State state, long unbrokenSince, boolean founding, boolean hasAllChunks, int percentFull) {
    public enum State {
        /** It is checking or mending its disk, or does not know the time. It refuses all requests. */
        STARTING,
        /** Its disk has never caught up, so what it lacks says nothing. */
        EMPTY,
        /** Its disk may be an old one. */
        CATCHING_UP,
        SERVING,
        /** Another host, or another machine with its key, has its seat. */
        OUSTED;

        public boolean isCatchingUp() {
            return this == EMPTY || this == CATCHING_UP;
        }

        /** Whether it answers for its seat, and has once had all that was confirmed. */
        public boolean isDonor() {
            return this == CATCHING_UP || this == SERVING;
        }
    }

    public Standing with(View other) {
        return new Standing(other, state, unbrokenSince, founding, hasAllChunks, percentFull);
    }

    static Standing read(WireReader in, View known) throws Malformed {
        return new Standing(
                View.read(in, known), in.oneOf(State.values()), in.i64(), in.flag(), in.flag(), Math.min(100, in.u8()));
    }

    void write(WireWriter out) {
        view.write(out);
        out.u8(state.ordinal())
                .i64(unbrokenSince)
                .flag(founding)
                .flag(hasAllChunks)
                .u8(percentFull);
    }
}
