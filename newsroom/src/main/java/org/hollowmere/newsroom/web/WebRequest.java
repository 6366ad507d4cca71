package org.hollowmere.newsroom.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.client.Json;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** A request that {@link LocalSite} has let in, and the ways to answer it. */
public final class WebRequest {
    /** Far more than a letter, so that one that is too long can be shown again with the reason. */
    private static final int MAX_FORM = 4 << 20;

    private final Exchange exchange;
    private final String path;
    private final Map<String, Object> onEveryPage;
    private @Nullable Map<String, List<String>> fields;

    WebRequest(Exchange exchange, String path, Map<String, Object> onEveryPage) {
        this.onEveryPage = onEveryPage;
        this.exchange = exchange;
        this.path = path;
    }

    public String path() {
        return path;
    }

    /** Such as "POST send". */
    public String route() {
        return (exchange.method() + " " + path).strip();
    }

    /** From the query or the form. One that is missing is empty. */
    public String field(String name) throws IOException {
        List<String> values = fields(name);
        return values.isEmpty() ? "" : values.getFirst().replace("\r\n", "\n");
    }

    /** Negative if it is missing, or not a number. */
    public long number(String name) throws IOException {
        return field(name).matches("\\d{1,18}") ? Long.parseLong(field(name)) : -1;
    }

    public List<String> fields(String name) throws IOException {
        if (fields == null) {
            String form = exchange.query();
            String type = requireNonNullElse(exchange.header("Content-Type"), "");
            if (type.startsWith("application/x-www-form-urlencoded")) {
                form += "&" + new String(body().readNBytes(MAX_FORM), US_ASCII);
            }
            fields = parse(form);
        }
        return fields.getOrDefault(name, List.of());
    }

    /** Whether a page is updating itself, and no person has asked for anything. */
    public boolean isAutomatic() {
        return exchange.header("Automatic") != null;
    }

    /** Whether a script has asked, and expects JSON, also after a failure. */
    public boolean isScripted() throws IOException {
        return !field("scripted").isEmpty();
    }

    /** Whether a failure is to be shown on a page. Making one counts as showing its letters and warnings. */
    public boolean wantsPage() throws IOException {
        return !isScripted() && !isDownload();
    }

    public boolean isAnswered() {
        return exchange.isAnswered();
    }

    public InputStream body() {
        return exchange.body();
    }

    public void page(String template, Map<String, Object> values) throws IOException {
        page(template, values, null);
    }

    public void page(String template, Map<String, Object> values, @Nullable Problem problem) throws IOException {
        if (failIfDownload()) return;
        values.putIfAbsent("title", Text.of("title_" + template.replace('/', '_')));
        values.putAll(onEveryPage);
        values.put("problem", problem == null ? false : describe(problem));
        send(200, "text/html; charset=utf-8", Templates.render(template, values));
    }

    public void json(Map<String, Object> value) throws IOException {
        exchange.answerJson(value);
    }

    /** Unless it {@link #wantsPage}. */
    public void fail(Problem problem) throws IOException {
        if (failIfDownload()) return;
        json(Json.object("problem", describe(problem)));
    }

    /** Asks the browser to drop the pages that it keeps for its Back button, which {@code no-store} does not prevent. */
    void clearBrowserCache() {
        exchange.setHeader("Clear-Site-Data", "\"cache\"");
    }

    /** After a change, so that reloading the page does not make it again. */
    public void redirect(String relative) throws IOException {
        if (failIfDownload()) return;
        exchange.setHeader("Location", "./" + relative);
        exchange.answer(303, 0);
    }

    /** A stranger's file, for the browser to save and never to show. */
    public OutputStream download(String name, long length) throws IOException {
        String encoded = URLEncoder.encode(name, UTF_8).replace("+", "%20");
        exchange.setHeader("Content-Type", "application/octet-stream");
        exchange.setHeader("Content-Disposition", "attachment; filename*=UTF-8''" + encoded);
        exchange.setHeader("Content-Security-Policy", "default-src 'none'; sandbox allow-downloads");
        return exchange.answer(200, length);
    }

    public void send(int status, String type, String text) throws IOException {
        byte[] bytes = text.getBytes(UTF_8);
        exchange.setHeader("Content-Type", type);
        exchange.answer(status, bytes.length).write(bytes);
    }

    public static Map<String, Object> describe(Problem problem) {
        return Json.object("what", problem.what(), "hint", Text.hintForPage(problem), "about", about(problem));
    }

    /** What in a message must change for it to stop being true. A page then takes it away. */
    private static String about(Problem problem) {
        return switch (problem.key()) {
            case "empty" -> "text files";
            case "too_long", "text_not_kept", "text_differs", "phrase_in_message" -> "text";
            case "held_back",
                    "not_agreed",
                    "file_lost",
                    "too_many_files",
                    "file_too_large",
                    "long_file_name",
                    "changed",
                    "unreadable" -> "files";
            case "unchecked_roster" -> "consent";
            default -> "";
        };
    }

    private boolean isDownload() {
        return route().equals("GET file");
    }

    /** A browser saves whatever a link to a file leads to, and a page has the phrase or the letters in it. */
    private boolean failIfDownload() throws IOException {
        if (!isDownload()) return false;
        exchange.answer(404, 0);
        return true;
    }

    private static Map<String, List<String>> parse(String form) throws IOException {
        var parsed = new HashMap<String, List<String>>();
        try {
            for (String pair : form.split("&", -1)) {
                String[] parts = pair.split("=", 2);
                if (parts.length < 2) continue;
                parsed.computeIfAbsent(URLDecoder.decode(parts[0], UTF_8), _ -> new ArrayList<>())
                        .add(URLDecoder.decode(parts[1], UTF_8));
            }
        } catch (IllegalArgumentException e) {
            throw new IOException("the form is malformed", e);
        }
        return parsed;
    }
}
