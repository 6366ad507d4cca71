package org.hollowmere.newsroom.attachment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.toCollection;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.LocalDateTime;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/**
 * Finishes an office file that mat2 has cleaned. mat2 0.13 drops the list of a workbook's sheets, without which no
 * program opens it, leaves links to the parts that it removed, and changes the order of elements. It drops the numbers
 * of lists, the links of footnotes, and the namespace of a spreadsheet's formulas. It keeps the folder in
 * which Excel saved the file, and a document's settings, which name printers, address lists and users.
 * The lists of links are the Open Packaging Conventions' relationship parts (ECMA-376, part 2).
 */
final class OfficeRepair {
    private static final int MAX_EDITED_PART = 4 << 20;
    private static final Pattern RELATIONSHIP = Pattern.compile("<Relationship\\s[^>]*?\\bTarget=\"([^\"]*)\"[^>]*/>");
    private static final Pattern SAVED_FOLDER = Pattern.compile("(:absPath\\s[^>]*?url=\")[^\"]*");
    private static final List<String> DROPPED_RELATIONSHIPS = List.of(
            "xl/_rels/workbook.xml.rels",
            "ppt/_rels/presentation.xml.rels",
            "word/_rels/footnotes.xml.rels",
            "word/_rels/endnotes.xml.rels");

    private static final Map<String, String> EMPTY_SETTINGS = Map.of(
            "word/settings.xml",
            "<w:settings xmlns:w=\"http://schemas.openxmlformats.org/wordprocessingml/2006/main\"/>",
            "settings.xml",
            "<office:document-settings xmlns:office=\"urn:oasis:names:tc:opendocument:xmlns:office:1.0\"/>");

    static final String NUMBERING = "word/numbering.xml";
    private static final String NUMBERING_TYPE = "<$1Override PartName=\"/" + NUMBERING + "\" ContentType="
            + "\"application/vnd.openxmlformats-officedocument.wordprocessingml.numbering+xml\"/>$0";

    /** Random numbers by which a list could be traced to the document that it was copied from. */
    private static final Pattern LIST_IDS =
            Pattern.compile("<w:(nsid|tmpl)\\s[^>]*/>|\\s\\w+:(tplc|durableId)=\"\\w*\"");

    private static final String FORMULAS = " xmlns:of=\"urn:oasis:names:tc:opendocument:xmlns:of:1.2\"";

    /** The same for everyone. For the format's very first instant Java would also record the time zone. */
    private static final LocalDateTime NO_TIME = LocalDateTime.of(1980, 2, 1, 0, 0);

    private OfficeRepair() {}

    static boolean appliesTo(Path file) {
        return file.toString().matches(".*\\.((doc|xls|ppt)x|od[tspg])");
    }

    /** Whether an archive with this part is an office file. */
    static boolean isMainPart(String name) {
        return name.equals("[Content_Types].xml") || name.equals("content.xml");
    }

    static void finish(Path original, Path cleaned) throws IOException {
        Path rewritten = cleaned.resolveSibling("rewritten");
        try (var before = new ZipFile(original.toFile());
                var after = new ZipFile(cleaned.toFile());
                var out = new ZipOutputStream(Files.newOutputStream(rewritten))) {
            Set<String> kept = after.stream().map(ZipEntry::getName).collect(toCollection(HashSet::new));
            Optional<String> numbering = droppedNumbering(before, kept);
            if (numbering.isPresent()) kept.add(NUMBERING);
            for (ZipEntry part : after.stream().toList()) {
                String name = part.getName();
                if (isEdited(part)) write(out, name, edit(name, read(after, part), before, kept));
                else {
                    out.putNextEntry(entry(name));
                    after.getInputStream(part).transferTo(out);
                }
            }
            if (numbering.isPresent()) write(out, NUMBERING, numbering.get());
            for (String name : DROPPED_RELATIONSHIPS) {
                ZipEntry dropped = before.getEntry(name);
                if (dropped == null || after.getEntry(name) != null) continue;
                write(out, name, withoutDeadLinks(name, read(before, dropped), kept, name.startsWith("word/")));
            }
        } catch (IllegalArgumentException e) {
            throw new IOException("a link is malformed", e);
        }
        Files.move(rewritten, cleaned, StandardCopyOption.REPLACE_EXISTING);
    }

