package org.hollowmere.chat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.hollowmere.client.Client;

/** Reads one connection's mail to its end, whenever {@link UncheckedChanges} are due. */
final class CatchUp {
    static final String UNFINISHED = "A group's members have changed, and not all your mail has been read since."
            + " Run the chat again soon, or a new member may write to someone who has left.";

    private static final Duration PAUSE = Duration.ofSeconds(30);

    private final ChatFile file;
    private final Client router;
    private final EventLoop loop;
    private final EventLoop.Task onNews;

    /** Empty unless the router has been asked. */
    private List<Long> changes = List.of();

    private long awaited;
    private long received;
    private boolean isPaused;

    CatchUp(ChatFile file, Client router, EventLoop loop, EventLoop.Task onNews) {
        this.file = file;
        this.router = router;
        this.loop = loop;
        this.onNews = onNews;
    }

    void onMessage() {
        received++;
    }

    /** Once the messages so far are filed. False if nothing is due, or the router has just refused. */
    boolean proceed() throws IOException {
        if (!changes.isEmpty() && received >= awaited) {
            file.database.transaction(() -> file.unchecked.onChecked(changes));
            changes = List.of();
        }
        if (changes.isEmpty() && !isPaused) {
            changes = file.unchecked.due();
            if (!changes.isEmpty()) ask();
        }
        return !changes.isEmpty();
    }

    private void ask() {
        awaited = Long.MAX_VALUE;
        var _ = router.request("fetch")
                .whenComplete((reply, failure) -> loop.post(() -> {
                    if (failure == null) awaited = reply.number("shown");
                    else pause();
                    onNews.run();
                }));
    }

    private void pause() {
        changes = List.of();
        isPaused = true;
        loop.after(PAUSE, () -> {
            isPaused = false;
            onNews.run();
        });
    }
}
