package org.hollowmere.web.jdk.util.stream;

public final class BrowserGatherers {
    private BrowserGatherers() {}

    public static BrowserGatherer windowFixed(int size) {
        if (size < 1) throw new IllegalArgumentException("an empty window");
        return new Windows(size);
    }

    private record Windows(int size) implements BrowserGatherer {}
}
