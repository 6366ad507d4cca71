package org.hollowmere.lab.sim;

import org.hollowmere.core.crypto.Seed;

/** A router's process started, at a time of the history's, with this identity and this on its disk. */
record Boot(int router, long at, Seed identity, byte[] savedPeers) {}
