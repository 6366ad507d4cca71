package org.hollowmere.mail.facts;

import java.util.HexFormat;
import java.util.regex.Pattern;
import org.hollowmere.store.platform.Platform;

/**
 * The labels that the router gives to streams that peers open. They are random, so that they collide with neither an
 * application's own nor those of mail stored by an earlier run. They never leave the machine.
 */
public final class StreamLabels {
    private static final String PREFIX = "in-";
    private static final Pattern FORM = Pattern.compile(PREFIX + "[0-9a-f]{16}");

    private StreamLabels() {}

    public static String next() {
        return of(Platform.current().random().nextLong());
    }

    public static String of(long number) {
        return PREFIX + HexFormat.of().toHexDigits(number);
    }

    /** Of one of the router's. */
    public static long numberOf(String label) {
        return HexFormat.fromHexDigitsToLong(label, PREFIX.length(), label.length());
    }

    public static boolean isRouters(String label) {
        return FORM.matcher(label).matches();
    }
}
