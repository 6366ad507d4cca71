package org.hollowmere.daemon.bytes;

import org.hollowmere.core.flow.FairPool;
import org.hollowmere.core.flow.WeightedLru;

/** An incoming connection's place among its site's, which a newcomer may take when there is no other. */
final class CallPlace {
    /** Once our application has finished with a connection, each idle second counts as about four minutes. */
    private static final int WEIGHT_IF_FINISHED = 256;

    private final FairPool<ByteDestination>.Holding holding;
    private final WeightedLru<ByteStream>.Entry turn;

    CallPlace(FairPool<ByteDestination>.Holding holding, WeightedLru<ByteStream>.Entry turn) {
        this.holding = holding;
        this.turn = turn;
        holding.set(1);
        onUsed(false);
    }

    void onUsed(boolean finished) {
        turn.touch(holding.heldByOwner() * (finished ? WEIGHT_IF_FINISHED : 1));
    }

    void release() {
        turn.remove();
        holding.set(0);
    }
}
