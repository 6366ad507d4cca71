package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.pdfbox.cos.COSArray;
import org.apache.pdfbox.cos.COSDictionary;
import org.apache.pdfbox.cos.COSName;
import org.apache.pdfbox.cos.COSStream;
import org.apache.pdfbox.cos.COSString;
import org.apache.pdfbox.pdmodel.PDDocument;
import org.apache.pdfbox.pdmodel.PDDocumentInformation;
import org.apache.pdfbox.pdmodel.PDPage;
import org.apache.pdfbox.pdmodel.graphics.optionalcontent.PDOptionalContentGroup;
import org.apache.pdfbox.pdmodel.graphics.optionalcontent.PDOptionalContentProperties;
import org.apache.pdfbox.pdmodel.interactive.annotation.PDAnnotation;
import org.apache.pdfbox.pdmodel.interactive.annotation.PDAnnotationMarkup;
import org.apache.pdfbox.rendering.RenderDestination;
import org.jspecify.annotations.Nullable;

/** Finds what a PDF says about its makers, and holds it back if pictures of its pages would lack something or show too much. */
final class PdfInspection {
    private static final Set<String> WITH_FILES =
            Set.of("FileAttachment", "Sound", "Movie", "Screen", "RichMedia", "3D");
    private static final Set<COSName> OF_STYLES = Set.of(COSName.TYPE, COSName.W, COSName.S, COSName.D);

    private static final Pattern XMP_FIELD =
            Pattern.compile("<([\\w:]++)>\\s*+(?:<rdf:\\w++>\\s*+<rdf:li[^>]*+>)?+([^<]++)<");

    private PdfInspection() {}

    static void inspect(PDDocument document, Cleaning cleaning) throws IOException {
        PDDocumentInformation details = document.getDocumentInformation();
        for (String key : details.getMetadataKeys()) {
            cleaning.add(key.equals("Creator") ? "CreatorTool" : key, details.getCustomMetadataValue(key));
        }
        COSDictionary catalog = document.getDocumentCatalog().getCOSObject();
        if (catalog.getDictionaryObject(COSName.METADATA) instanceof COSStream xmp) {
            try (InputStream content = xmp.createInputStream()) {
                XMP_FIELD
                        .matcher(new String(content.readNBytes(Format.PREFIX_LENGTH), UTF_8))
                        .results()
                        .forEach(field -> cleaning.add(field.group(1), field.group(2)));
            }
        }
        if (catalog.getObjectFromPath("Names/EmbeddedFiles") instanceof COSDictionary files
                && Stream.of(COSName.NAMES, COSName.KIDS)
                        .map(files::getCOSArray)
                        .anyMatch(list -> list != null && list.size() > 0)) {
            throw new HeldBack(Verdict.HAS_FILES);
        }
        // A form that only its own viewer draws. The pages say no more than that.
        if (catalog.getBoolean("NeedsRendering", false)) throw new HeldBack(Verdict.NOT_DRAWN);
        int pages = 0;
        for (PDPage page : document.getPages()) {
            inspectMarks(page, cleaning);
            pages++;
        }
        if (pages != document.getNumberOfPages()) throw new HeldBack(Verdict.NOT_DRAWN);
        inspectLayers(document.getDocumentCatalog().getOCProperties());
    }

    private static void inspectMarks(PDPage page, Cleaning cleaning) throws IOException {
        List<PDAnnotation> marks = page.getAnnotations();
        COSArray listed = page.getCOSObject().getCOSArray(COSName.ANNOTS);
        if (listed != null && listed.size() != marks.size()) throw new HeldBack(Verdict.MAY_UNCOVER);
        for (PDAnnotation mark : marks) {
            String type = requireNonNullElse(mark.getSubtype(), "");
            if (WITH_FILES.contains(type)) throw new HeldBack(Verdict.HAS_FILES);
            // A redaction that is only marked has covered nothing yet.
            if (type.equals("Redact") || mark.getRectangle() == null) throw new HeldBack(Verdict.MAY_UNCOVER);
            // Viewers recover from a malformed style in different ways, and its width can make a border a cover.
            if (mark.getCOSObject().getDictionaryObject(COSName.BS) instanceof COSDictionary style
                    && !OF_STYLES.containsAll(style.keySet())) {
                throw new HeldBack(Verdict.MAY_UNCOVER);
            }
            if (mark.getCOSObject().getObjectFromPath("A/URI") instanceof COSString address) {
                cleaning.add("hidden link", address.getString());
                cleaning.note("file_links");
            }
            if (!(mark instanceof PDAnnotationMarkup comment)) continue;
            cleaning.add("author", comment.getTitlePopup());
            if (!type.equals("FreeText")
                    && !requireNonNullElse(comment.getContents(), "").isBlank()) {
                cleaning.add("comment", comment.getContents());
                cleaning.note("file_pdf_comments");
            }
        }
    }

    /** Some viewers follow a layer's own wish for the screen, and some the document's. */
    private static void inspectLayers(@Nullable PDOptionalContentProperties layers) {
        if (layers == null) return;
        for (PDOptionalContentGroup layer : layers.getOptionalContentGroups()) {
            var wish = layer.getRenderState(RenderDestination.VIEW);
            if (wish != null && (wish == PDOptionalContentGroup.RenderState.ON) != layers.isGroupEnabled(layer)) {
                throw new HeldBack(Verdict.MAY_UNCOVER);
            }
        }
    }
}
