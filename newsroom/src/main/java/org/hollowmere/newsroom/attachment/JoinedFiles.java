package org.hollowmere.newsroom.attachment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.FileNames;
import org.hollowmere.attachment.Treatment;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.FilesKey;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** A letter's attachments as one run of bytes, in an order that does not depend on how they were picked. */
public final class JoinedFiles implements FilesKey.Plaintext {
    private final List<Attachment> files;

    public JoinedFiles(List<Attachment> picked) {
        files = picked.stream()
                .sorted(Comparator.comparingLong(Attachment::length).thenComparing(Attachment::name))
                .toList();
    }

    /** Fails, with the reason, if a letter cannot hold this text and these files. */
    public static void checkSendable(String text, List<Attachment> files) throws Problem {
        if (text.isBlank() && files.isEmpty()) throw Text.problem("empty");
        if (text.getBytes(UTF_8).length > Letter.MAX_TEXT_BYTES) throw Text.problem("too_long");
        checkLimits(files.size(), files.stream().mapToLong(Attachment::length).sum());
        for (Attachment file : files) {
            if (file.name().getBytes(UTF_8).length > Letter.MAX_FILE_NAME_BYTES) {
                throw Text.problem("long_file_name", file.name());
            }
        }
    }

    public static void checkLimits(int files, long bytes) throws Problem {
        if (files > Letter.MAX_ATTACHMENTS || bytes > Manifest.MAX_LENGTH) {
            throw Text.problem("too_many_files", Letter.MAX_ATTACHMENTS, Text.size(Manifest.MAX_LENGTH));
        }
    }

    public long length() {
        return files.stream().mapToLong(Attachment::length).sum();
    }

    public List<Letter.Attachment> list() {
        return files.stream()
                .map(file -> new Letter.Attachment(file.name(), file.length(), file.treatment()))
                .toList();
    }

    /** For a receipt. */
    public String describe() {
        if (files.isEmpty()) return Text.of("sent_no_files");
        return Text.of(
                "sent_files",
                files.stream()
                        .sorted(Comparator.comparing(Attachment::name, FileNames::compare))
                        .map(file -> Text.of(
                                file.treatment() == Treatment.UNTOUCHED ? "sent_file" : "sent_file_marked",
                                file.name(),
                                Text.size(file.length()),
                                file.treatment().mark()))
                        .collect(Collectors.joining(", ")));
    }

    @Override
    public byte[] read(long offset, int length) throws IOException {
        var bytes = new WireWriter(length);
        long start = 0;
        for (Attachment file : files) {
            long from = Math.max(offset, start);
            long to = Math.min(offset + length, start + file.length());
            if (from < to) bytes.bytes(file.read(from - start, (int) (to - from)));
            start += file.length();
        }
        return bytes.toBytes();
    }
}
