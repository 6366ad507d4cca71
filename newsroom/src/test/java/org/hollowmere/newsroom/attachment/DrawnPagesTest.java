package org.hollowmere.newsroom.attachment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HexFormat;
import org.hollowmere.newsroom.attachment.Screening.Verdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With the real mat2. The pictures that it makes of a PDF's pages must show what those did, and no more. */
@Tag("slow")
class DrawnPagesTest {
    private static final String HEADING = "BT /H 14 Tf 20 70 Td (Prepared by) Tj ET";
    private static final String HELVETICA = "/Type1/BaseFont/Helvetica";

    @Test
    void whiteLettersLeaveNoTrace() throws IOException {
        String whitedOut = HEADING + " 1 g BT /H 14 Tf 20 40 Td (Jane Whistler) Tj ET";

        assertThat(picturesOf(pdf(whitedOut, "", "", ""))).isEqualTo(picturesOf(pdf(HEADING, "", "", "")));
    }

    @Test
    void aFormIsHeldBackOnlyIfItsLettersCannotBeDrawn() throws IOException {
        // No font has a letter for a code that Unicode keeps unassigned for good.
        assertThat(verdictOn(formFilledWith("Ivan \uFDD0"))).isEqualTo(Verdict.LETTERS_MISSING);
        assertThat(verdictOn(formFilledWith("Ivan Petrov"))).isEqualTo(Verdict.CLEANED);
    }

    @Test
    void textInAFontThatCannotBeLoadedIsHeldBack() throws IOException {
        assertThat(verdictOn(pdf("BT /Absent 14 Tf 20 70 Td (Paid) Tj ET", "", "", "")))
                .isEqualTo(Verdict.LETTERS_MISSING);
    }

    @Test
    void alsoIfItIsShownLineByLine() throws IOException {
        assertThat(verdictOn(pdf("BT /Absent 14 Tf 20 70 Td (Paid) ' ET", "", "", "")))
                .isEqualTo(Verdict.LETTERS_MISSING);
    }

    @Test
    void orAfterMegabytesOfOtherComplaints() throws IOException {
        String drawing = "unknown\n".repeat(30_000) + "BT /Absent 14 Tf 20 70 Td (Paid) Tj ET";

        assertThat(verdictOn(pdf(drawing, "", "", ""))).isEqualTo(Verdict.LETTERS_MISSING);
    }

    /** Browsers show it in another font. */
    @Test
    void soIsTextInAnEmbeddedFontThatIsDamaged() throws IOException {
        String font = """
                6 0 obj <</Type/FontDescriptor/FontName/Calibri/Flags 32/FontFile2 7 0 R>> endobj
                7 0 obj <</Length 11>>
                stream
                \0\1\0\0damaged
                endstream endobj""";

        assertThat(verdictOn(pdf(HEADING, "", "", font)
                        .replace(HELVETICA, "/TrueType/BaseFont/Calibri/FontDescriptor 6 0 R")))
                .isEqualTo(Verdict.LETTERS_MISSING);
    }

    @Test
    @ExpectedToFail("journal/bugs/substitute-font-loses-letters.md")
    void andTextWhoseLettersTheSubstituteFontLacks() throws IOException {
        String pdf = pdf(HEADING, "", "", "").replace("/WinAnsiEncoding", "<</Differences[80/uniFDD0]>>");

        assertThat(verdictOn(pdf)).isEqualTo(Verdict.LETTERS_MISSING);
    }

    @Test
    void aFormThatOnlyItsOwnViewerDrawsIsHeldBack() throws IOException {
        assertThat(verdictOn(pdf(HEADING, "/NeedsRendering true", "", ""))).isEqualTo(Verdict.PRINTS_DIFFERENTLY);
    }

    private static String formFilledWith(String value) {
        return pdf(
                HEADING,
                "/AcroForm<</Fields[6 0 R]/NeedAppearances true/DR<</Font<</H 5 0 R>>>>>>",
                "/Annots[6 0 R]",
                "6 0 obj <</Subtype/Widget/FT/Tx/T(to)/F 4/P 3 0 R/Rect[20 20 180 50]/DA(/H 14 Tf 0 g)/V<%s>>> endobj"
                        .formatted(HexFormat.of().formatHex(value.getBytes(UTF_16))));
    }

    private static String pdf(String drawing, String inCatalog, String inPage, String moreObjects) {
        return """
                %%PDF-1.5
                1 0 obj <</Type/Catalog/Pages 2 0 R%s>> endobj
                2 0 obj <</Type/Pages/Kids[3 0 R]/Count 1>> endobj
                3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 200 100]/Contents 4 0 R/Resources<</Font<</H 5 0 R>>>>%s>> endobj
                4 0 obj <</Length %d>>
                stream
                %s
                endstream endobj
                5 0 obj <</Type/Font/Subtype/Type1/BaseFont/Helvetica/Encoding/WinAnsiEncoding>> endobj
                %s
                trailer <</Root 1 0 R>>
                """.formatted(inCatalog, inPage, drawing.length(), drawing, moreObjects);
    }

    /** The copy as far as its last stream. What follows has an id that is new each time. */
    private static String picturesOf(String pdf) throws IOException {
        try (Screening screening = screen(pdf)) {
            Attachment copy = screening.cleaned().orElseThrow();
            var text = new String(copy.read(0, (int) copy.length()), ISO_8859_1);
            return text.substring(0, text.lastIndexOf("endstream"));
        }
    }

    private static Verdict verdictOn(String pdf) throws IOException {
        try (Screening screening = screen(pdf)) {
            return screening.verdict();
        }
    }

    private static Screening screen(String pdf) throws IOException {
        try (var cleaner = new MetadataCleaner()) {
            return cleaner.screen("a.pdf", pdf.length(), new ByteArrayInputStream(pdf.getBytes(ISO_8859_1)));
        }
    }
}
