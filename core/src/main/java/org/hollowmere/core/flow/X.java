package org.hollowmere.core.flow;

/** Switches for comparing designs. */
public final class X {
    public static final int OWN = Integer.getInteger("x.own", 1);
    public static final int ONE = Integer.getInteger("x.one", 1);
    public static final int PARITY = Integer.getInteger("x.parity", 1);
    public static final int REST = Integer.getInteger("x.rest", 96);
    public static final int FAST = Integer.getInteger("x.fast", 3);
    public static final int OPEN = Integer.getInteger("x.open", 1);
    public static final int PACE = Integer.getInteger("x.pace", 1200);
    public static final int TPACE = Integer.getInteger("x.tpace", 800), BURST = Integer.getInteger("x.burst", 60);
    public static final int SORT = Integer.getInteger("x.sort", 1), EARLY = Integer.getInteger("x.early", 1), STANDBY = Integer.getInteger("x.standby", 0);
    public static final int GATE = Integer.getInteger("x.gate", 384);
    public static final int TUNNELS = Integer.getInteger("x.tunnels", 2);
    public static final int WIDE = Integer.getInteger("x.wide", 1);
    public static final int OVERTAKE = Integer.getInteger("x.overtake", 1);
    public static final boolean TRACE = Boolean.getBoolean("x.trace");
    public static int a = Integer.getInteger("x.a", 0), b = Integer.getInteger("x.b", 0), c = Integer.getInteger("x.c", 0);

    public static void t(long now, String what) {
        System.out.println("T " + now + " " + what);
    }
}
