package org.hollowmere.web.jdk.util.concurrent.locks;

public interface BrowserLock {
    void lock();

    void unlock();
}
