package org.hollowmere.mail.box;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** How far something has gone on each of the streams that were last used. Any thread may use it. */
public final class StreamMarks {
    private static final int STREAMS = 4096;

    private final SequencedMap<String, Long> marks = new LinkedHashMap<>();

    public synchronized void raise(String stream, long seq) {
        marks.putLast(stream, Math.max(seq, marks.getOrDefault(stream, seq)));
        if (marks.size() > STREAMS) marks.pollFirstEntry();
    }

    public synchronized boolean reaches(String stream, long seq) {
        return marks.getOrDefault(stream, -1L) >= seq;
    }
}
