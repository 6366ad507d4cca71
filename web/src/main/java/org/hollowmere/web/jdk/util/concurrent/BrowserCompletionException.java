package org.hollowmere.web.jdk.util.concurrent;

public class BrowserCompletionException extends RuntimeException {
    public BrowserCompletionException(Throwable cause) {
        super(cause);
    }
}
