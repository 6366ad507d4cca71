package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.hollowmere.client.Json;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.web.WebRequest;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** The list of threads. What is searched for is kept here, and not in an address, which the browser's history would keep. */
final class InboxPage {
    private static final int ROWS = 200;
    private static final int EXAMPLES = 5;

    private enum Folder {
        INBOX,
        UNREAD,
        STARRED,
        SET_ASIDE;

        boolean holds(ThreadSummary thread) {
            return switch (this) {
                case INBOX -> !thread.isSetAside();
                case UNREAD -> !thread.isSetAside() && thread.unread() > 0;
                case STARRED -> thread.labels().starred();
                case SET_ASIDE -> thread.isSetAside();
            };
        }

        String key() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** What a deletion has come to. It is {@code whole} if nothing that was asked for has been left. */
    record Deletion(String text, boolean whole) {}

    private final JournalistSession session;
    private final Inbox inbox;
    private volatile String query = "";
    private volatile Folder folder = Folder.INBOX;
    private volatile long page;

    InboxPage(JournalistSession session) {
        this.session = session;
        inbox = session.desk().inbox();
    }

    /** With the number of threads that are unread. */
    String title() {
        long unread = inbox.threads().stream().filter(Folder.UNREAD::holds).count();
        return (unread == 0 ? "" : "(" + unread + ") ") + Text.of("title_journalist_inbox");
    }

    void search(String words) {
        if (!words.strip().equals(query)) page = 0;
        query = words.strip();
    }

    void show(WebRequest request, Map<String, Object> values, @Nullable Problem problem) throws IOException {
        for (Folder each : Folder.values()) {
            if (!each.key().equals(request.field("folder"))) continue;
            folder = each;
            page = Math.max(0, request.number("page"));
        }
        List<ThreadSummary> found = Search.run(inbox, query);
        List<ThreadSummary> threads = found.stream().filter(folder::holds).toList();
        int number = Math.clamp(page, 0, Math.max(0, threads.size() - 1) / ROWS);
        int end = Math.min(threads.size(), (number + 1) * ROWS);
        values.put(
                "threads",
                threads.subList(number * ROWS, end).stream()
                        .map(InboxPage::describe)
                        .toList());
        values.put(
                "folders",
                Arrays.stream(Folder.values())
                        .map(each -> describe(each, found))
                        .toList());
        values.put("range", threads.isEmpty() ? "" : Text.of("desk_range", number * ROWS + 1, end, threads.size()));
        values.put("newer", number > 0 ? linkTo(number - 1) : "");
        values.put("older", end < threads.size() ? linkTo(number + 1) : "");
        values.put("none", threads.isEmpty() ? Text.of(query.isEmpty() ? "desk_empty" : "desk_not_found") : "");
        values.putAll(
                Json.object("title", title(), "wide", true, "query", query, "set_aside", folder == Folder.SET_ASIDE));
        List<String> warnings = session.warnings();
        values.putAll(Json.object(
                "journalist", session.desk().profile().name(), "status", session.status(), "warnings", warnings));
        values.put("mirror_warning", session.mirrorWarning());
        request.page("journalist/inbox", values, problem);
        if (!request.isAutomatic()) session.desk().warnings().onShown(warnings);
    }

    /** Stars or marks the threads that are ticked, or toggles the star that was pressed. */
    void change(WebRequest form) throws IOException {
        for (ThreadSummary thread : inbox.threads()) {
            String id = Encoding.hex(thread.id());
            if (id.equals(form.field("star"))) inbox.label(thread.id(), labels -> labels.withStar(true));
            if (id.equals(form.field("unstar"))) inbox.label(thread.id(), labels -> labels.withStar(false));
        }
        String mark = form.field("mark");
        if (mark.equals("unread")) inbox.markUnread(ticked(form).keySet());
        if (mark.equals("read")) inbox.markRead(ticked(form));
    }

