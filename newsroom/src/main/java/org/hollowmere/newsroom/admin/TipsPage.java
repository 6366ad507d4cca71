package org.hollowmere.newsroom.admin;

import java.util.Map;
import org.hollowmere.client.Json;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.web.Templates;
import org.hollowmere.text.Text;

/** The page that a newsroom publishes. It is one file with no script and nothing from elsewhere, so only its own server sees a visit. */
final class TipsPage {
    private TipsPage() {}

    static String render(String newsroom, Invitation invitation, String download) {
        Map<String, Object> values = Json.object("heading", Text.of("tips_heading", newsroom), "download", download);
        values.putAll(Json.object(
                "invitation",
                invitation.link(),
                "fingerprint",
                invitation.newsroom().fingerprint()));
        values.putAll(Json.object("qr_code", QrCodes.svg(invitation.link()), "style", Templates.resource("page.css")));
        return Templates.render("admin/tips", values);
    }
}
