package org.hollowmere.newsroom.attachment;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds what a PDF shows only on the screen, or only on paper. mat2 draws its pages for a printer, so the copy would lack
 * a box that covers a name, and would show a watermark that its owner never saw.
 */
final class PrintDifferences {
    /** An annotation's flags (ISO 32000, section 12.5.3). */
    private static final int HIDDEN = 2;

    private static final int PRINT = 4;
    private static final int NO_VIEW = 32;

    /** Without an appearance of their own, these cover nothing, unless they have a border: thin ones can be stacked. */
    private static final Set<String> OUTLINES = Set.of("/Link", "/Popup");

    private static final String ZERO = "(0+\\.?0*|\\.0+)";

    /** A viewer reads "0.0.9" as two numbers. */
    private static final String NUMBER = "\\d*\\.?\\d*";

    /** The radii of its corners, its width, and perhaps its dashes. A shorter array draws nothing. */
    private static final Pattern NO_BORDER = Pattern.compile("\\[( " + NUMBER + "){0,2}( " + ZERO + "( \\[.*)?)? ]");

    /** A style that gives no width is 1 point wide, and one in another object may be any. */
    private static final Pattern NO_STYLE = Pattern.compile("(<<[^<]* /W " + ZERO + " (/[^<]*)?>>)?");

    /** mat2 draws none of these, whatever their flags. */
    private static final Set<String> NEVER_PRINTED = Set.of("/Link", "/Popup", "/Screen", "/Movie", "/Sound", "/3D");

    private boolean found;
    private boolean hasLayerStates;
    private boolean hasLayersOff;

    private PrintDifferences() {}

    /** In the file, or in any PDF that it holds. It fails if one cannot be searched. */
    static boolean existIn(Path file) throws IOException {
        var search = new PrintDifferences();
        Part.walk(file, part -> {
            if (part.format() == FileFormat.PDF) PdfDictionaries.forEach(part.content(), search::inspect);
        });
        // A layer's state for the screen or for paper overrides its default, but only in some programs.
        return search.found || (search.hasLayerStates && search.hasLayersOff);
    }

    private void inspect(Map<String, String> dictionary) {
        if (dictionary.containsKey("/Rect")) found |= annotationDiffers(dictionary);
        // The pages of such a form stand in for what only its own viewer draws.
        found |= !dictionary.getOrDefault("/NeedsRendering", "false").equals("false");
        for (String use : Set.of("/ViewState", "/PrintState")) {
            hasLayerStates |= dictionary.containsKey(use);
            hasLayersOff |= !dictionary.getOrDefault(use, "/ON").equals("/ON");
        }
        hasLayersOff |= !dictionary.getOrDefault("/OFF", "[ ]").equals("[ ]")
                || !dictionary.getOrDefault("/BaseState", "/ON").equals("/ON");
    }

    private static boolean annotationDiffers(Map<String, String> annotation) {
        String kind = annotation.getOrDefault("/Subtype", "");
        if (OUTLINES.contains(kind) && !annotation.containsKey("/AP")) return hasBorder(annotation);
        // A redaction that was marked and never applied is drawn by its editor, and by few others.
        if (kind.equals("/Redact")) return true;
        String written = annotation.getOrDefault("/F", "0");
        // A kind or flags that are in another object may be any.
        if (kind.endsWith(" R") || !written.matches("\\d{1,9}")) return true;
        int flags = Integer.parseInt(written);
        boolean seen = (flags & NO_VIEW) == 0;
        boolean printed = (flags & PRINT) != 0 && !NEVER_PRINTED.contains(kind);
        return (flags & HIDDEN) == 0 && seen != printed;
    }

    private static boolean hasBorder(Map<String, String> outline) {
        // A link that says nothing of its border has one that is 1 point wide.
        boolean byDefault = "/Link".equals(outline.get("/Subtype")) && !outline.containsKey("/BS");
        return !NO_BORDER
                        .matcher(outline.getOrDefault("/Border", byDefault ? "[ 0 0 1 ]" : "[ ]"))
                        .matches()
                || !NO_STYLE.matcher(outline.getOrDefault("/BS", "")).matches();
    }
}
