package org.hollowmere.newsroom.admin;

import java.util.ArrayList;
import java.util.Map;
import org.hollowmere.client.Json;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.web.Templates;
import org.hollowmere.text.Language;
import org.hollowmere.text.Text;

/** The page that a newsroom publishes. It is one file with no script and nothing from elsewhere, so only its own server sees a visit. */
final class TipsPage {
    private TipsPage() {}

    static String render(String newsroom, Invitation invitation, String download) {
        var languages = new ArrayList<Map<String, Object>>();
        Language own = Language.current();
        try {
            for (Language language : Language.values()) {
                Language.use(language);
                Map<String, Object> words = language.describe();
                words.putAll(Json.object("heading", Text.of("tips_heading", newsroom), "download", download));
                words.putAll(Json.object(
                        "invitation",
                        invitation.link(),
                        "fingerprint",
                        invitation.newsroom().fingerprint()));
                words.put("html", Templates.render("admin/tips-in-one-language", words));
                languages.add(words);
            }
        } finally {
            Language.use(own);
        }
        Map<String, Object> values = Json.object("heading", Text.of("tips_heading", newsroom), "languages", languages);
        values.putAll(Json.object("qr_code", QrCodes.svg(invitation.link()), "style", Templates.resource("page.css")));
        return Templates.render("admin/tips", values);
    }
}
