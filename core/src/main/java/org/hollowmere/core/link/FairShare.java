package org.hollowmere.core.link;

/** One sender's place in the fair queues of one link. */
public final class FairShare {
    final FairFrameQueue.Flow expedited = new FairFrameQueue.Flow();
    final FairFrameQueue.Flow bestEffort = new FairFrameQueue.Flow();
}
