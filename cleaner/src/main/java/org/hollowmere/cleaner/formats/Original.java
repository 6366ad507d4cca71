package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A file to clean. A recording is read as a stream, and all else as a whole. */
final class Original {
    /** The streams by which each program marks its own compound files. A message may have the others inside it. */
    private static final List<Map.Entry<String, String>> COMPOUND_ENDINGS = List.of(
            Map.entry("__substg1.0_", "msg"),
            Map.entry("EncryptedPackage", "cfb"),
            Map.entry("PowerPoint Document", "ppt"),
            Map.entry("WordDocument", "doc"),
            Map.entry("Workbook", "xls"));

    final Format format;
    final long length;
    final byte[] start;
    private final InputStream content;
    private byte @Nullable [] bytes;
    private String ending;

    Original(InputStream content, long length) throws IOException {
        this("", content, length);
    }

    private Original(String name, InputStream content, long length) throws IOException {
        this.length = length;
        start = content.readNBytes(Format.PREFIX_LENGTH);
        this.content = new SequenceInputStream(new ByteArrayInputStream(start), content);
        format = Format.of(start).called(name);
        ending = format.ending();
    }

    static Original of(byte[] bytes) throws IOException {
        return of("", bytes);
    }

    static Original of(String name, byte[] bytes) throws IOException {
        return new Original(name, new ByteArrayInputStream(bytes), bytes.length);
    }

    InputStream stream() {
        return content;
    }

    byte[] bytes() throws IOException {
        if (bytes == null) bytes = Cleaning.readAll(content, length);
        return bytes;
    }

    /** That of a container is exact only after {@link #identify}. */
    String ending() {
        return ending;
    }

    void identify() throws IOException {
        if (format.family() == Format.Family.ZIP) ending = Zip.ending(bytes());
        if (format.family() != Format.Family.COMPOUND) return;
        String all = new String(bytes(), ISO_8859_1);
        ending = COMPOUND_ENDINGS.stream()
                .filter(kind -> all.contains(new String(kind.getKey().getBytes(UTF_16LE), ISO_8859_1)))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse("bin");
    }
}
