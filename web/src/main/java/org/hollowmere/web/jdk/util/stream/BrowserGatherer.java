package org.hollowmere.web.jdk.util.stream;

/** Hollowmere gathers only into windows of a fixed size. */
public interface BrowserGatherer {
    int size();
}
