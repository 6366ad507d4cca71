package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.URLDecoder;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.hollowmere.text.Text;
import org.w3c.dom.Element;

/**
 * Cleans Office Open XML and OpenDocument files, which are ZIP archives of XML. The copy has only the parts that are known
 * to be content and can be reached from the visible document, each filtered by its {@link PartRules}. A part that is not known
 * holds the file back. The copy is then searched again, and is trusted only if it names nobody and has no hidden address.
 */
final class OfficeFiles {
    static final String TYPES = "[Content_Types].xml";
    static final String ENTRANCE = "_rels/.rels";
    static final String MANIFEST = "META-INF/manifest.xml";

    private static final Pattern CONTENT =
            Pattern.compile("(word/(document|styles|numbering|fontTable|footnotes|endnotes|header|footer|settings)"
                    + "|xl/(workbook|styles|sharedStrings|metadata|(work|chart)sheets/sheet|tables/table"
                    + "|ctrlProps/ctrlProps?|pivotTables/pivotTable|pivotCache/pivotCache(Definition|Records))"
                    + "|ppt/(presentation|tableStyles|(slide(Layout|Master)?|notes(Slide|Master)|handoutMaster)s/\\w+)"
                    + "|(word|xl|ppt)/(theme/theme(Override)?|charts/(chart|chartEx|colors|style)|drawings/drawing"
                    + "|diagrams/(data|layout|colors|quickStyle|drawing))"
                    + "|([^/]+/){0,3}(content|styles))\\d*\\.xml|xl/drawings/vmlDrawing\\d*\\.vml");

    /** These apply to the whole of the part that lists them. Any other must be cited by its id. */
    private static final Pattern IMPLICIT =
            Pattern.compile(".*/(styles|numbering|fontTable|footnotes|endnotes|settings|metadata"
                    + "|sharedStrings|tableStyles|theme(Override)?|charts/(colors|style)|pivotTable|pivotCacheDefinition"
                    + "|(slideLayout|slideMaster|notesSlide|notesMaster)s/\\w+)\\d*\\.xml");

    /** These stay only if a part that stays still shows them. */
    private static final Pattern EMBEDDED =
            Pattern.compile("((word|xl|ppt)/)?(media|embeddings)/.*|([^/]+/){0,3}(Pictures|Media)/.*");

    /** Any comments have been found before. Excel makes its list of formulas anew. */
    private static final Pattern NOT_SHOWN = Pattern.compile(
            "(docProps|docMetadata|(?i:customXml)|\\[trash]|_xmlsignatures|Thumbnails|Configurations2|ObjectReplacements|Fonts)/.*"
                    + "|([^/]+/){0,3}(meta\\.xml|settings\\.xml|manifest\\.rdf|Configurations2/.*)|layout-cache"
                    + "|META-INF/\\w*signatures\\.xml"
                    + "|(word|xl|ppt)/((printerSettings|tags|fonts|glossary|webextensions|persons|changesInfos|revisions)/.*"
                    + "|(comments\\w*|people|webSettings|stylesWithEffects|intelligence\\d*|calcChain|presProps|viewProps"
                    + "|commentAuthors|authors|revisionInfo)\\.xml)");

    private static final Pattern RELATIONSHIPS = Pattern.compile("(.*/|)_rels/([^/]*)\\.rels");

    private final Map<String, byte[]> original;
    private final Cleaning cleaning;
    private final Map<String, byte[]> copy = new TreeMap<>();

    /** The values of the attributes by which each part of the copy refers to something else. */
    private final Map<String, Set<String>> references = new HashMap<>();

    /** The parts that slides list, and those that their layouts list. */
    private final Set<String> behindSlides = new HashSet<>();

    private final BitSet usedStrings = new BitSet();
    private final WordHeaders headers;
    private final WordStories stories;

    /** By the folder of the document, or of an object in it. */
    private final Map<String, OpenDocumentUses> uses = new HashMap<>();

