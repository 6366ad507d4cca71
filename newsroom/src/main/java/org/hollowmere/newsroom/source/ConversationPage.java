package org.hollowmere.newsroom.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.FileNames;
import org.hollowmere.cleaner.Screener;
import org.hollowmere.client.Json;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.Phrase;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.web.Composer;
import org.hollowmere.newsroom.web.Draft;
import org.hollowmere.newsroom.web.FileRows;
import org.hollowmere.newsroom.web.WebRequest;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** The source's page once there is a phrase: the replies, the message that is being written, and its receipt. */
final class ConversationPage {
    /** The text and the files of the message that is being written. */
    static final class Unsent implements AutoCloseable {
        private final Composer composer;
        private final Draft draft = new Draft(new Draft.InMemory());

        Unsent(Screener screener) {
            composer = new Composer(screener);
        }

        @Override
        public void close() {
            composer.close();
        }
    }

    private final SourceSession session;
    private final Unsent unsent;
    private final Composer composer;
    private final Optional<Phrase> phrase;

    /** Tells a tab that still shows the conversation of another phrase. */
    private final String id = UUID.randomUUID().toString();

    /** For other tabs, which must stop showing them. */
    private final Set<String> deletedReplies = ConcurrentHashMap.newKeySet();

    private final List<FileBeingSaved> beingSaved = new CopyOnWriteArrayList<>();
    private volatile boolean triedToSend;
    private volatile @Nullable SourceThread thread;
    private volatile SourceSession.@Nullable Sent lastSent;
    private volatile boolean readSinceSending;

    /** A browser says only that a download has failed, so the page says why. */
    private volatile String lostFile = "";

    ConversationPage(SourceSession session, Unsent unsent, Optional<Phrase> phrase) {
        this.phrase = phrase;
        this.session = session;
        this.unsent = unsent;
        composer = unsent.composer;
    }

    /** For a source who has been here before. */
    void resume() throws Problem {
        thread = session.resume();
        readSinceSending = thread.assurance() != Assurance.NONE;
    }

    private void read() throws Problem {
        SourceThread fresh = session.read();
        thread = fresh;
        // A host that was away may still have one, and the source must be able to delete it again.
        fresh.replies().forEach(reply -> deletedReplies.remove(Encoding.hex(reply.id())));
        lostFile = "";
        readSinceSending = true;
    }

    void serve(WebRequest request) throws IOException, Problem {
        if (unsent.draft.serve(request)) return;
        if (request.route().equals("POST send"))
            session.allowProvisional(!request.field("provisional").isEmpty());
        if (composer.serve(request, this::send, "")) return;
        switch (request.route()) {
            case "GET file" -> save(request);
            case "POST check" -> check(request);
            default -> request.redirect("");
        }
    }

    /** For the template {@code source/conversation}. */
    Map<String, Object> describe() {
        // The composer first: once it no longer says that it is sending, lastSent is set.
        Map<String, Object> values = composer.describe();
        SourceSession.Sent sent = lastSent;
        SourceThread known = thread;
        values.putAll(Json.object("conversation", id, "keep_open", Text.of("source_keep_open")));
        values.putAll(unsent.draft.describe());
        values.put("receipt", sent == null ? "" : sent.describe());
        values.put("arrived", session.describeArrival().orElse(""));
        values.put("one_copy", sent != null && sent.copies() < 2);
        values.put("has_history", known != null || sent != null);
        String whyNoReplies =
                known != null && readSinceSending ? known.whyNoReplies() : Text.of("source_replies_later");
        values.put("no_replies", replies().isEmpty() ? whyNoReplies : "");
        values.put(
                "tips", known != null && readSinceSending ? known.describeTips().orElse("") : "");
        values.put("roster_warning", session.rosterWarning().orElse(""));
        values.put("needs_consent", session.needsConsent());
        var warnings = new ArrayList<String>(known == null ? List.of() : known.warnings());
        if (!lostFile.isEmpty()) warnings.add(lostFile);
        values.put("warnings", warnings);
        values.put("replies", replies().stream().map(ConversationPage::describe).toList());
        values.put(
                "unfinished",
                session.unfinished().stream()
                        .map(upload ->
                                Json.object("id", upload.id(), "description", upload.describe(), "hint", upload.hint()))
                        .toList());
        return values;
    }

    /** For {@code source.js}. */
    Map<String, Object> state() {
        String saving = beingSaved.stream().map(FileBeingSaved::describe).collect(Collectors.joining(" "));
        Map<String, Object> state = Json.object("conversation", id, "activity", saving, "lostFile", lostFile);
        state.putAll(Json.object("deleted", List.copyOf(deletedReplies), "drafts", unsent.draft.revision()));
        return state;
    }

