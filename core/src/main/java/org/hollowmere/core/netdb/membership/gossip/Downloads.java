package org.hollowmere.core.netdb.membership.gossip;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.MembershipSync.Question;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/** The open questions for whole buckets. While the parts of one are arriving, nobody else is asked for the same. */
final class Downloads {
    /** The full table takes this long at about 130 kbit/s. */
    static final long LONGEST_MILLIS = 40_000;

    /** Once no other peer's parts share the line, however its own arrive, since a liar could trickle them. */
    static final long DEADLINE_MILLIS = 5_000;

    /** Longer than a handshake and a call, or than a phone's line stalls. */
    private static final long PATIENCE_MILLIS = 1_500;

    /** While parts of any answers come this often, our own line may be what holds a download up. */
    private static final long BUSY_LINE_MILLIS = 700;

    final class Download {
        private final Contact peer;
        private final Question question;
        private final long latest = timers.now() + LONGEST_MILLIS;
        private long deadline = timers.now() + DEADLINE_MILLIS;
        private long silentAt = timers.now() + PATIENCE_MILLIS;

        private Download(Contact peer, Question question) {
            this.peer = peer;
            this.question = question;
        }

        /** One peer's answers queue behind each other, so a part of any counts for all. */
        void onPart() {
            if (!open.contains(this)) return;
            for (Download each : open) {
                if (each.peer.equals(peer)) each.silentAt = timers.now() + PATIENCE_MILLIS;
                else each.deadline = timers.now() + DEADLINE_MILLIS;
            }
        }

        /** The call outlasts the wait for it, since its parts would use the line even if it had failed. */
        long failsAt() {
            return Math.min(Math.max(silentAt, busyUntil) + DEADLINE_MILLIS + ownDelay.getAsLong(), latest);
        }

        private long deadline() {
            return Math.min(deadline + ownDelay.getAsLong(), latest);
        }

        private long awaitedUntil() {
            return Math.min(Math.max(silentAt, busyUntil) + ownDelay.getAsLong(), deadline());
        }

        void end() {
            open.remove(this);
            if (!waiting.isEmpty()) wake.after(0);
        }
    }

    private final Timers timers;
    private final LongSupplier ownDelay;
    private final Timer wake;
    /** Each is an open call, and each that waits has come of one. */
    private final List<Download> open = new ArrayList<>();

    private final List<Runnable> waiting = new ArrayList<>();

    private long busyUntil = Long.MIN_VALUE;

    /** @param ownDelay how much longer everything takes because our own thread is behind */
    Downloads(Timers timers, LongSupplier ownDelay) {
        this.ownDelay = ownDelay;
        this.timers = timers;
        wake = timers.timer(this::wake);
    }

    Download begin(Contact peer, Question question) {
        open.add(new Download(peer, question));
        return open.getLast();
    }

    /** Of any answer about the table. */
    void onAnyPart() {
        busyUntil = timers.now() + BUSY_LINE_MILLIS;
    }

    /** Whether a further answer would only queue with a download's parts. */
    boolean isLineBusy() {
        return timers.now() < busyUntil && open.stream().anyMatch(each -> timers.now() < each.deadline());
    }

    /** If this bucket is on its way, returns true, and runs {@code retry} when it may have come or is overdue. */
    boolean await(int bucket, Runnable retry) {
        for (Download each : open) {
            if (!each.question.covers(bucket) || timers.now() >= each.awaitedUntil()) continue;
            waiting.add(retry);
            wake.noLaterThan(each.awaitedUntil());
            return true;
        }
        return false;
    }

    private void wake() {
        List<Runnable> due = List.copyOf(waiting);
        waiting.clear();
        due.forEach(Runnable::run);
    }
}
