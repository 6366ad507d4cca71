package org.hollowmere.core.time;

import java.util.*;

/** Switches for measuring. Sets that are separated by slashes follow each other, two minutes apart. */
public final class X {
    private X() {}

    private static final List<Map<String, Long>> ALL = new ArrayList<>();
    private static final long FROM = Long.getLong("hollowmere.x0", 0);

    static {
        for (String phase : System.getProperty("hollowmere.x", "").split("/")) {
            var map = new HashMap<String, Long>();
            for (String each : phase.split(","))
                if (!each.isEmpty()) map.put(each.split("=")[0], each.contains("=") ? Long.parseLong(each.split("=")[1]) : 1);
            ALL.add(map);
        }
    }

    public static long n(String name, long usual) {
        int phase = FROM == 0 ? 0 : Math.clamp((System.currentTimeMillis() / 1000 - FROM) / 120, 0, ALL.size() - 1);
        Long value = ALL.get(phase).get(name);
        return value == null ? usual : value;
    }

    public static boolean on(String name) {
        return n(name, 0) != 0;
    }
}