    private OfficeFiles(Map<String, byte[]> original, Cleaning cleaning) throws IOException {
        headers = new WordHeaders(original);
        stories = new WordStories(headers, cleaning);
        this.original = original;
        this.cleaning = cleaning;
    }

    static Copy clean(byte[] file, String ending, Cleaning cleaning) throws IOException {
        if (!ending.matches("(doc|xls|ppt)x|od[tspg]")) throw new HeldBack(Verdict.OTHER_DOCUMENT);
        try {
            return Copy.of(ending, new OfficeFiles(Zip.read(file, cleaning), cleaning).clean());
        } catch (XMLStreamException e) {
            throw new IOException("a part is malformed", e);
        }
    }

    static boolean isXml(String name) {
        return name.endsWith(".xml") || name.endsWith(".rels") || name.endsWith(".rdf") || name.endsWith(".vml");
    }

    private byte[] clean() throws IOException, XMLStreamException {
        if (new String(original.getOrDefault(MANIFEST, new byte[0]), UTF_8).contains("encryption-data")) {
            throw new HeldBack(Verdict.LOCKED);
        }
        var details = new OfficeDetails(original);
        details.findings().forEach(cleaning::add);
        if (details.hasComments()) throw new HeldBack(Verdict.COMMENTS);
        cleaning.note("file_office");
        for (var part : original.entrySet()) {
            String name = part.getKey();
            if (part.getValue().length > 0 && !isAccountedFor(name))
                throw new HeldBack(Verdict.UNKNOWN_PART, Text.firstLine(name, 100));
        }
        for (String name : original.keySet()) {
            if (name.startsWith("ppt/slides/")) addWhatIsBehind(name);
        }
        for (String name : roots()) reach(name);
        for (String name : original.keySet()) {
            Matcher list = RELATIONSHIPS.matcher(name);
            if (list.matches()) copyRelationships(name, list.group(1), list.group(1) + list.group(2));
        }
        copyList(TYPES, "PartName");
        copyList(MANIFEST, "full-path");
        SavedResults.keep(original, copy);

        var left = new OfficeDetails(copy);
        Stream.concat(left.names().stream(), left.unshownEmails().stream())
                .forEach(name -> cleaning.ask(Hidden.NAMES, name));
        askAboutHidden();
        var packed = new LinkedHashMap<String, ZipWriter.Packed>();
        // OpenDocument requires that it is first, and not compressed.
        byte[] type = original.get("mimetype");
        if (type != null) packed.put("mimetype", ZipWriter.Packed.of(type, false));
        for (var part : copy.entrySet()) packed.put(part.getKey(), ZipWriter.Packed.of(part.getValue(), true));
        return ZipWriter.write(packed, Set.of());
    }

    private void addWhatIsBehind(String slide) throws IOException {
        for (String listed : relationshipsOf(slide).values()) {
            if (behindSlides.add(listed) && listed.startsWith("ppt/slideLayouts/")) addWhatIsBehind(listed);
        }
    }

    private void askAboutHidden() throws IOException, XMLStreamException {
        OpenDocumentUses own = uses.get("");
        if (own != null) HiddenInOpenDocument.find(copy, own.pageCount(), cleaning);
        else HiddenInOpenXml.find(copy, cleaning);
        OpenXmlShapes.Relationships listed = part -> relationshipsOf(part).values();
        OpenXmlShapes.find(copy, listed, cleaning);
        UnshownWords.find(copy, cleaning);
        boolean isWorkbook = copy.containsKey("xl/workbook.xml")
                || new String(original.getOrDefault("mimetype", new byte[0]), UTF_8).contains("spreadsheet");
        ChartData.find(copy, isWorkbook, cleaning);
        headers.askAboutUnshown(relationshipsOf("word/document.xml"), listed, copy, cleaning);
    }

