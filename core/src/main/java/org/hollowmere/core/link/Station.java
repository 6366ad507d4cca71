package org.hollowmere.core.link;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.time.Timers;

/** What all of one router's links share, behind one pointer to keep each link small. */
record Station(
        Crypto crypto,
        Timers timers,
        Uplink uplink,
        FramePool pool,
        LinkTable table,
        LinkListener listener,
        Counters counters) {}
