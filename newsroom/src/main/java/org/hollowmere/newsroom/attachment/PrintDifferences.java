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

    /** Without an appearance of their own, these cover nothing, if their border is thin. */
    private static final Set<String> OUTLINES = Set.of("/Link", "/Popup");

    /** A border's width, in points. Editors offer up to 3. */
    private static final String THIN = "(0*[0-3](\\.\\d*)?|\\.\\d+)";

    /** The radii of its corners, its width, and perhaps its dashes. A shorter array draws nothing. */
    private static final Pattern THIN_BORDER = Pattern.compile("\\[( [\\d.]+){0,2}( " + THIN + "( \\[.*)?)? ]");

    /** mat2 draws none of these, whatever their flags. */
    private static final Set<String> NEVER_PRINTED = Set.of("/Link", "/Popup", "/Screen", "/Movie", "/Sound", "/3D");

    private boolean found;
    private boolean hasLayerStates;
    private boolean hasLayersOff;
    private boolean hasStyledOutline;
    private boolean hasWideStyle;

    private PrintDifferences() {}

    /** In the file, or in any PDF that it holds. It fails if one cannot be searched. */
    static boolean existIn(Path file) throws IOException {
        var search = new PrintDifferences();
        Part.walk(file, part -> {
            if (part.format() == FileFormat.PDF) PdfDictionaries.forEach(part.content(), search::inspect);
        });
        // A layer's state for the screen or for paper overrides its default, but only in some programs.
        boolean layers = search.hasLayerStates && search.hasLayersOff;
        // A border's style is a dictionary of its own, and may be any annotation's.
        return search.found || layers || (search.hasStyledOutline && search.hasWideStyle);
    }

    private void inspect(Map<String, String> dictionary) {
        if (dictionary.containsKey("/Rect")) found |= annotationDiffers(dictionary);
        String kind = dictionary.getOrDefault("/Subtype", "");
        hasStyledOutline |= OUTLINES.contains(kind) && dictionary.containsKey("/BS");
        // Viewers ignore a style's type. Fonts and cross-reference streams use the same key for an array.
        String width = dictionary.getOrDefault("/W", "1");
        boolean isArray = width.startsWith("[") || (kind.startsWith("/CIDFont") && width.endsWith(" R"));
        hasWideStyle |= !isArray && !width.matches(THIN);
        for (String use : Set.of("/ViewState", "/PrintState")) {
            hasLayerStates |= dictionary.containsKey(use);
            hasLayersOff |= !dictionary.getOrDefault(use, "/ON").equals("/ON");
        }
        hasLayersOff |= !dictionary.getOrDefault("/OFF", "[ ]").equals("[ ]")
                || !dictionary.getOrDefault("/BaseState", "/ON").equals("/ON");
    }

    private static boolean annotationDiffers(Map<String, String> annotation) {
        String kind = annotation.getOrDefault("/Subtype", "");
        if (OUTLINES.contains(kind) && !annotation.containsKey("/AP"))
            return !THIN_BORDER
                    .matcher(annotation.getOrDefault("/Border", "[ ]"))
                    .matches();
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
}
