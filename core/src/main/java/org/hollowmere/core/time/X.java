package org.hollowmere.core.time;

/** Switches for measuring each change by itself. */
public final class X {
    private static final java.util.List<String> ON = java.util.List.of(System.getProperty("x.on", "").split(","));

    private X() {}

    public static boolean on(String name) {
        return ON.contains(name) != ON.contains("all");
    }
}
