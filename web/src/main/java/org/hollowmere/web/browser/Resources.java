package org.hollowmere.web.browser;

import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSBody;

/** The templates, sentences and word list that {@code bundle.js} has put in the page. */
public final class Resources {
    private Resources() {}

    @JSBody(params = "path", script = "return hollowmere.resources[path] || null;")
    public static native @Nullable String text(String path);
}
