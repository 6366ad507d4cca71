package org.hollowmere.newsroom.source;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import org.hollowmere.attachment.FileNames;
import org.hollowmere.attachment.SavedFiles;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** What {@code tip replies} does: it shows every reply, saves their files in a folder if there is one, and may then delete them. */
public record ReplyExport(SourceSession session, @Nullable Path folder, Display display) {
    public interface Display {
        void reply(SourceThread.Reply reply) throws Problem;

        /** Shown to programs too. */
        void warning(String text);

        void remark(String text);

        /** For one file that is being saved. */
        default Upload.ProgressListener progress() {
            return Upload.ProgressListener.NONE;
        }
    }

    /** A reply is never deleted while a file of it may still be saved. A failure to save is thrown only after all have been shown. */
    public void run(boolean thenDelete) throws Problem {
        SourceThread thread = session.read();
        thread.warnings().forEach(display::warning);
        var deletable = new ArrayList<SourceThread.Reply>();
        var failures = new ArrayList<Problem>();
        for (SourceThread.Reply reply : thread.replies()) {
            display.reply(reply);
            try {
                if (saveFiles(reply)) deletable.add(reply);
            } catch (Problem e) {
                failures.add(e);
            }
        }
        for (UnfinishedUpload upload : session.unfinished()) {
            display.warning(upload.describe() + " " + upload.hint());
        }
        session.describeArrival().ifPresent(display::warning);
        thread.describeTips().ifPresent(display::remark);
        if (thread.replies().isEmpty()) display.remark(thread.whyNoReplies());
        if (thenDelete) {
            for (SourceThread.Reply reply : deletable) {
                try {
                    session.delete(reply);
                } catch (Problem e) {
                    failures.add(e);
                }
            }
        }
        if (!failures.isEmpty()) throw failures.getFirst();
    }

    /** Whether the reply has no file left to save. */
    private boolean saveFiles(SourceThread.Reply reply) throws Problem {
        int count = reply.letter().attachments().size();
        if (count == 0) return true;
        if (session.areFilesDeleted(reply)) {
            display.warning(Text.of("source_files_deleted"));
            return true;
        }
        if (folder == null) {
            display.warning(Text.of("source_files_not_saved", count));
            return false;
        }
        String prefix = Encoding.hex(reply.id()).substring(0, 6) + "-";
        boolean all = true;
        for (int index = 0; index < count; index++) {
            all &= save(
                    reply,
                    index,
                    folder,
                    prefix
                            + FileNames.forSaving(
                                    reply.letter().attachments().get(index).name(), index));
        }
        return all;
    }

    /** False if no host has the file. A desk may yet send it again, or an older disk bring it back. */
    private boolean save(SourceThread.Reply reply, int index, Path to, String name) throws Problem {
        Path file = to.resolve(name);
        boolean found;
        try {
            Path draft = SavedFiles.newDraft(to);
            try {
                try (OutputStream out = Files.newOutputStream(draft)) {
                    long length = reply.letter().attachments().get(index).length();
                    found = session.copyFile(reply, index, new FileBeingSaved(name, length, out, display.progress()));
                }
                if (found) file = SavedFiles.save(draft, file);
            } finally {
                Files.deleteIfExists(draft);
            }
        } catch (IOException e) {
            throw Problem.cannot("write " + file, e, "Choose another folder with --to.");
        }
        if (found) display.remark(Text.of("desk_saved_file", file));
        else
            display.warning(Text.of(
                            "source_file_lost",
                            FileNames.forSaving(
                                    reply.letter().attachments().get(index).name(), index))
                    + " " + Text.of("source_file_lost_hint"));
        return found;
    }
}
