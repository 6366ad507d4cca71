package org.hollowmere.newsroom.journalist;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.FileNames;
import org.hollowmere.attachment.Treatment;
import org.hollowmere.cleaner.MetadataCleaner;
import org.hollowmere.client.Json;
import org.hollowmere.newsroom.attachment.JoinedFiles;
import org.hollowmere.newsroom.format.FilesLink;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.journalist.Repeats.Copies;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.web.Composer;
import org.hollowmere.newsroom.web.Draft;
import org.hollowmere.newsroom.web.FileRows;
import org.hollowmere.newsroom.web.WebRequest;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** One thread: its letters and files, and the reply that is being written. */
final class ThreadPage implements AutoCloseable {
    private final JournalistSession session;
    private final JournalistStore desk;
    private final Inbox inbox;
    private final ThreadId thread;
    private final Composer composer = new Composer(new MetadataCleaner());
    private final Draft draft = new Draft(new SavedDraft());

    /** Shown once. */
    private final AtomicReference<String> receipt = new AtomicReference<>("");

    ThreadPage(JournalistSession session, ThreadId thread) {
        this.session = session;
        this.thread = thread;
        desk = session.desk();
        inbox = desk.inbox();
    }

    void serve(WebRequest request, Map<String, Object> values) throws IOException, Problem {
        try {
            change(request);
        } catch (Problem e) {
            if (!request.wantsPage()) throw e;
            show(request, values, e);
            return;
        }
        if (request.route().equals("GET thread")) show(request, values, null);
    }

    int draftRevision() {
        return draft.revision();
    }

    @Override
    public void close() {
        composer.close();
    }

    private void change(WebRequest request) throws IOException, Problem {
        String address = address();
        if (draft.serve(request)) return;
        if (composer.serve(request, this::reply, address)) {
            if (request.route().matches("POST (attach|detach)")) {
                inbox.label(thread, labels -> labels.withDraft(labels.draft(), composer.hasFiles()));
            }
            return;
        }
        switch (request.route()) {
            case "GET thread" -> {}
            case "GET file" -> save(request);
            case "POST label" -> {
                String name = request.field("name");
                String star = request.field("star");
                inbox.label(
                        thread, labels -> star.isEmpty() ? labels.withName(name) : labels.withStar(star.equals("yes")));
                request.redirect(address);
            }
            default -> request.redirect(address);
        }
    }

    private void reply(String text, List<Attachment> files, Upload.ProgressListener listener) throws Problem {
        int copies = session.connected().reply(thread, text, files, listener);
        receipt.set(
                HostSync.describeReceipts(copies) + (files.isEmpty() ? "" : " " + new JoinedFiles(files).describe()));
        try {
            draft.onSent(text);
            inbox.label(thread, labels -> labels.withDraft(labels.draft(), false));
        } catch (IOException | Problem _) {
            // The reply has been sent, so this must not look like its failure.
        }
    }

    /** Under a neutral name, because the browser keeps a list of what it has saved. */
    private void save(WebRequest request) throws IOException, Problem {
        long number = request.number("number");
        for (Entry entry : inbox.contents(thread).withRepeats()) {
            if (!Encoding.hex(entry.id()).equals(request.field("letter"))) continue;
            Letter letter = inbox.letter(entry.id()).letter();
            if (number < 0 || number >= letter.attachments().size()) break;
            if (!desk.attachments().has(letter, (int) number)) break;
            Letter.Attachment file = letter.attachments().get((int) number);
            desk.attachments()
                    .copy(
                            letter,
                            (int) number,
                            request.download(FileNames.forSaving(file.name(), (int) number), file.length()));
            return;
        }
        throw Text.problem("no_file");
    }

    private void show(WebRequest request, Map<String, Object> values, @Nullable Problem problem)
            throws IOException, Problem {
        values.putAll(composer.describe());
        ThreadSummary summary = desk.thread(Encoding.hex(thread));
        Contents contents = inbox.contents(thread);
        List<Entry> letters = choosePage(contents, request.number("page"), values);
        var described = new ArrayList<Map<String, Object>>();
        for (Entry entry : letters) described.add(describe(entry, contents));
        Labels labels = summary.labels();
        values.putAll(InboxPage.describe(summary));
        values.putAll(draft.describe());
        values.putAll(Json.object("letters", described, "keep_open", Text.of("desk_keep_open")));
        values.putAll(Json.object("own_name", labels.name(), "made_up_name", summary.name()));
        values.put("deleted_elsewhere", summary.deletedElsewhere());
        values.put("files_dropped", labels.draftHadFiles() && !composer.hasFiles());
        values.put("receipt", request.isAutomatic() ? "" : receipt.getAndSet(""));
        request.page("journalist/thread", values, problem);
        // A page that merely updates itself may have nobody in front of it.
        if (!request.isAutomatic()) inbox.markRead(contents.withRepeats(letters));
    }

