package org.hollowmere.web.browser;

import org.teavm.jso.JSBody;

/** A clock that stands still while the tab is frozen, so that a locked screen uses up nobody's patience with a host. */
public final class AwakeClock {
    private AwakeClock() {}

    public static long millis() {
        return (long) read();
    }

    @JSBody(script = "return hollowmere.awakeMillis();")
    private static native double read();
}
