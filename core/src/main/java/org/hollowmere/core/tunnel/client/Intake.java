package org.hollowmere.core.tunnel.client;

/** A destination's inbound tunnels taken together, for when its own thread cannot keep up with them. */
public interface Intake {
    /**
     * Below this, the thread empties its socket and sleeps, so no queue is for it. Its use counts waits for a core, and wake-ups
     * that more load would share, so one that seems three quarters full may well take three times as much.
     */
    double FULL_THREAD = 0.95;

    /** How full the router's thread is, from 0 to 1, if it works largely for these tunnels. Otherwise 0. */
    double threadUse();

    /** The mean of the queues that they have just reported, without the worst eighth. Or that in our socket, if it is longer. */
    long queueMillis();

    /**
     * For a few seconds, the guards get credit for no more cells than the thread can soon read. More would queue in the socket,
     * where nobody sees them, and where all else waits behind them.
     */
    void limitCredit();

    /**
     * Tells the gateways that a crowd fills our thread, and is given turns. For a few seconds they then hold what we cannot
     * take yet, and tell its senders why. Repeat it for as long as that lasts.
     */
    void announceCrowd();

    /** For a few seconds no tunnel is given up for its queue, since that is for our own thread. */
    void keepTunnels();
}
