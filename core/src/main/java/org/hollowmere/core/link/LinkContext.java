package org.hollowmere.core.link;

import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.time.Timers;

/** What all of one router's links share, behind one pointer to keep each link small. */
record LinkContext(
        Crypto crypto,
        RandomGenerator random,
        Timers timers,
        Uplink uplink,
        DelayedAcks delayedAcks,
        CapacityEstimator capacity,
        LinkRtt.Ensemble ensemble,
        LineDelay lineDelay,
        Load load,
        BlackHoleDetector blackHole,
        FrameMemory memory,
        LinkTable table,
        LinkListener listener,
        LinkCounters counters) {}
