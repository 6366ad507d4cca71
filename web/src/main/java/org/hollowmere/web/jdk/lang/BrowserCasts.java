package org.hollowmere.web.jdk.lang;

import org.hollowmere.web.compiler.Backport;

/** Java's casts saturate. TeaVM's wrap around, and throw at an infinity or a NaN, such as a division by a rate of zero gives. */
public final class BrowserCasts {
    private BrowserCasts() {}

    public static long toLong(double value) {
        if (value >= 0x1p63) return Long.MAX_VALUE;
        if (value <= -0x1p63) return Long.MIN_VALUE;
        return Double.isNaN(value) ? 0 : (long) value;
    }

    public static int toInt(double value) {
        if (value >= Integer.MAX_VALUE) return Integer.MAX_VALUE;
        return value <= Integer.MIN_VALUE ? Integer.MIN_VALUE : (int) value;
    }

    @Backport(Math.class)
    public static long round(double value) {
        double floor = Math.floor(value);
        return toLong(value - floor >= 0.5 ? floor + 1 : floor);
    }
}
