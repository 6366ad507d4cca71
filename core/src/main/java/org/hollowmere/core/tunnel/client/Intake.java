package org.hollowmere.core.tunnel.client;

/** A destination's inbound tunnels taken together, for when its own thread cannot keep up with them. */
public interface Intake {
    /** How full the router's thread is, from 0 to 1, if it works largely for these tunnels. Otherwise 0. */
    double threadUse();

    /** The mean of the queues that they have reported in the last second. */
    long queueMillis();

    /**
     * For a few seconds, the guards get credit for no more cells than the thread can soon read. More would queue in the socket,
     * where nobody sees them, and where all else waits behind them.
     */
    void limitCredit();

    /**
     * Says that our own thread is the bottleneck. For a few seconds the gateways then refuse what we cannot take, and tell its
     * senders why, and no tunnel is given up for its queue. Repeat it for as long as that lasts.
     */
    void waive();
}