    private static boolean isAccountedFor(String name) {
        return Set.of(TYPES, MANIFEST, "mimetype").contains(name)
                || Stream.of(CONTENT, EMBEDDED, NOT_SHOWN, RELATIONSHIPS)
                        .anyMatch(kind -> kind.matcher(name).matches());
    }

    /** Where a viewer begins. If the package does not say, that could be any part. */
    private List<String> roots() throws IOException {
        if (original.containsKey("mimetype")) return List.of("content.xml", "styles.xml");
        if (original.containsKey(ENTRANCE))
            return List.copyOf(relationshipsOf("").values());
        return original.keySet().stream().filter(CONTENT.asMatchPredicate()).toList();
    }

    /** Copies a part, and all that its copy leads to. What it cites comes first, since that tells what is used of the rest. */
    private void reach(String name) throws IOException, XMLStreamException {
        byte[] part = original.get(name);
        if (part == null || copy.containsKey(name)) return;
        if (EMBEDDED.matcher(name).matches()) copyEmbedded(name, part);
        if (!CONTENT.matcher(name).matches()) return;
        Set<String> cited = copyContent(name, part);
        references.put(name, cited);
        // OpenDocument cites a part, or the folder of an object, by its name.
        for (String target : original.containsKey("mimetype") ? cited : Set.<String>of()) {
            for (String inside : List.of("", "/content.xml", "/styles.xml")) reach(folderOf(name) + target + inside);
        }
        if (name.endsWith("/content.xml")) copyWindow(folderOf(name) + "settings.xml");
        Map<String, String> related = relationshipsOf(name);
        for (var target : related.entrySet()) {
            if (!cited.contains(target.getKey())) continue;
            reach(target.getValue());
            // A diagram's data cites its drawing by an id in the list of the part that shows them.
            if (!target.getValue().contains("/diagrams/data")) continue;
            for (String id : references.getOrDefault(target.getValue(), Set.of())) {
                String drawing = related.getOrDefault(id, "");
                if (drawing.contains("/diagrams/drawing")) reach(drawing);
            }
        }
        for (String target : related.values()) {
            if (IMPLICIT.matcher(target).matches()) reach(target);
        }
    }

    /** Returns what the copy cites. */
    private Set<String> copyContent(String name, byte[] part) throws IOException, XMLStreamException {
        PartRules rules;
        byte[] accepted;
        if (original.containsKey("mimetype")) {
            OpenDocumentUses used = uses.get(folderOf(name));
            if (used == null) used = new OpenDocumentUses(original, folderOf(name));
            uses.put(folderOf(name), used);
            rules = new OpenDocumentXml(used);
            accepted = OpenDocumentRows.accept(part, used.stylesOfTrackedRows(), cleaning);
        } else {
            rules = new OfficeXml(
                    name, usedStrings, name.matches("ppt/slide(Layout|Master)s/.*") && !behindSlides.contains(name));
            // The copy loses that extension, and so would play all of the recording.
            if (name.startsWith("ppt/slides/")
                    && !XmlTree.all(XmlTree.parse(part), "trim").isEmpty()) cleaning.ask(Hidden.CROPPED, "");
            accepted = WordStories.includes(name) ? stories.asShown(part) : part;
        }
        copy.put(name, XmlFilter.apply(withoutAddresses(accepted), rules));
        return rules.references();
    }

    /** Of an embedded document's settings, those that say which piece of it is shown. */
    private void copyWindow(String name) throws IOException {
        byte[] part = original.get(name);
        if (part == null) return;
        Element settings = XmlTree.parse(part);
        for (Element item : XmlTree.all(settings, "config-item", "config-item-map-named")) {
            if (!XmlTree.attribute(item, "name").matches("VisibleArea\\w+|ViewId|ActiveTable")) XmlTree.remove(item);
        }
        copy.put(name, XmlTree.write(settings));
    }