    /** Without a number, the last. The links to the others say how much they have that is unread. */
    private List<Entry> choosePage(Contents contents, long asked, Map<String, Object> values) throws Problem {
        List<List<Entry>> pages = contents.pages();
        if (pages.isEmpty()) throw Text.problem("no_thread");
        int number = asked < 0 || asked >= pages.size() ? pages.size() - 1 : (int) asked;
        values.put("address", number == pages.size() - 1 ? address() : address() + "&page=" + number);
        values.put("earlier", linkTo(number - 1, "desk_earlier", pages.subList(0, number), contents));
        values.put("later", linkTo(number + 1, "desk_later", pages.subList(number + 1, pages.size()), contents));
        return pages.get(number);
    }

    private Object linkTo(int page, String label, List<List<Entry>> beyond, Contents contents) {
        if (beyond.isEmpty()) return false;
        List<Entry> letters = beyond.stream().flatMap(List::stream).toList();
        long unread = letters.stream()
                .filter(entry -> contents.copiesOf(entry).anyHas(Mark.UNREAD))
                .count();
        return Json.object("link", address() + "&page=" + page, "label", Text.of(label, letters.size(), unread));
    }

    private String address() {
        return "thread?id=" + Encoding.hex(thread);
    }

    private Map<String, Object> describe(Entry entry, Contents contents) throws IOException {
        StoredLetter stored = inbox.letter(entry.id());
        Copies copies = contents.copiesOf(entry);
        Letter letter = stored.letter();
        FilesLink link = letter.files();
        Map<String, Object> values = Json.object("letter", Encoding.hex(stored.id()), "heading", stored.heading());
        values.putAll(Json.object("text", Text.printable(letter.text()), "reply", letter.isReply()));
        values.putAll(Json.object("new", copies.anyHas(Mark.UNREAD), "gap", contents.hasGapBefore(entry)));
        values.put("repeated", contents.describeRepeats(entry).orElse(""));
        values.put("order_unknown", copies.orderUnknown() ? stored.describeUnknownOrder() : "");
        values.put("has_files", link != null);
        if (link != null)
            values.putAll(describeFiles(letter, link, stored.marks().contains(Mark.FILES_LOST)));
        List<Treatment> treatments = letter.isReply()
                ? List.of()
                : letter.attachments().stream()
                        .map(Letter.Attachment::treatment)
                        .toList();
        values.put("any_cleaned", treatments.stream().anyMatch(each -> each != Treatment.UNTOUCHED));
        values.put("any_partly_cleaned", treatments.contains(Treatment.PARTLY_CLEANED));
        values.put("never_confirmed", stored.marks().contains(Mark.NEVER_CONFIRMED));
        values.put("reply_missing", copies.anyHas(Mark.REPLY_MISSING));
        values.put("unconfirmed", inbox.outbox().isUnconfirmed(stored.id()));
        return values;
    }

    private Map<String, Object> describeFiles(Letter letter, FilesLink link, boolean lost) throws IOException {
        List<Map<String, Object>> rows = FileRows.describe(letter);
        int fetched = 0;
        while (fetched < rows.size() && desk.attachments().has(letter, fetched)) fetched++;
        for (Map<String, Object> row : rows) row.put("fetched", row.get("number") instanceof Integer n && n < fetched);
        Map<String, Object> values =
                Json.object("files", rows, "any_fetched", fetched > 0, "fetching", "", "not_fetched", "");
        if (fetched == rows.size()) return values;

        long bytes = desk.attachments().bytesFetched(link);
        long total = link.key().length();
        String erasedOn = Text.day(link.key().expires());
        if (lost) {
            boolean expired = link.key().expires() <= Days.of(System.currentTimeMillis());
            values.put("not_fetched", expired ? Text.of("desk_files_expired", erasedOn) : Text.of("desk_files_lost"));
        } else if (session.isFetching()) {
            values.put("fetching", Text.of("desk_files_fetching", Text.size(bytes), Text.size(total)));
            values.put("percent", 100 * bytes / Math.max(1, total));
        } else {
            values.put("not_fetched", Text.of("desk_files_pending", erasedOn));
        }
        return values;
    }

    private final class SavedDraft implements Draft.Store {
        /** The text that the disk would not take, so that it outlasts the page, if not the lock. */
        private @Nullable String unsaved;

        @Override
        public String read() {
            return requireNonNullElse(unsaved, inbox.labelsOf(thread).draft());
        }

        @Override
        public void write(String text) throws Problem {
            try {
                inbox.label(thread, labels -> labels.withDraft(text, labels.draftHadFiles()));
                unsaved = null;
            } catch (IOException e) {
                unsaved = text;
                throw desk.problem(e);
            }
        }
    }
}
