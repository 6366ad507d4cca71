package org.hollowmere.newsroom.web;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One HTTP request and its answer. They pass over a socket, or within a browser's tab. */
public interface Exchange {
    String method();

    /** Still encoded. It may be empty. */
    String query();

    @Nullable
    String header(String name);

    InputStream body();

    /** Of the answer, before that begins. */
    void setHeader(String name, String value);

    /** Begins the answer. Its body must have exactly this length. */
    OutputStream answer(int status, long length) throws IOException;

    void answerJson(Map<String, Object> value) throws IOException;

    boolean isAnswered();
}
