package org.hollowmere.core.time;

/** The switches of an experiment. */
public final class X {
    private X() {}

    public static int of(String name, int usual) {
        return Integer.getInteger("hollowmere.x." + name, usual);
    }

    public static final boolean OVERDUE = of("overdue", 0) == 1;
    public static final boolean FAVOURED = of("favoured", 0) == 1;
    public static final boolean FIFTEEN = of("fifteen", 0) == 1;
    public static final boolean CREDIT = of("credit", 0) == 1;
    public static final boolean NO_WINDOW = of("nowindow", 0) == 1;
    public static final boolean NO_GRANTS = of("nogrants", 0) == 1;
    public static final int ROOT = of("root", 0);
    public static final int BATCH = of("batch", 32);
    public static final int IDLE = of("idle", 0);
    public static final int STEP = of("step", 1000);
    public static final boolean QUEUE = of("queue", 0) == 1;
    public static final int REST = of("rest", 100);
}
