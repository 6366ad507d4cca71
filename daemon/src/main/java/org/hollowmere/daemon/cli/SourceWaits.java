package org.hollowmere.daemon.cli;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.hollowmere.newsroom.source.VisitGap;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** The waits of a source's visit in a terminal. Programs are told of each too, or a script's author would take it for a fault. */
record SourceWaits(Consumer<String> announce) {
    @FunctionalInterface
    interface Call {
        void run() throws Problem;
    }

    void beforeStarting(VisitGap gap) throws Problem {
        try {
            while (!gap.tryBegin()) pause(gap.untilNext(), "waiting_to_start");
        } catch (InterruptedIOException _) {
            throw Text.problem("stopped");
        }
    }

    /** It stays after a failure too, since a host can cause one. */
    void around(Duration before, Duration after, Call call) throws Problem {
        pause(before, "waiting_to_call");
        try {
            call.run();
        } catch (Problem e) {
            pause(after, "waiting_to_fail");
            throw e;
        }
        pause(after, "waiting_to_leave");
    }

    private void pause(Duration duration, String explanation) throws Problem {
        if (duration.isZero()) return;
        announce.accept(Text.of(explanation, Text.clock(duration)));
        try {
            Futures.sleep(duration);
        } catch (InterruptedIOException _) {
            throw Text.problem("stopped");
        }
    }
}
