package org.hollowmere.core.stream.connection;

import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.core.time.Timers;

/**
 * Tells a crowd from other load on an address. A crowd is many streams that wait when they are told to. Noise, transfers and streams
 * that ignore a pause are not. Fair queuing at the gateways deals with those, and a pause would hold back only the honest.
 */
final class CrowdDetector {
    /** Fair queuing and the senders' own windows deal with fewer. */
    static final int STREAMS = 256;

    /** A stream that carries one message is soon closed, so those that were opened in about this time count too. */
    private static final long OPENED_SPAN_MILLIS = 5_000;

    private static final long PEAK_SPAN_MILLIS = 30_000;
    private static final long SPAN_MILLIS = 1_000;

    private final Timers timers;
    private final RateMeter opened = new RateMeter(OPENED_SPAN_MILLIS);
    private final RateMeter openedPeak = new RateMeter(PEAK_SPAN_MILLIS);
    private final RateMeter allBytes = new RateMeter(SPAN_MILLIS);
    private final RateMeter crowdBytes = new RateMeter(SPAN_MILLIS);
    private int open;
    private boolean many;

    CrowdDetector(Timers timers) {
        this.timers = timers;
    }

    /** A peer has opened a stream, with a session init of about so many bytes. */
    void onOpened(int bytes) {
        opened.add(1, timers.now());
        openedPeak.raiseTo(opened.perSecond(timers.now()), timers.now());
        count(1);
        onCrowdBytes(bytes);
    }

    void onEnded() {
        count(-1);
    }

    void onDatagram(int bytes) {
        if (many) allBytes.add(bytes, timers.now());
    }

    /** So many of those have turned out to be a crowd's. */
    void onCrowdBytes(int bytes) {
        if (many) crowdBytes.add(bytes, timers.now());
    }

    /** The recent peak. */
    double openedPerSecond() {
        return openedPeak.perSecond(timers.now());
    }

    boolean hasManyStreams() {
        return many;
    }

    boolean isCrowd() {
        return many && 2 * crowdBytes.perSecond(timers.now()) > allBytes.perSecond(timers.now());
    }

    private void count(int more) {
        open += more;
        many = Math.max(open, opened.recentTotal(timers.now())) >= STREAMS;
    }
}
