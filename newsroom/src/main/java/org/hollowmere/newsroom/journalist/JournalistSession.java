package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.hollowmere.text.TimeLeft;
import org.jspecify.annotations.Nullable;

/** An unlocked desk that keeps itself up to date, for as long as a journalist has its page open. */
public final class JournalistSession implements AutoCloseable {
    /** Each wait is drawn between this and twice this, so that the checks do not mark the journalist's line. */
    private static final Duration CHECK_EVERY = Duration.ofMinutes(2);

    private final JournalistStore desk;
    private final Semaphore filesDue = new Semaphore(0);
    private final List<Thread> threads = new ArrayList<>();
    private final Object connecting = new Object();

    /** How many checks have begun, and have neither failed nor finished fetching files. */
    private final AtomicInteger checksUnderWay = new AtomicInteger();

    private volatile @Nullable ClientRouter router;
    private volatile @Nullable HostSync hostSync;
    private volatile List<String> letterWarnings = List.of();
    private volatile List<String> fileWarnings = List.of();
    private volatile String transfer = "";
    private volatile long checkedAtSeconds;
    private volatile boolean stranded;
    private volatile boolean closed;

    /** Takes over the desk. */
    public JournalistSession(JournalistStore desk) {
        this.desk = desk;
        threads.add(Thread.startVirtualThread(this::keepChecking));
        threads.add(Thread.startVirtualThread(this::keepDownloading));
    }

    public JournalistStore desk() {
        return desk;
    }

    /** Stored warnings and unconfirmed deletions are read from the desk, so they are shown also during a check, and after one that failed. */
    public List<String> warnings() {
        var all = new LinkedHashSet<String>();
        all.addAll(desk.warnings().texts());
        all.addAll(letterWarnings);
        all.addAll(fileWarnings);
        all.addAll(desk.joining().network().notices());
        try {
            if (desk.inbox().outbox().hasDeletions()) all.add(Text.of("warning_unconfirmed_deletions"));
        } catch (IOException e) {
            all.add(desk.problem(e).what());
        }
        return List.copyOf(all);
    }

    /** What it is doing, or when it last heard from the hosts. */
    public String status() {
        if (!transfer.isEmpty()) return transfer;
        return checkedAtSeconds == 0
                ? Text.of("desk_not_checked")
                : Text.of("desk_checked", Text.time(checkedAtSeconds));
    }

    /** Fetches letters now, and their files in the background. A failure becomes a warning. */
    public void check() {
        checksUnderWay.incrementAndGet();
        try {
            letterWarnings = connected().sync();
            stranded = false;
            checkedAtSeconds = Instant.now().getEpochSecond();
            filesDue.release();
        } catch (Problem e) {
            stranded = e.key().equals(ClientRouter.STRANDED);
            letterWarnings = List.of(stranded ? e.what() : e.what() + " " + e.hint());
            checksUnderWay.decrementAndGet();
        }
    }

    /** What a journalist must agree to before {@link #askMirror}. Empty unless a mirror may help. */
    String mirrorWarning() {
        return stranded ? desk.joining().network().mirrorWarning() : "";
    }

    void askMirror() throws Problem {
        if (stranded) desk.joining().network().refreshFromMirror();
    }

    /** Fetches letters and does nothing else. Says whether all were fetched in time; if not, it goes on in the background. */
    boolean fetchWithin(Duration timeout) {
        var fetched = new CompletableFuture<Boolean>();
        Thread.startVirtualThread(() -> {
            try {
                fetched.complete(connected().tryFetchLetters());
            } catch (Problem | IOException e) {
                fetched.completeExceptionally(e);
            }
        });
        try {
            return Futures.await(fetched, timeout);
        } catch (IOException _) {
            return false;
        }
    }

    /** Whether the files that the desk lacks are being fetched, or are about to be. */
    boolean isFetching() {
        return checksUnderWay.get() > 0;
    }

    /** Whether a download would be interrupted by locking now. */
    boolean isDownloading() {
        return !transfer.isEmpty();
    }

    /** Starts the router if it is not running. */
    public HostSync connected() throws Problem {
        synchronized (connecting) {
            ClientRouter running = router;
            HostSync open = hostSync;
            if (open != null && running != null && running.isRunning()) return open;
            if (running != null) running.close();
            if (closed) throw Text.problem("stopped");
            running = desk.startRouter();
            router = running;
            hostSync = null;
            open = desk.connect(running);
            hostSync = open;
            return open;
        }
    }

    @Override
    public void close() {
        closed = true;
        threads.forEach(Thread::interrupt);
        ClientRouter running = router;
        if (running != null) running.close();
        desk.close();
    }

    private void keepChecking() {
        try {
            while (true) {
                Thread.sleep(CHECK_EVERY.plusMillis(ThreadLocalRandom.current().nextLong(CHECK_EVERY.toMillis())));
                check();
            }
        } catch (InterruptedException _) {
            // The desk has been locked.
        }
    }

    private void keepDownloading() {
        try {
            while (true) {
                filesDue.acquire();
                try {
                    var timeLeft = new TimeLeft();
                    fileWarnings = connected()
                            .download((stage, bytes, total) -> transfer =
                                    timeLeft.appendTo(stage.describe(bytes, total), bytes, total, System.nanoTime()));
                } catch (Problem e) {
                    fileWarnings = List.of(e.what() + " " + e.hint());
                }
                transfer = "";
                checksUnderWay.decrementAndGet();
            }
        } catch (InterruptedException _) {
            // The desk has been locked.
        }
    }
}