    /** The parts that it lists, by their ids. */
    private Map<String, String> relationshipsOf(String owner) throws IOException {
        String folder = folderOf(owner);
        byte[] list = original.get(folder + "_rels/" + owner.substring(folder.length()) + ".rels");
        var targets = new LinkedHashMap<String, String>();
        for (Element entry : list == null ? List.<Element>of() : XmlTree.children(XmlTree.parse(list))) {
            String target = entry.getAttribute("Target");
            if (!entry.getAttribute("TargetMode").equals("External") && !target.startsWith("#")) {
                targets.put(entry.getAttribute("Id"), resolve(folder, target));
            }
        }
        return targets;
    }

    private static String folderOf(String part) {
        return part.substring(0, part.lastIndexOf('/') + 1);
    }

    private byte[] withoutAddresses(byte[] part) throws XMLStreamException {
        LinkSearch search = LinkSearch.in(part);
        if (search.findings().isEmpty()) return part;
        search.findings().forEach(cleaning::add);
        if (search.findings().stream().anyMatch(finding -> finding.kind() == Finding.Kind.LINK))
            cleaning.note("file_links");
        byte[] mended = search.canMend() ? LinkRemoval.apply(part, search) : part;
        if (!LinkSearch.in(mended).findings().isEmpty()) throw new HeldBack(Verdict.LINK_REMAINS);
        return mended;
    }

    /** The Open Packaging Conventions' list of what a part refers to (ECMA-376, part 2). The package's own has no owner. */
    private void copyRelationships(String name, String folder, String owner) throws IOException, XMLStreamException {
        if (!owner.isEmpty() && !copy.containsKey(owner)) return;
        copy.put(name, filterList(withoutAddresses(requireNonNull(original.get(name))), entry -> {
            if ("External".equals(entry.getAttributeValue(null, "TargetMode"))) return true;
            String target = String.valueOf(entry.getAttributeValue(null, "Target"));
            if (target.startsWith("#")) return true;
            return copy.containsKey(resolve(folder, target));
        }));
    }

    private static String resolve(String folder, String target) {
        var path = new ArrayDeque<String>();
        for (String step : (target.startsWith("/") ? target : folder + target).split("/", -1)) {
            if (step.equals("..")) path.pollLast();
            else if (!step.isEmpty() && !step.equals(".")) path.add(step);
        }
        return URLDecoder.decode(String.join("/", path).replace("+", "%2B"), UTF_8);
    }

    private void copyEmbedded(String name, byte[] part) {
        try {
            var file = Original.of(part);
            Copy cleaned = switch (file.format.family()) {
                case PICTURE -> Pictures.clean(part, file.ending(), false, cleaning);
                case RECORDING, SVG, ZIP -> cleaning.cleanMember(name, file);
                default -> throw new HeldBack(Verdict.UNKNOWN_PART, Text.firstLine(name, 100));
            };
            copy.put(name, cleaned.bytes());
        } catch (IOException e) {
            throw HeldBack.by(e).inside(name);
        }
    }

    /** One of the package's lists of its own parts. */
    private void copyList(String name, String attribute) throws IOException {
        byte[] list = original.get(name);
        if (list == null) return;
        copy.put(name, filterList(list, entry -> {
            String listed = entry.getAttributeValue(null, attribute);
            if (listed == null || listed.equals("/")) return true;
            return listed.endsWith("/")
                    ? copy.containsKey(listed + "content.xml")
                    : copy.containsKey(resolve("", listed));
        }));
    }

    private static byte[] filterList(byte[] list, Predicate<XMLStreamReader> stays) throws IOException {
        return XmlFilter.apply(list, new XmlFilter.Rules() {
            @Override
            public XmlFilter.Action element(XMLStreamReader xml, int depth) {
                return depth == 0 || (depth == 1 && stays.test(xml)) ? XmlFilter.Action.KEEP : XmlFilter.Action.DROP;
            }

            @Override
            public String attribute(QName element, QName attribute, String value) {
                return value;
            }
        });
    }
}
