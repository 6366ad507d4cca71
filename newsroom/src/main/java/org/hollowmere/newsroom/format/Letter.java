package org.hollowmere.newsroom.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.hollowmere.attachment.FileNames;
import org.hollowmere.attachment.Treatment;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;
import org.jspecify.annotations.Nullable;

/**
 * A tip or a reply, in the clear.
 *
 * @param journalist who wrote it; null for the source
 * @param number its place, from 0, among the thread's tips, or among its replies
 * @param answers how many letters of the other side its author knew of
 * @param day nothing finer is recorded, since a time could be matched with a network's logs
 * @param files where the attachments are, joined in their order; null if there are none
 */
public record Letter(
        ThreadKeys thread,
        @Nullable JournalistId journalist,
        int number,
        int answers,
        int day,
        String text,
        List<Attachment> attachments,
        @Nullable FilesLink files) {
    public static final int MAX_TEXT_BYTES = 60_000;
    public static final int MAX_ATTACHMENTS = 100;
    public static final int MAX_FILE_NAME_BYTES = FileNames.MAX_BYTES;

    /** By day and, within a day, by how many letters came before. */
    public static final Comparator<Letter> IN_ORDER =
            Comparator.comparingInt(Letter::day).thenComparingLong(Letter::position);

    /**
     * One of the letter's files.
     *
     * @param name whatever the author chose: never use it as a path
     * @param treatment on the author's word
     */
    public record Attachment(String name, long length, Treatment treatment) {
        static Attachment read(WireReader in, ItemFormat format) throws Malformed {
            String name = Encoding.text(in, MAX_FILE_NAME_BYTES);
            long length = in.i64();
            if (length < 0 || length > Manifest.MAX_LENGTH) throw new Malformed("an attachment is too long");
            int treatment = format == ItemFormat.EARLY_1 ? 0 : in.u8();
            if (treatment >= Treatment.values().length) throw new Malformed("unknown treatment of an attachment");
            return new Attachment(name, length, Treatment.values()[treatment]);
        }

        @SuppressWarnings("EnumOrdinal") // The order is part of the format.
        void write(WireWriter out, ItemFormat format) {
            out.blob(name.getBytes(UTF_8)).i64(length);
            if (format != ItemFormat.EARLY_1) out.u8(treatment.ordinal());
        }

        @Override
        public String toString() {
            return "Attachment[hidden]";
        }
    }

    public static Letter read(WireReader in, ItemFormat format) throws Malformed {
        ThreadKeys thread = ThreadKeys.read(in);
        JournalistId journalist = in.flag() ? new JournalistId(in.bytes(Id.SIZE)) : null;
        int number = Encoding.number(in);
        int answers = Encoding.number(in);
        int day = Encoding.number(in);
        String text = Encoding.text(in, MAX_TEXT_BYTES);
        List<Attachment> attachments = Encoding.list(in, MAX_ATTACHMENTS, _ -> Attachment.read(in, format));
        FilesLink files = attachments.isEmpty() ? null : FilesLink.read(in, format);

        if (files != null
                && files.key().length()
                        != attachments.stream().mapToLong(Attachment::length).sum()) {
            throw new Malformed("the attachments do not add up");
        }
        // No host would take the tombstone of such files.
        if (files != null && files.key().day() - FilesKey.MAX_DAYS_AFTER_LETTER > day)
            throw new Malformed("the files are dated after their letter");
        return new Letter(thread, journalist, number, answers, day, text, attachments, files);
    }

    public void write(WireWriter out) {
        thread.write(out);
        out.flag(journalist != null);
        if (journalist != null) out.bytes(journalist.reveal());
        Encoding.writeText(out.u32(number).u32(answers).u32(day), text);
        Encoding.writeList(
                out,
                attachments,
                (each, _) -> each.write(out, requireNonNull(files).key().format()));
        if (files != null) files.write(out);
    }

    /** The same for two tips of one source that have the same text and files. */
    public long fingerprint() {
        return files == null
                ? Bytes.i64(Suite.hash("text fingerprint", text.getBytes(UTF_8)), 0)
                : files.key().fingerprintOf(text, attachments);
    }

    /** The number that follows, which stops rising rather than overflow. */
    public static int after(int number) {
        return number == Integer.MAX_VALUE ? number : number + 1;
    }

    /** Whether the letter before that one is missing from the {@code numbers} of its side's letters. */
    public static boolean followsGap(int number, Set<Integer> numbers) {
        return number > 0 && !numbers.contains(number - 1);
    }

    /** Where attachment {@code index} starts in the joined files, which is where the one before it ends. */
    public long offsetOf(int index) {
        return attachments.stream().limit(index).mapToLong(Attachment::length).sum();
    }

    public boolean isReply() {
        return journalist != null;
    }

    /** How many letters of the thread its author knew of. */
    public long position() {
        return (long) number + answers;
    }

    @Override
    public String toString() {
        return "Letter[hidden]";
    }

    byte[] authorKey() {
        return journalist != null ? journalist.reveal() : thread.signingKey();
    }
}
