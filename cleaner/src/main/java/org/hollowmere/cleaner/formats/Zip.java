package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.Charset;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.ZipEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;
import org.hollowmere.text.Text;

/** Reads the members of a ZIP archive, and writes new ones that have nothing but names and bytes. */
final class Zip {
    /** The same for everyone. For the format's very first instant the time zone would be recorded too. */
    private static final LocalDateTime NO_TIME = LocalDateTime.of(1980, 2, 1, 0, 0);

    private static final int DOS_HIDDEN = 2;

    private static final Map<String, String> BY_MEDIA_TYPE = Map.of(
            "application/vnd.oasis.opendocument.text", "odt",
            "application/vnd.oasis.opendocument.spreadsheet", "ods",
            "application/vnd.oasis.opendocument.presentation", "odp",
            "application/vnd.oasis.opendocument.graphics", "odg",
            "application/epub+zip", "epub");
    private static final Map<String, String> BY_FOLDER =
            Map.of("word", "docx", "xl", "xlsx", "ppt", "pptx", "visio", "vsdx");

    /** A member's bytes as they are stored, so that two archives can share the work. */
    record Packed(byte[] stored, boolean deflated, long length, long checksum) {
        static Packed of(byte[] bytes, boolean deflate) throws IOException {
            var sum = new CRC32();
            sum.update(bytes);
            if (!deflate) return new Packed(bytes, false, bytes.length, sum.getValue());
            var stored = new ByteArrayOutputStream();
            var deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true);
            try (Closeable _ = deflater::end;
                    var out = new DeflaterOutputStream(stored, deflater, 1 << 16)) {
                out.write(bytes);
            }
            return new Packed(stored.toByteArray(), true, bytes.length, sum.getValue());
        }
    }

    private Zip() {}

    /** "zip" only for a plain archive, and "bin" for a document of a kind that is not known. */
    static String ending(byte[] archive) throws IOException {
        try (ZipFile zip = open(archive)) {
            ZipArchiveEntry type = zip.getEntry("mimetype");
            if (type != null && zip.canReadEntryData(type)) {
                String name = new String(zip.getInputStream(type).readNBytes(100), ISO_8859_1).strip();
                return BY_MEDIA_TYPE.getOrDefault(name, "bin");
            }
            if (zip.getEntry("Index/Document.iwa") != null) return "bin";
            if (zip.getEntry("[Content_Types].xml") == null) return "zip";
            return Collections.list(zip.getEntries()).stream()
                    .map(entry -> BY_FOLDER.get(entry.getName().split("/", 2)[0]))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse("bin");
        }
    }

    /** The files that its directory lists, by name. What only lies between them, such as a deleted member, is left behind. */
    static Map<String, byte[]> read(byte[] archive, Cleaning cleaning) throws IOException {
        var members = new LinkedHashMap<String, byte[]>();
        try (ZipFile zip = open(archive)) {
            List<ZipArchiveEntry> entries = Collections.list(zip.getEntries());
            entries.forEach(entry -> cleaning.reserve(entry.getSize()));
            for (ZipArchiveEntry entry : entries) {
                cleaning.add("comment", entry.getComment());
                if (entry.isDirectory()) continue;
                if (entry.getGeneralPurposeBit().usesEncryption()) throw new HeldBack(Verdict.LOCKED);
                if (entry.isUnixSymlink() && !HiddenMembers.includes(entry.getName(), Set.of()))
                    throw new HeldBack(Verdict.UNKNOWN_PART, Text.firstLine(entry.getName(), 100));
                byte[] bytes = Cleaning.readAll(zip.getInputStream(entry), entry.getSize());
                if (Packed.of(bytes, false).checksum != entry.getCrc() || members.put(entry.getName(), bytes) != null) {
                    throw new IOException("a member is damaged, or is there twice");
                }
            }
        }
        return members;
    }

    /** The files and folders that have the hidden attribute of DOS and Windows, without a last slash. */
    static Set<String> markedHidden(byte[] archive) throws IOException {
        try (ZipFile zip = open(archive)) {
            return Collections.list(zip.getEntries()).stream()
                    .filter(entry -> (entry.getExternalAttributes() & DOS_HIDDEN) != 0)
                    .map(entry -> entry.getName().replaceFirst("/$", ""))
                    .collect(Collectors.toSet());
        }
    }

    static byte[] write(Map<String, Packed> members) throws IOException {
        var archive = new ByteArrayOutputStream();
        try (var out = new ZipArchiveOutputStream(archive)) {
            for (var member : members.entrySet()) {
                Packed packed = member.getValue();
                var entry = new ZipArchiveEntry(member.getKey());
                entry.setTime(NO_TIME.atZone(ZoneId.systemDefault()).toInstant().toEpochMilli());
                entry.setMethod(packed.deflated ? ZipEntry.DEFLATED : ZipEntry.STORED);
                entry.setSize(packed.length);
                entry.setCompressedSize(packed.stored.length);
                entry.setCrc(packed.checksum);
                out.addRawArchiveEntry(entry, new ByteArrayInputStream(packed.stored));
            }
        }
        return archive.toByteArray();
    }

    /** IBM437 is the format's own encoding, for names that are not marked as UTF-8. macOS and Linux seldom mark theirs. */
    private static ZipFile open(byte[] archive) throws IOException {
        ZipFile zip = open(archive, UTF_8);
        boolean legacy = Collections.list(zip.getEntries()).stream()
                .anyMatch(entry -> new String(entry.getRawName(), UTF_8).contains("\ufffd"));
        return legacy ? open(archive, Charset.forName("IBM437")) : zip;
    }

    private static ZipFile open(byte[] archive, Charset names) throws IOException {
        return ZipFile.builder()
                .setSeekableByteChannel(new SeekableInMemoryByteChannel(archive))
                .setCharset(names)
                .get();
    }
}
