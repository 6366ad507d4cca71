package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;
import org.hollowmere.text.Text;

/** Reads the members of a ZIP archive. */
final class Zip {
    private static final int DOS_HIDDEN = 2;

    private static final Map<String, String> BY_MEDIA_TYPE = Map.of(
            "application/vnd.oasis.opendocument.text", "odt",
            "application/vnd.oasis.opendocument.spreadsheet", "ods",
            "application/vnd.oasis.opendocument.presentation", "odp",
            "application/vnd.oasis.opendocument.graphics", "odg",
            "application/epub+zip", "epub");
    private static final Map<String, String> BY_FOLDER =
            Map.of("word", "docx", "xl", "xlsx", "ppt", "pptx", "visio", "vsdx");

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
                String name = ZipNames.of(entry);
                if (isFolder(name, entry)) continue;
                if (entry.getGeneralPurposeBit().usesEncryption()) throw new HeldBack(Verdict.LOCKED);
                if (entry.isUnixSymlink() && !HiddenMembers.includes(name, Set.of()))
                    throw new HeldBack(Verdict.UNKNOWN_PART, Text.firstLine(name, 100));
                byte[] bytes = Cleaning.readAll(zip.getInputStream(entry), entry.getSize());
                if (ZipWriter.Packed.of(bytes, false).checksum() != entry.getCrc()
                        || members.put(name, bytes) != null) {
                    throw new IOException("a member is damaged, or is there twice");
                }
            }
        }
        return members;
    }

    /** The files and folders that have the hidden attribute of DOS and Windows, without a last slash. */
    static Set<String> markedHidden(byte[] archive) throws IOException {
        return names(archive, entry -> (entry.getExternalAttributes() & DOS_HIDDEN) != 0);
    }

    /** See {@link ZipNames}. */
    static Set<String> namedInCodePage(byte[] archive) throws IOException {
        return names(archive, ZipNames::isInCodePage);
    }

    /** Some programs for Windows part folders so. */
    static boolean usesBackslashes(byte[] archive) throws IOException {
        return !names(archive, ZipNames::hasCertainBackslash).isEmpty();
    }

    private static boolean isFolder(String name, ZipArchiveEntry entry) {
        return name.endsWith("/") || (ZipNames.ifLettersAreBytes(name).endsWith("/") && entry.getSize() == 0);
    }

    private static Set<String> names(byte[] archive, Predicate<ZipArchiveEntry> isWanted) throws IOException {
        try (ZipFile zip = open(archive)) {
            return Collections.list(zip.getEntries()).stream()
                    .filter(isWanted)
                    .map(entry -> ZipNames.of(entry).replaceFirst("[/\\\\]$", ""))
                    .collect(Collectors.toSet());
        }
    }

    private static ZipFile open(byte[] archive) throws IOException {
        return ZipFile.builder()
                .setSeekableByteChannel(new SeekableInMemoryByteChannel(archive))
                .get();
    }
}
