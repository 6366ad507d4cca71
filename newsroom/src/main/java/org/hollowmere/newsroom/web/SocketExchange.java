package org.hollowmere.newsroom.web;

import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import org.hollowmere.client.Json;
import org.jspecify.annotations.Nullable;

/** An exchange on the JDK's HTTP server. */
record SocketExchange(HttpExchange http) implements Exchange {
    @Override
    public String method() {
        return http.getRequestMethod();
    }

    @Override
    public String query() {
        return requireNonNullElse(http.getRequestURI().getRawQuery(), "");
    }

    @Override
    public @Nullable String header(String name) {
        return http.getRequestHeaders().getFirst(name);
    }

    @Override
    public InputStream body() {
        return http.getRequestBody();
    }

    @Override
    public void setHeader(String name, String value) {
        http.getResponseHeaders().set(name, value);
    }

    @Override
    public OutputStream answer(int status, long length) throws IOException {
        http.sendResponseHeaders(status, length == 0 ? -1 : length);
        return http.getResponseBody();
    }

    @Override
    public void answerJson(Map<String, Object> value) throws IOException {
        byte[] line = Json.line(value);
        setHeader("Content-Type", "application/json");
        answer(200, line.length).write(line);
    }

    @Override
    public boolean isAnswered() {
        return http.getResponseCode() > 0;
    }
}