    boolean hasTriedToSend() {
        return triedToSend;
    }

    /** Whether nothing is known to be stored under its phrase. */
    boolean mayBeMistyped() {
        SourceThread known = thread;
        return !triedToSend && known != null && known.isEmpty();
    }

    /** Before another phrase is used. What has been written is kept. */
    void leave(WebRequest request) throws IOException, Problem {
        if (composer.isSending()) throw Text.problem("already_sending");
        unsent.draft.save(request);
    }

    /** Never during a {@link #look}, whose count of tips would lack this one. */
    private synchronized void send(String text, List<Attachment> files, Composer.Window window) throws Problem {
        Phrases.checkNotIn(text, phrase);
        if (phrase.isPresent()) Phrases.checkNotIn(files, phrase.get());
        triedToSend = true;
        lastSent = null;
        readSinceSending = false;
        lastSent = session.send(text, files, window, sent -> window.showReceipt(sent.describe()));
        unsent.draft.onSent(text);
    }

    /** The browser is told the length, so it reports a file that breaks off as failed. */
    private void save(WebRequest request) throws IOException, Problem {
        long index = request.number("number");
        for (SourceThread.Reply reply : replies()) {
            Letter letter = reply.letter();
            if (!Encoding.hex(reply.id()).equals(request.field("letter"))
                    || index < 0
                    || index >= letter.attachments().size()) continue;
            long length = letter.attachments().get((int) index).length();
            String name =
                    FileNames.forSaving(letter.attachments().get((int) index).name(), (int) index);
            lostFile = "";
            var file = new FileBeingSaved(name, length, request.download(name, length), Upload.ProgressListener.NONE);
            beingSaved.add(file);
            try {
                if (session.copyFile(reply, (int) index, file)) return;
                lostFile = Text.of("source_file_lost", name);
                throw new IOException("no host has the file");
            } catch (Problem e) {
                lostFile = e.what() + " " + e.hint();
                throw new IOException(e);
            } finally {
                beingSaved.remove(file);
            }
        }
        Problem gone = Text.problem("file_not_fetched");
        lostFile = gone.what() + " " + gone.hint();
        throw gone;
    }

    private void check(WebRequest request) throws IOException, Problem {
        unsent.draft.save(request);
        if (composer.isSending()) throw Text.problem("already_sending");
        look(request.field("delete"), request.field("abandon"));
        request.redirect("");
    }

    private synchronized void look(String replyToDelete, String uploadToAbandon) throws Problem {
        try {
            erase(replyToDelete, uploadToAbandon);
        } catch (Problem e) {
            showWhatIsLeft(replyToDelete);
            throw e;
        }
        read();
        SourceSession.Sent sent = lastSent;
        lastSent = sent != null
                        && sent.copies() < 2
                        && !session.settleIfDeleted(sent.items().getFirst())
                ? session.recount(sent)
                : null;
    }

    private void erase(String replyToDelete, String uploadToAbandon) throws Problem {
        for (SourceThread.Reply reply : replies()) {
            if (!Encoding.hex(reply.id()).equals(replyToDelete)) continue;
            session.delete(reply);
            deletedReplies.add(replyToDelete);
        }
        for (UnfinishedUpload upload : session.unfinished()) {
            if (upload.id().equals(uploadToAbandon)) session.abandon(upload);
        }
    }

    /** A deletion that not every host has confirmed may have taken effect all the same. */
    private void showWhatIsLeft(String replyToDelete) {
        try {
            read();
            if (replies().stream().noneMatch(reply -> Encoding.hex(reply.id()).equals(replyToDelete)))
                deletedReplies.add(replyToDelete);
        } catch (Problem _) {
            // The deletion's own failure says more.
        }
    }

    private static Map<String, Object> describe(SourceThread.Reply reply) {
        Map<String, Object> values = Json.object(
                "from",
                reply.from(),
                "day",
                Text.day(reply.letter().day()),
                "text",
                Text.printable(reply.letter().text()));
        values.putAll(Json.object("id", Encoding.hex(reply.id()), "gap", reply.afterGap()));
        values.putAll(Json.object(
                "files",
                FileRows.describe(reply.letter()),
                "has_files",
                reply.letter().files() != null));
        return values;
    }

    private List<SourceThread.Reply> replies() {
        SourceThread known = thread;
        if (known == null) return List.of();
        // The reading after a deletion may have failed.
        return known.replies().stream()
                .filter(reply -> !deletedReplies.contains(Encoding.hex(reply.id())))
                .toList();
    }
}
