package org.hollowmere.newsroom.web;

import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import org.hollowmere.client.Json;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/**
 * The text of a message that several windows may be writing. Each names the last revision that it has shown, and
 * cannot overwrite what another has written since: both texts are kept.
 */
public final class Draft {
    /** Where the text is kept. */
    public interface Store {
        String read();

        void write(String text) throws Problem;
    }

    /** For a source, who leaves nothing on a disk. */
    public static final class InMemory implements Store {
        private String text = "";

        @Override
        public String read() {
            return text;
        }

        @Override
        public void write(String text) {
            this.text = text;
        }
    }

    private final Store store;
    private volatile int revision;

    /** The window that wrote last. */
    private String writer = "";

    /** What another had written, for as long as that window has not shown it. */
    private String unseen = "";

    public Draft(Store store) {
        this.store = store;
    }

    /** Changes when the text does. It never waits. */
    public int revision() {
        return revision;
    }

    /** Returns false if the request is not answered. One that is to send the message has then had its text saved. */
    public synchronized boolean serve(WebRequest request) throws IOException, Problem {
        if (!request.route().matches("GET text|POST (draft|send)")) return false;
        save(request);
        if (request.route().equals("POST send")) {
            if (!store.read().equals(request.field("text"))) throw Text.problem("text_differs");
            return false;
        }
        request.json(Json.object("text", store.read(), "revision", revision));
        return true;
    }

    /** A form without the field changes nothing. */
    public synchronized void save(WebRequest form) throws IOException, Problem {
        if (form.fields("text").isEmpty()) return;
        String stored = store.read();
        String window = form.field("window");
        if (form.number("revision") == revision) unseen = "";
        else if (!window.equals(writer)) unseen = stored;
        writer = window;
        String text = both(unseen, form.field("text"));
        if (!text.equals(stored)) revision++;
        store.write(text);
    }

    /** What another window has written meanwhile stays. */
    public synchronized void onSent(String text) throws Problem {
        if (!store.read().equals(text)) return;
        unseen = "";
        revision++;
        store.write("");
    }

    /** For the template {@code web/composer}. */
    public synchronized Map<String, Object> describe() {
        return Json.object(
                "draft",
                store.read(),
                "revision",
                revision,
                "window",
                UUID.randomUUID().toString());
    }

    private static String both(String earlier, String typed) {
        if (earlier.isBlank() || typed.contains(earlier)) return typed;
        return typed.isBlank() ? earlier : earlier + "\n\n" + typed;
    }
}
