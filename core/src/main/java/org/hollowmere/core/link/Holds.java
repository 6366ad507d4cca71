package org.hollowmere.core.link;

/** Who wants a link kept open, and whether it needs frequent keepalives. See {@link Link#hold}. */
final class Holds {
    static final int FLAGS = Packets.HELD | Packets.QUIET;

    int ordinary;
    int quiet;
    int pins;

    /** The {@link #FLAGS} that the dialler last sent. Always 0 at the dialler's own end. */
    int ofDialler;

    /** Whether something at this end relies on the link. */
    boolean isReliedOn() {
        return ordinary > 0 || quiet > 0 || pins > 0;
    }

    boolean any() {
        return ordinary > 0 || quiet > 0 || (ofDialler & Packets.HELD) != 0;
    }

    /** The {@link #FLAGS} to send. While the router is {@code sparing}, its ordinary holds count as quiet ones. */
    int flags(boolean sparing) {
        if (!any()) return 0;
        boolean isQuiet = sparing || (ordinary == 0 && (quiet > 0 || (ofDialler & Packets.QUIET) != 0));
        return Packets.HELD | (isQuiet ? Packets.QUIET : 0);
    }
}
