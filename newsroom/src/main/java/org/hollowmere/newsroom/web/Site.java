package org.hollowmere.newsroom.web;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.hollowmere.client.Json;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.text.Language;
import org.jspecify.annotations.Nullable;

/** Some pages, with what all pages have: their state, their language, and Quit. It takes only requests that have been let in. */
public final class Site {
    private static final int SECRET_BYTES = 20;

    private final LocalSite.Pages pages;
    private final Runnable onQuit;

    /**
     * A secret that pages are given and never send. Once this program has ended, another user may take its port, so a
     * page posts nothing until whoever answers there has shown it.
     */
    private final String instance = newSecret();

    private volatile boolean quitting;

    /** Null until the first request. */
    private volatile @Nullable Language language;

    public Site(LocalSite.Pages pages, Runnable onQuit) {
        this.pages = pages;
        this.onQuit = onQuit;
    }

    static String newSecret() {
        return Base32.encode(Bytes.random(new SecureRandom(), SECRET_BYTES));
    }

    public void serve(Exchange exchange, String path) throws IOException {
        if (language == null) {
            String wanted = pages.isTranslated() ? exchange.header("Accept-Language") : null;
            language = Language.among(requireNonNullElse(wanted, "")).orElse(Language.EN);
        }
        Language.use(language);
        var request = new WebRequest(exchange, path, describe(language));
        if (request.route().equals("GET state")) {
            var state = new HashMap<>(pages.state());
            state.put("locked", pages.isLocked());
            if (!quitting) state.put("instance", instance);
            request.json(state);
        } else if (quitting || request.route().equals("POST quit")) {
            quitting = true;
            try {
                request.page("web/closed", Json.object("closed", true, "advice", pages.lastAdvice()));
            } finally {
                onQuit.run();
            }
        } else if (pages.isTranslated() && request.route().equals("POST language")) {
            language = Language.among(request.field("language")).orElse(language);
            pages.keepTyped(request);
            request.redirect("");
        } else {
            pages.serve(request);
        }
    }

    /** Whether what earlier pages showed must no longer be seen. */
    boolean hidesEarlierPages() {
        return quitting || pages.isLocked();
    }

    private Map<String, Object> describe(Language chosen) {
        Map<String, Object> values = chosen.describe();
        values.putAll(Json.object("instance", instance, "translated", pages.isTranslated()));
        values.put(
                "languages",
                Stream.of(Language.values()).map(Language::describe).toList());
        return values;
    }
}
