package org.hollowmere.core.tunnel.client;

/** A destination's inbound tunnels taken together, for when its own thread cannot keep up with them. */
public interface Intake {
    /** How full the router's thread is, from 0 to 1, if it works largely for these tunnels. Otherwise 0. */
    double threadUse();

    /** The median of the queues that they have just reported, or the thread's own lag if that is longer. */
    long queueMillis();

    /**
     * For a few seconds, the guards get credit for no more cells than the thread can soon read. More would queue in the socket,
     * where nobody sees them, and where all else waits behind them.
     */
    void limitCredit();

    /**
     * Tells the gateways that a crowd takes much of our thread, and is given turns. For a few seconds they then hold what we cannot
     * take yet, and tell its senders why. Repeat it for as long as that lasts.
     */
    void announceCrowd();

    /** For a few seconds no tunnel is given up for its queue, since that is for our own thread. */
    void keepTunnels();
}