    /** Of several threads, those that are starred are left out. */
    void askBeforeDeleting(WebRequest form, Map<String, Object> values) throws IOException, Problem {
        Map<ThreadId, Long> ticked = ticked(form);
        List<ThreadSummary> chosen = inbox.threads().stream()
                .filter(thread -> ticked.containsKey(thread.id()))
                .toList();
        List<ThreadSummary> doomed = chosen.stream()
                .filter(thread -> chosen.size() == 1 || !thread.labels().starred())
                .toList();
        if (doomed.isEmpty()) throw Text.problem("none_selected");
        long unread = doomed.stream().filter(thread -> thread.unread() > 0).count();
        long answered = doomed.stream().filter(thread -> thread.replies() > 0).count();
        values.put(
                "heading",
                doomed.size() == 1 ? Text.of("desk_delete_one") : Text.of("desk_delete_many", doomed.size()));
        values.put(
                "counts",
                chosen.size() == 1 && unread == 0
                        ? ""
                        : Text.of("desk_delete_counts", unread, answered, chosen.size() - doomed.size()));
        values.put(
                "examples",
                doomed.stream().limit(EXAMPLES).map(InboxPage::describe).toList());
        values.put("more", doomed.size() > EXAMPLES ? Text.of("desk_delete_more", doomed.size() - EXAMPLES) : "");
        values.put(
                "ticks",
                doomed.stream()
                        .map(thread -> Encoding.hex(thread.id()) + ":" + ticked.get(thread.id()))
                        .toList());
        long incomplete = doomed.stream()
                .map(ThreadSummary::id)
                .filter(inbox::lacksLettersOf)
                .count();
        values.put("incomplete", incomplete == 0 ? "" : Text.of("desk_delete_incomplete", incomplete));
        values.put("starred", doomed.getFirst().labels().starred());
        boolean fromThread = !form.field("from-thread").isEmpty();
        values.put(
                "back",
                fromThread ? "thread?id=" + Encoding.hex(doomed.getFirst().id()) : "");
        form.page("journalist/delete", values);
    }

    /**
     * Fetches first, so that a thread is kept if a letter for it is waiting on the hosts. Hosts that are down delay the
     * deletion but do not prevent it.
     */
    Deletion delete(WebRequest form, Duration fetchTimeout, Consumer<ThreadId> onErased) throws IOException {
        Map<ThreadId, Long> ticked = ticked(form);
        String unchecked = session.fetchWithin(fetchTimeout) ? "" : " " + Text.of("desk_deleted_unchecked");
        List<ThreadId> lacking =
                ticked.keySet().stream().filter(inbox::lacksLettersOf).toList();
        Set<ThreadId> erased =
                inbox.deleteAsShown(ticked, !form.field("starred").isEmpty());
        erased.forEach(onErased);
        int deleted = erased.size();
        long incomplete = lacking.stream().filter(erased::contains).count();
        String left = incomplete == 0 ? "" : " " + Text.of("desk_delete_incomplete", incomplete);
        String kept = deleted < ticked.size() ? " " + Text.of("desk_not_deleted", ticked.size() - deleted) : "";
        String reservations = left + kept + unchecked;
        return new Deletion(Text.of("desk_deleted", deleted) + reservations, deleted > 0 && reservations.isEmpty());
    }

    /** A tick names a thread, and the last letter that it had when it was shown. */
    static Map<String, Object> describe(ThreadSummary thread) {
        String id = Encoding.hex(thread.id());
        Map<String, Object> row =
                Json.object("id", id, "name", thread.title(), "tick", id + ":" + thread.lastArrival());
        row.putAll(Json.object(
                "preview", thread.preview(), "starred", thread.labels().starred(), "day", Text.day(thread.lastDay())));
        row.put("unread", thread.unread() == 0 ? "" : Text.of("desk_unread", thread.unread()));
        var marks = new ArrayList<String>();
        if (thread.files() > 0)
            marks.add(thread.files() == 1 ? Text.of("desk_one_file") : Text.of("desk_files", thread.files()));
        if (thread.answered()) marks.add(Text.of("desk_answered"));
        if (thread.labels().hasDraft()) marks.add(Text.of("desk_draft"));
        if (thread.deletedElsewhere()) marks.add(Text.of("desk_deleted_elsewhere"));
        row.put("marks", marks);
        return row;
    }

    private Map<String, Object> describe(Folder each, List<ThreadSummary> found) {
        long count = found.stream().filter(each::holds).count();
        return Json.object(
                "key", each.key(), "label", Text.of("desk_folder_" + each.key(), count), "current", each == folder);
    }

    private String linkTo(int number) {
        return "./?folder=" + folder.key() + "&page=" + number;
    }

    private static Map<ThreadId, Long> ticked(WebRequest form) throws IOException {
        var ticked = new HashMap<ThreadId, Long>();
        for (String tick : form.fields("thread")) {
            if (!tick.matches("[0-9a-f]{64}:\\d{1,18}")) continue;
            int colon = tick.indexOf(':');
            ticked.put(new ThreadId(HexFormat.of().parseHex(tick, 0, colon)), Long.valueOf(tick.substring(colon + 1)));
        }
        return ticked;
    }
}
