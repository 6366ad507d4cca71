package org.hollowmere.web.jdk.lang;

/** It has its binary name, since an outer {@code BrowserThread} would replace TeaVM's own threads. */
public interface BrowserThread$Builder$OfPlatform {
    default BrowserThread$Builder$OfPlatform name(String name) {
        return this;
    }

    default BrowserThread$Builder$OfPlatform daemon() {
        return this;
    }

    default Thread start(Runnable work) {
        var thread = new Thread(work);
        thread.start();
        return thread;
    }
}