    /** Nothing if its bullets are pictures, since mat2 has dropped the links to them. */
    private static Optional<String> droppedNumbering(ZipFile before, Set<String> kept) throws IOException {
        ZipEntry part = before.getEntry(NUMBERING);
        if (part == null || kept.contains(NUMBERING)) return Optional.empty();
        return Optional.of(LIST_IDS.matcher(read(before, part)).replaceAll(""))
                .filter(xml -> !xml.contains("numPicBullet"));
    }

    /** A longer part stays as mat2 made it, and is judged with the rest of the copy. */
    private static boolean isEdited(ZipEntry part) {
        String name = part.getName();
        return EMPTY_SETTINGS.containsKey(name)
                || (part.getSize() > 0 && part.getSize() < MAX_EDITED_PART && name.matches(".*\\.(xml|rels)|mimetype"));
    }

    private static String edit(String name, String text, ZipFile before, Set<String> kept) throws IOException {
        if (name.endsWith(".rels")) return withoutDeadLinks(name, text, kept, true);
        if (EMPTY_SETTINGS.containsKey(name) || !name.endsWith(".xml")) return EMPTY_SETTINGS.getOrDefault(name, text);
        if (name.equals("[Content_Types].xml") && kept.contains(NUMBERING) && !text.contains(NUMBERING)) {
            return text.replaceFirst("</(\\w+:|)Types>", NUMBERING_TYPE);
        }
        boolean lostFormulas = name.equals("content.xml") && text.contains("\"of:") && !text.contains("xmlns:of=");
        String declared = lostFormulas ? text.replaceFirst(":document-content\\b", "$0" + FORMULAS) : text;
        byte[] edited = SAVED_FOLDER.matcher(declared).replaceAll("$1").getBytes(ISO_8859_1);
        ZipEntry original = before.getEntry(name);
        if (original == null) throw new IOException("a part has another name");
        return new String(ElementOrder.restore(before.getInputStream(original), edited), ISO_8859_1);
    }

    private static String withoutDeadLinks(String name, String xml, Set<String> parts, boolean keepExternal) {
        URI folder = URI.create("/" + name).resolve("..");
        return RELATIONSHIP.matcher(xml).replaceAll(link -> {
            boolean kept = link.group().contains("\"External\"")
                    ? keepExternal
                    : parts.contains(folder.resolve(link.group(1)).getPath().substring(1));
            return kept ? Matcher.quoteReplacement(link.group()) : "";
        });
    }

    private static String read(ZipFile archive, ZipEntry part) throws IOException {
        byte[] bytes = archive.getInputStream(part).readNBytes(MAX_EDITED_PART);
        if (bytes.length == MAX_EDITED_PART) throw new IOException("a part is too long");
        return new String(bytes, ISO_8859_1);
    }

    private static void write(ZipOutputStream out, String name, String text) throws IOException {
        byte[] bytes = text.getBytes(ISO_8859_1);
        ZipEntry entry = entry(name);
        if (name.equals("mimetype")) { // OpenDocument requires that it is not compressed.
            var sum = new CRC32();
            sum.update(bytes);
            entry.setMethod(ZipEntry.STORED);
            entry.setSize(bytes.length);
            entry.setCrc(sum.getValue());
        }
        out.putNextEntry(entry);
        out.write(bytes);
    }

    private static ZipEntry entry(String name) {
        var entry = new ZipEntry(name);
        entry.setTimeLocal(NO_TIME);
        return entry;
    }
}
