package org.hollowmere.core.time;

/** The switches of an experiment. */
public final class X {
    private X() {}

    /** Lets one run try several rules in turn. */
    public static void reload() {
        String file = System.getProperty("hollowmere.live");
        if (file == null) return;
        try (var in = new java.io.FileInputStream(file)) {
            byte[] values = in.readAllBytes();
            if (values.length < 6) return;
            IDLE = values[0];
            QUIET = values[5];
            BATCH = values[1];
            ROOT = values[2];
            NO_GRANTS = values[3] == 1;
            NO_WINDOW = values[4] == 1;
        } catch (java.io.IOException e) {
            throw new java.io.UncheckedIOException(e);
        }
    }

    public static int of(String name, int usual) {
        return Integer.getInteger("hollowmere.x." + name, usual);
    }

    public static final boolean OVERDUE = of("overdue", 0) == 1;
    public static final boolean FAVOURED = of("favoured", 0) == 1;
    public static final boolean FIFTEEN = of("fifteen", 0) == 1;
    public static final boolean CREDIT = of("credit", 0) == 1;
    public static boolean NO_WINDOW = of("nowindow", 0) == 1;
    public static boolean NO_GRANTS = of("nogrants", 0) == 1;
    public static int ROOT = of("root", 0);
    public static int BATCH = of("batch", 32);
    public static int QUIET = of("quiet", 40);
    public static final int MARGIN = of("margin", 1);
    public static int IDLE = of("idle", 0);
    public static final int STEP = of("step", 1000);
    public static final boolean QUEUE = of("queue", 0) == 1;
    public static final int REST = of("rest", 100);
}
