package org.hollowmere.newsroom.web;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.client.Json;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.hollowmere.text.TimeLeft;

/** One message on its way from a page, on a thread of its own. */
final class SendTask implements Composer.Window {
    private static final Duration REPORT_EVERY = Duration.ofMillis(400);

    @FunctionalInterface
    interface Work {
        void run(Composer.Window window) throws Problem;
    }

    private final String attempt;
    private final BrowserFiles browser;
    private final CompletableFuture<Optional<Problem>> outcome = new CompletableFuture<>();
    private final TimeLeft timeLeft = new TimeLeft();
    private final Thread thread;
    private volatile Map<String, Object> progress = Json.object("text", Text.of("stage_starting"));
    private volatile boolean cancelled;

    /** Whether a script asks for its progress. */
    private final boolean isFollowed;

    private final CompletableFuture<Boolean> receiptShown = new CompletableFuture<>();
    private volatile boolean receiptReported;

    SendTask(String attempt, BrowserFiles browser, boolean isFollowed, Work work) {
        this.isFollowed = isFollowed;
        this.attempt = attempt;
        this.browser = browser;
        thread = Thread.startVirtualThread(() -> {
            try {
                work.run(this);
                outcome.complete(Optional.empty());
            } catch (Problem e) {
                outcome.complete(Optional.of(cancelled ? Text.problem("cancelled") : e));
            } finally {
                outcome.complete(Optional.of(Text.problem("stopped")));
            }
        });
    }

    /** Takes the slice that the page was asked for, and tells it what to send or show next. */
    Map<String, Object> step(long slice, InputStream body) throws IOException {
        // A page asks again only once it has shown what it was told.
        if (receiptReported) receiptShown.complete(true);
        browser.supply(slice, body);
        Optional<BrowserFiles.Want> wanted = browser.next(isDone() ? Duration.ZERO : REPORT_EVERY);
        if (isDone()) {
            return await().map(problem -> Json.object("problem", WebRequest.describe(problem)))
                    .orElse(Json.object("done", true));
        }
        var report = new HashMap<>(progress);
        receiptReported |= report.containsKey("receipt");
        wanted.ifPresent(want -> report.put(
                "want",
                Json.object(
                        "number",
                        want.number(),
                        "file",
                        want.file(),
                        "offset",
                        want.offset(),
                        "length",
                        want.length())));
        return report;
    }

    /** The sending goes on for as long as it needs nothing more from that page. */
    void onPageGone() {
        browser.onPageGone();
    }

    String attempt() {
        return attempt;
    }

    boolean isDone() {
        return outcome.isDone();
    }

    Optional<Problem> await() {
        return outcome.join();
    }

    /** If the message is confirmed first, that is the outcome all the same. */
    void cancel() {
        cancelled = true;
        if (!progress.containsKey("receipt")) thread.interrupt();
    }

    /** The program is ending. A receipt that no page has shown by now will not be seen. */
    void abandon() {
        cancel();
        receiptShown.complete(false);
        thread.interrupt();
    }

    @Override
    public void showReceipt(String receipt) throws Problem {
        if (!isFollowed) return;
        progress = Json.object("text", receipt, "stage", "SENT", "percent", 100, "receipt", true);
        if (!receiptShown.join()) throw Text.problem("stopped");
    }

    @Override
    public void on(Upload.Stage stage, long bytes, long total) {
        Map<String, Object> report = Json.object("text", stage.describe(bytes, total), "stage", stage.name());
        if (total > 0 && stage != Upload.Stage.PROVING) report.put("percent", 100 * bytes / total);
        if (stage == Upload.Stage.SENDING) report.put("left", timeLeft.describe(bytes, total, System.nanoTime()));
        progress = report;
    }
}
