package org.hollowmere.lab.sim;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.lab.history.HistoryWriter;

/** What the machines of one shard share, since only one of them runs at a time. */
final class Desk {
    final Crypto crypto;
    final HistoryWriter history;
    final Tally tally = new Tally();
    /** That of the thread which is running the shard. */
    Postbag postbag;

    Desk(Crypto crypto, HistoryWriter history, Postbag postbag) {
        this.crypto = crypto;
        this.history = history;
        this.postbag = postbag;
    }
}
