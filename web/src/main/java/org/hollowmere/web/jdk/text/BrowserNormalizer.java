package org.hollowmere.web.jdk.text;

import org.teavm.jso.JSBody;

public final class BrowserNormalizer {
    private BrowserNormalizer() {}

    public static String normalize(CharSequence text, BrowserNormalizer$Form form) {
        return inBrowser(text.toString(), form.name());
    }

    @JSBody(
            params = {"text", "form"},
            script = "return text.normalize(form);")
    private static native String inBrowser(String text, String form);
}
