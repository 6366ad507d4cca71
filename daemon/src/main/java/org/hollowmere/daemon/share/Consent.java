package org.hollowmere.daemon.share;

import org.hollowmere.text.Problem;

/** A user's agreement to a risk. */
@FunctionalInterface
public interface Consent {
    /** Returns only if it is given. */
    void require() throws Problem;
}
