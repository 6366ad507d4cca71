package org.hollowmere.newsroom.source;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.cleaner.MetadataCleaner;
import org.hollowmere.client.Json;
import org.hollowmere.newsroom.web.LocalSite;
import org.hollowmere.newsroom.web.WebRequest;
import org.hollowmere.text.Problem;

/** A {@link ConversationPage} without the router that {@link SourcePages} would start. It shows only parts of the page. */
public final class ConversationSite implements LocalSite.Pages {
    private final ConversationPage.Unsent unsent = new ConversationPage.Unsent(new MetadataCleaner());
    private final ConversationPage page;

    public ConversationSite(SourceSession session) throws Problem {
        page = new ConversationPage(session, unsent, Optional.empty());
        page.resume();
    }

    @Override
    public void serve(WebRequest request) throws IOException {
        try {
            if (request.route().equals("GET"))
                request.send(
                        200,
                        "text/plain; charset=utf-8",
                        String.valueOf(page.describe().get("warnings")));
            else if (request.route().equals("GET tips"))
                request.json(Json.object("tips", String.valueOf(page.describe().get("tips"))));
            else if (request.route().equals("GET replies"))
                request.json(
                        Json.object("replies", String.valueOf(page.describe().get("replies"))));
            else page.serve(request);
        } catch (Problem e) {
            request.fail(e);
        }
    }

    @Override
    public Map<String, Object> state() {
        return page.state();
    }

    @Override
    public void close() {
        unsent.close();
    }
}
