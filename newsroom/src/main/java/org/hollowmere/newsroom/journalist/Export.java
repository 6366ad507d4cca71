package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.hollowmere.attachment.FileNames;
import org.hollowmere.attachment.SavedFiles;
import org.hollowmere.newsroom.format.FilesLink;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.hollowmere.text.Wrapping;

/** Writes a thread to a folder, in the clear: its text in one file, and its attachments beside it. */
public final class Export {
    public static final String TRANSCRIPT = "messages.txt";

    private static final String MARGIN = "  ";

    /**
     * One letter of the transcript.
     *
     * @param repeated empty unless its source sent it more than once
     * @param byNumber the attachments that were written: not those that are damaged, or have not been fetched
     */
    public record Saved(
            ItemId letter,
            boolean afterGap,
            boolean replyMissing,
            boolean orderUnknown,
            String repeated,
            SortedMap<Integer, Path> byNumber) {
        public List<Path> files() {
            return List.copyOf(byNumber.values());
        }
    }

    private Export() {}

    public static List<Saved> write(JournalistStore desk, ThreadId thread, Path folder) throws Problem {
        return write(desk, thread, folder, _ -> {});
    }

    /** Replaces no file but an earlier transcript that this one continues. If another is in its way, it says so. */
    public static List<Saved> write(JournalistStore desk, ThreadId thread, Path folder, Consumer<String> remark)
            throws Problem {
        try {
            Contents contents = desk.inbox().contents(thread);
            String heading = Text.of("desk_transcript", thread.name(), Encoding.hex(thread)) + "\n\n";
            var uses = new HashMap<>(Map.of(TRANSCRIPT, 1));
            var saved = new ArrayList<Saved>();
            Path draft = SavedFiles.newDraft(folder);
            try {
                try (Writer transcript = Files.newBufferedWriter(draft)) {
                    transcript.write(heading);
                    for (Entry entry : contents.entries()) {
                        StoredLetter stored = desk.inbox().letter(entry.id());
                        SortedMap<Integer, Path> files = saveFiles(desk, stored.letter(), folder, uses);
                        if (!saved.isEmpty()) transcript.write('\n');
                        saved.add(new Saved(
                                stored.id(),
                                contents.hasGapBefore(entry),
                                contents.copiesOf(entry).anyHas(Mark.REPLY_MISSING),
                                contents.copiesOf(entry).orderUnknown(),
                                contents.describeRepeats(entry).orElse(""),
                                files));
                        transcript.write(describe(stored, saved.getLast(), Wrapping.USUAL_COLUMNS));
                    }
                }
                Path place = SavedFiles.saveContinuation(draft, folder.resolve(TRANSCRIPT));
                if (!place.endsWith(TRANSCRIPT)) remark.accept(Text.of("desk_transcript_moved", place, TRANSCRIPT));
            } finally {
                Files.deleteIfExists(draft);
            }
            try {
                desk.inbox().markRead(contents.withRepeats());
            } catch (IOException e) {
                remark.accept(Text.of("desk_not_marked_read", desk.problem(e).what()));
            }
            return saved;
        } catch (IOException e) {
            throw JournalistStore.diskProblem(folder, e);
        }
    }

    /** With whole lines, for a caller that wraps them at its own width. */
    public static String describe(StoredLetter stored, Saved saved) {
        return describe(stored, saved, Integer.MAX_VALUE);
    }

    /** Each row of its author's words is indented, so that none can pass for the heading of another letter. */
    private static String describe(StoredLetter stored, Saved saved, int columns) {
        Letter letter = stored.letter();
        var text = new StringBuilder();
        if (saved.afterGap) text.append(Text.of("desk_gap")).append('\n');
        text.append(stored.heading()).append('\n');
        text.append(Wrapping.layOut(Text.printable(letter.text()).indent(MARGIN.length()), MARGIN, columns));
        saved.byNumber.forEach((i, file) -> {
            String mark = letter.attachments().get(i).treatment().mark();
            text.append(Wrapping.layOut(
                            Text.of("desk_saved_file", file) + (mark.isEmpty() ? "" : " (" + mark + ")"),
                            MARGIN,
                            columns))
                    .append('\n');
        });
        FilesLink link = letter.files();
        if (link != null && saved.byNumber.size() < letter.attachments().size()) {
            boolean lost = stored.marks().contains(Mark.FILES_LOST);
            text.append(Text.of(
                            lost ? "desk_files_lost" : "desk_files_pending",
                            Text.day(link.key().expires())))
                    .append('\n');
        }
        if (stored.marks().contains(Mark.NEVER_CONFIRMED))
            text.append(Text.of("desk_never_confirmed")).append('\n');
        if (!saved.repeated.isEmpty()) text.append(saved.repeated).append('\n');
        if (saved.orderUnknown) text.append(stored.describeUnknownOrder()).append('\n');
        if (saved.replyMissing) text.append(Text.of("desk_reply_missing")).append('\n');
        return text.toString();
    }

    /** Equal names are numbered by {@code uses}, and not by trying each number, since a stranger can send very many. */
    private static SortedMap<Integer, Path> saveFiles(
            JournalistStore desk, Letter letter, Path folder, Map<String, Integer> uses) throws IOException {
        var files = new TreeMap<Integer, Path>();
        for (int i = 0; i < letter.attachments().size(); i++) {
            String name = FileNames.harmless(List.of(letter.attachments().get(i).name()))
                    .getFirst();
            int use = uses.merge(name.toLowerCase(Locale.ROOT), 1, Integer::sum);
            String numbered = use == 1 ? name : use + "-" + name;
            try {
                if (desk.attachments().has(letter, i)) files.put(i, save(desk, letter, i, folder, numbered));
            } catch (AttachmentStore.Damaged _) {
                // It now counts as not fetched, and must not cost the rest of the thread.
            }
        }
        return files;
    }

    private static Path save(JournalistStore desk, Letter letter, int number, Path folder, String name)
            throws IOException {
        Path draft = SavedFiles.newDraft(folder);
        try {
            try (OutputStream out = Files.newOutputStream(draft)) {
                desk.attachments().copy(letter, number, out);
            }
            return SavedFiles.save(draft, folder.resolve(name));
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
