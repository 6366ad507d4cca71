package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.hollowmere.client.Json;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.web.LocalSite;
import org.hollowmere.newsroom.web.WebRequest;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** The journalist's side: unlocking and locking, and which page answers a request. */
public final class DeskPages implements LocalSite.Pages {
    public static final int DEFAULT_IDLE_SECONDS = 900;

    /** After this long the inbox is shown as it is, and the check goes on behind it. */
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(1);

    /** Opens the desk, given its passphrase. */
    @FunctionalInterface
    public interface Lock {
        JournalistStore unlock(String passphrase) throws Problem;
    }

    /** All that is known of an unlocked desk, so that locking it forgets everything at once. */
    private record Unlocked(JournalistSession session, InboxPage inbox, Map<ThreadId, ThreadPage> threads) {
        /** Changes whenever an open page should update itself. */
        int version() {
            return Objects.hash(
                    session.desk().inbox().changes(), session.status(), session.warnings(), session.isFetching());
        }

        /** The source may write again, and the thread must then come without the reply that was being written. */
        void forget(ThreadId deleted) {
            ThreadPage page = threads.remove(deleted);
            if (page != null) page.close();
        }
    }

    private final Lock lock;
    private final Duration idleLimit;
    private volatile @Nullable Unlocked open;

    /** By the wall clock, which unlike {@link System#nanoTime} goes on while a laptop sleeps. */
    private volatile long usedAtMillis;

    /** Why the desk is locked, unless a person has asked for that. */
    private volatile String notice = "";

    /** Shown once, on the page that follows it. */
    private final AtomicReference<InboxPage.@Nullable Deletion> lastDeletion = new AtomicReference<>();

    public DeskPages(Lock lock, Duration idleLimit) {
        this.lock = lock;
        this.idleLimit = idleLimit;
    }

    @Override
    public void serve(WebRequest request) throws IOException {
        lockIfIdle();
        if (!request.isAutomatic()) usedAtMillis = System.currentTimeMillis();
        Unlocked desk = open;
        if (desk == null) {
            serveLocked(request);
            return;
        }
        Map<String, Object> values = Json.object("unlocked", true, "version", desk.version(), "deletion", false);
        try {
            route(request, desk, values);
        } catch (Problem e) {
            fail(request, desk, values, e);
        } catch (IOException e) {
            if (request.isAnswered() || open != desk) throw e;
            fail(request, desk, values, desk.session.desk().problem(e));
        }
    }

    @Override
    public Map<String, Object> state() {
        Unlocked desk = open;
        if (desk == null) return Map.of();
        int drafts = desk.threads.values().stream()
                .mapToInt(ThreadPage::draftRevision)
                .sum();
        return Map.of("version", desk.version(), "title", desk.inbox.title(), "drafts", drafts);
    }

    @Override
    public boolean isLocked() {
        return open == null;
    }

    @Override
    public void close() {
        close("");
    }

    private synchronized void close(String reason) {
        Unlocked desk = open;
        boolean interrupts = desk != null && desk.session.isDownloading();
        notice = interrupts ? (reason + " " + Text.of("desk_locked_while_fetching")).strip() : reason;
        lastDeletion.set(null);
        open = null;
        if (desk == null) return;
        desk.threads.values().forEach(ThreadPage::close);
        desk.session.close();
    }

    private void route(WebRequest request, Unlocked desk, Map<String, Object> values) throws IOException, Problem {
        switch (request.route()) {
            case "GET" -> {
                InboxPage.Deletion done = request.isAutomatic() ? null : lastDeletion.getAndSet(null);
                if (done != null) values.put("deletion", Json.object("text", done.text(), "whole", done.whole()));
                desk.inbox.show(request, values, null);
                return;
            }
            case "POST ask-delete" -> {
                desk.inbox.askBeforeDeleting(request, values);
                return;
            }
            case "POST active" -> {
                request.json(Json.object());
                return;
            }
            case "POST lock" -> close();
            case "POST check" -> {
                if (!request.fields("query").isEmpty()) desk.inbox.search(request.field("query"));
                check(desk.session, CHECK_TIMEOUT);
            }
            case "POST mirror" -> {
                desk.session.askMirror();
                check(desk.session, CHECK_TIMEOUT);
            }
            case "POST search" -> desk.inbox.search(request.field("clear").isEmpty() ? request.field("query") : "");
            case "POST change" -> desk.inbox.change(request);
            case "POST delete" -> {
                lastDeletion.set(desk.inbox.delete(request, CHECK_TIMEOUT, desk::forget));
                check(desk.session, Duration.ZERO);
            }
            default -> {
                if (request.field("id").isEmpty()) break;
                ThreadId thread =
                        desk.session.desk().thread(request.field("id")).id();
                desk.threads
                        .computeIfAbsent(thread, _ -> new ThreadPage(desk.session, thread))
                        .serve(request, values);
                return;
            }
        }
        request.redirect("");
    }

    private static void fail(WebRequest request, Unlocked desk, Map<String, Object> values, Problem problem)
            throws IOException {
        if (request.wantsPage()) desk.inbox.show(request, values, problem);
        else request.fail(problem);
    }

    private void serveLocked(WebRequest request) throws IOException {
        try {
            if (request.route().equals("POST unlock")) {
                check(unlock(request.field("passphrase")).session, Duration.ZERO);
                request.redirect("");
            } else {
                request.page("journalist/unlock", Json.object("notice", notice));
            }
        } catch (Problem e) {
            request.page("journalist/unlock", Json.object("notice", ""), e);
        }
    }

    private synchronized Unlocked unlock(String passphrase) throws Problem {
        Unlocked desk = open;
        if (desk != null) return desk;
        var session = new JournalistSession(lock.unlock(passphrase));
        var opened = new Unlocked(session, new InboxPage(session), new ConcurrentHashMap<>());
        usedAtMillis = System.currentTimeMillis();
        notice = "";
        open = opened;
        Thread.startVirtualThread(() -> watchIdleness(opened));
        return opened;
    }

    private void watchIdleness(Unlocked desk) {
        try {
            while (open == desk) {
                Thread.sleep(IDLE_CHECK_INTERVAL);
                lockIfIdle();
            }
        } catch (InterruptedException _) {
            close();
        }
    }

    private void lockIfIdle() {
        if (open == null || Math.abs(System.currentTimeMillis() - usedAtMillis) < idleLimit.toMillis()) return;
        close(Text.of("desk_locked_itself"));
    }

    private static void check(JournalistSession session, Duration wait) {
        try {
            var _ = Thread.startVirtualThread(session::check).join(wait);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
