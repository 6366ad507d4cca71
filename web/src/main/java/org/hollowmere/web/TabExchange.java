package org.hollowmere.web;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.hollowmere.newsroom.web.Exchange;
import org.hollowmere.web.browser.Fields;
import org.hollowmere.web.browser.Inbox;
import org.hollowmere.web.files.Blobs;
import org.jspecify.annotations.Nullable;

/** A request from the window. Closing it sends the answer, or says that there is no whole one. Its other half is {@code server.js}. */
final class TabExchange implements Exchange, AutoCloseable {
    private final Fields request;
    private final InputStream body;
    private final Map<String, String> headers = new HashMap<>();
    private final Blobs.Writer content = new Blobs.Writer();
    private int status;
    private long length;
    private @Nullable Map<String, Object> json;

    TabExchange(Fields request) {
        this.request = request;
        body = Blobs.read(request.object("body"));
    }

    @Override
    public String method() {
        return request.text("method");
    }

    @Override
    public String query() {
        return request.text("query");
    }

    @Override
    public @Nullable String header(String name) {
        String value = request.object("headers").text(name.toLowerCase(Locale.ROOT));
        return value.isEmpty() ? null : value;
    }

    @Override
    public InputStream body() {
        return body;
    }

    @Override
    public void setHeader(String name, String value) {
        headers.put(name, value);
    }

    @Override
    public OutputStream answer(int code, long bytes) throws IOException {
        if (isAnswered()) throw new IOException("it has been answered");
        status = code;
        length = bytes;
        return content;
    }

    @Override
    public void answerJson(Map<String, Object> value) throws IOException {
        answer(200, 0);
        json = value;
    }

    @Override
    public boolean isAnswered() {
        return status > 0;
    }

    @Override
    public void close() {
        boolean whole = isAnswered() && content.length() == length;
        Fields answer = Fields.of(Map.of("id", request.number("id"), "status", whole ? status : 0, "headers", headers));
        if (json != null) answer.set("json", Fields.of(json));
        else if (whole) answer.set("body", content.toBlob());
        Inbox.post(answer);
    }
}
