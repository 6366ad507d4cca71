package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Samples.bytesOf;
import static org.hollowmere.cleaner.Samples.colourAt;
import static org.hollowmere.cleaner.Samples.drawn;
import static org.hollowmere.cleaner.Samples.shell;

import java.awt.color.ColorSpace;
import java.awt.color.ICC_Profile;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.hollowmere.cleaner.formats.Verdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The pictures that are made of a PDF's pages must show what those did, and no more. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class DrawnPagesTest {
    private static final String HEADING = "BT /H 14 Tf 20 70 Td (Prepared by) Tj ET";
    private static final String HELVETICA = "/Type1/BaseFont/Helvetica";

    @TempDir
    private Path folder;

    @Test
    void whiteLettersLeaveNoTrace() throws IOException {
        String whitedOut = HEADING + " 1 g BT /H 14 Tf 20 40 Td (Jane Whistler) Tj ET";

        assertThat(picturesOf(pdf(whitedOut, "", "", ""))).isEqualTo(picturesOf(pdf(HEADING, "", "", "")));
    }

    @Test
    void aTickThatIsLeftToTheViewerIsNotLost() throws IOException {
        String box = formFilledWith("").replaceAll("/V<\\w*>", "");

        assertThat(verdictOn(box.replace("/FT/Tx", "/FT/Btn/V/Yes/AS/Yes"))).isEqualTo(Verdict.NOT_DRAWN);
        assertThat(verdictOn(box.replace("/FT/Tx", "/FT/Btn/V/Off/AS/Off"))).isEqualTo(Verdict.CLEANED);
    }

    @Test
    void aPasswordIsDrawnAsStars() throws IOException {
        assertThat(picturesOf(formFilledWith("Jane").replace("/FT/Tx", "/FT/Tx/Ff 8192")))
                .isEqualTo(picturesOf(formFilledWith("****")));
    }

    @Test
    void anEmptyFieldsBackgroundCoversThePage() throws IOException {
        String field = "6 0 obj <</Subtype/Widget/FT/Tx/F 4/Rect[10 20 180 50]/MK<</BG[1 1 1]>>>> endobj";
        String named = HEADING + " BT /H 14 Tf 20 30 Td (Jane Whistler) Tj ET";

        assertThat(picturesOf(pdf(named, "", "/Annots[6 0 R]", field))).isEqualTo(picturesOf(pdf(HEADING, "", "", "")));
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
    void andTextWhoseLettersTheSubstituteFontLacks() throws IOException {
        String pdf = pdf(HEADING, "", "", "").replace("/WinAnsiEncoding", "<</Differences[80/uniFDD0]>>");

        assertThat(verdictOn(pdf)).isEqualTo(Verdict.LETTERS_MISSING);
    }

    @Test
    void aFormThatOnlyItsOwnViewerDrawsIsHeldBack() throws IOException {
        assertThat(verdictOn(pdf(HEADING, "/NeedsRendering true", "", ""))).isEqualTo(Verdict.NOT_DRAWN);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/TrueType/BaseFont/Wingdings-Regular/Encoding/WinAnsiEncoding",
                "/TrueType/BaseFont/Tahoma/Encoding<</Differences[80/uni0E01]>>",
                "/TrueType/BaseFont/Signs/Encoding/WinAnsiEncoding/FontDescriptor<</FontName/Signs/Flags 4>>",
                "/Type0/BaseFont/SimSun/Encoding/Identity-H/DescendantFonts[<</Type/Font/Subtype/CIDFontType2/BaseFont/SimSun"
                        + "/CIDSystemInfo<</Registry(Adobe)/Ordering(Identity)/Supplement 0>>>>]"
            })
    void orWhoseFontIsAbsentAndHasSignsOfItsOwn(String font) throws IOException {
        String pdf = pdf("BT /H 14 Tf 20 70 Td (Paid) Tj ET", "", "", "")
                .replace(HELVETICA + "/Encoding/WinAnsiEncoding", font);

        assertThat(verdictOn(pdf)).isEqualTo(Verdict.LETTERS_MISSING);
    }

    @Test
    void lettersOfAnAbsentFontAreDrawnByTheirMeaning() throws IOException {
        String page = pdf("BT /H 60 Tf 20 30 Td (a) Tj ET", "", "", "");
        String alpha = page.replace("/WinAnsiEncoding", "<</Differences[97/alpha]>>");

        assertThat(picturesOf(page.replace("/Helvetica", "/Symbol"))).isNotEqualTo(picturesOf(page));
        BufferedImage symbol = drawn(folder, picturesOf(page.replace("/Helvetica", "/Symbol")));
        assertThat(Samples.difference(symbol, drawn(folder, picturesOf(alpha)))).isLessThan(0.5);
        assertThat(Samples.darkShare(symbol)).isBetween(0.005, 0.05);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Times-Bold", "Helvetica-Oblique", "Courier", "ZapfDingbats"})
    void theStandardFontsLookAsInAViewer(String font) throws IOException {
        String pdf = pdf(HEADING, "", "", "").replace("/Helvetica/Encoding/WinAnsiEncoding", "/" + font);

        double ink = Samples.darkShare(drawn(folder, pdf.getBytes(ISO_8859_1)));
        assertThat(Samples.darkShare(drawn(folder, picturesOf(pdf))))
                .isBetween(ink / 2, ink * 3)
                .isPositive();
    }

    @Test
    void aCoverForTheScreenIsDrawnAndAWatermarkForPaperIsNot() throws IOException {
        String marks = """
                6 0 obj <</Subtype/Stamp/Rect[0 0 100 100]/AP<</N 8 0 R>>>> endobj
                7 0 obj <</Subtype/Stamp/F 36/Rect[100 0 200 100]/AP<</N 8 0 R>>>> endobj
                8 0 obj <</Subtype/Form/BBox[0 0 1 1]/Length 12>>
                stream
                0 0 1 1 re f
                endstream endobj""";

        BufferedImage page = drawn(folder, picturesOf(pdf(HEADING, "", "/Annots[6 0 R 7 0 R]", marks)));

        assertThat(colourAt(page, 0.25, 0.3)).isEqualTo("black");
        assertThat(colourAt(page, 0.75, 0.3)).isEqualTo("white");
    }

    @Test
    void aScreenshotOnPartOfAPageKeepsItsDetail() throws IOException {
        String script = """
                /usr/bin/python3 -c "import cairo
                with cairo.PDFSurface('a.pdf', 200, 400) as page:
                    pen = cairo.Context(page)
                    pen.scale(1 / 8, 1 / 8)
                    pen.set_source_surface(cairo.ImageSurface(cairo.FORMAT_RGB24, 1600, 900))
                    pen.paint()"
                """;
        try (Screening screening = Samples.screen(Samples.made(folder, script, "a.pdf"))) {
            Files.write(folder.resolve("copy.pdf"), bytesOf(screening));
        }
        String width = Samples.shell(folder, "pdfimages -list copy.pdf | awk 'END { print $4 }'");
        assertThat(Integer.parseInt(width.strip())).isGreaterThan(1400);
    }

    @Test
    void aTurnedPageStaysTurned() throws IOException {
        BufferedImage page = drawn(folder, picturesOf(pdf("1 0 0 rg 0 0 100 100 re f", "", "/Rotate 90", "")));

        assertThat(page.getHeight()).isEqualTo(2 * page.getWidth());
        assertThat(colourAt(page, 0.5, 0.25)).isEqualTo("red");
        assertThat(colourAt(page, 0.5, 0.75)).isEqualTo("white");
    }

    @ParameterizedTest
    @CsvSource({"a.jpg, DCTDecode", "a.jp2, JPXDecode"})
    void aPictureIsDrawnOrHoldsTheFileBack(String file, String filter) throws IOException {
        shell(folder, "convert-im6 -size 64x64 xc:blue -type TrueColor " + file);
        String picture = Files.readString(folder.resolve(file), ISO_8859_1);

        assertThat(colourAt(drawn(folder, picturesOf(withPicture(filter, picture))), 0.5, 0.5))
                .isEqualTo("blue");
        assertThat(verdictOn(withPicture(filter, "damaged"))).isEqualTo(Verdict.NOT_DRAWN);
    }

    /** Four by four pixels, all black: a page, and a region that is coded as a fax would be (ITU-T T.88). */
    @Test
    void soIsAScanInJbig2() throws IOException {
        String size = "00000004" + "00000004" + "0".repeat(16);
        String scan = "00000000300001" + "00000013" + size + "000000" + "00000001260001" + "00000018" + size + "0001"
                + "26aff8008008";
        String pdf = withPicture("JBIG2Decode", new String(HexFormat.of().parseHex(scan), ISO_8859_1))
                .replace(
                        "/Width 64/Height 64/BitsPerComponent 8/ColorSpace/DeviceRGB",
                        "/Width 4/Height 4/BitsPerComponent 1/ColorSpace/DeviceGray");

        assertThat(Samples.darkShare(drawn(folder, pdf.getBytes(ISO_8859_1)))).isGreaterThan(0.9);
        assertThat(Samples.darkShare(drawn(folder, picturesOf(pdf)))).isGreaterThan(0.9);
    }

    @Test
    void aPictureOrAPageThatIsAbsentHoldsItBack() throws IOException {
        assertThat(verdictOn(pdf("/Absent Do", "", "", ""))).isEqualTo(Verdict.NOT_DRAWN);
        assertThat(screen(pdf(HEADING, "", "", "").replace("[3 0 R]/Count 1", "[3 0 R 9 0 R]/Count 2"))
                        .isHeldBack())
                .isTrue();
    }

    @Test
    void itsOwnerIsToldThatCommentsAreLeftOut() throws IOException {
        String comment = "/Annots[<</Subtype/Text/Rect[0 0 20 20]/T(Jo Bloggs)/Contents(Who signed?)>>]";
        try (Screening screening = screen(pdf(HEADING, "", comment, ""))) {
            assertThat(screening.examples()).containsExactly("Jo Bloggs");
            assertThat(screening.outcome()).contains("comments are left out");
        }
    }

    @Test
    void aGreyScanWithAnRgbProfileIsDrawnAsViewersDo() throws IOException {
        String profile =
                new String(ICC_Profile.getInstance(ColorSpace.CS_LINEAR_RGB).getData(), ISO_8859_1);
        String rows = ("00".repeat(32) + "ff".repeat(32)).repeat(64);
        String pdf = withPicture("ASCIIHexDecode", rows + ">")
                .replace("/DeviceRGB", "[/ICCBased 7 0 R]")
                .replace(
                        "trailer",
                        "7 0 obj <</N 1/Length " + profile.length() + ">>\nstream\n" + profile
                                + "\nendstream endobj\ntrailer");

        BufferedImage page = drawn(folder, picturesOf(pdf));

        assertThat(colourAt(page, 0.25, 0.8)).isEqualTo("black");
        assertThat(colourAt(page, 0.75, 0.8)).isEqualTo("white");
    }

    @ParameterizedTest
    @CsvSource({"/DeviceRGB, /DeviceGray", "/Width 64, /Width 32"})
    void aJpegThatIsNotAsThePdfStatesHoldsItBack(String right, String wrong) throws IOException {
        shell(folder, "convert-im6 -size 64x64 xc:blue -type TrueColor a.jpg");
        String pdf = withPicture("DCTDecode", Files.readString(folder.resolve("a.jpg"), ISO_8859_1));

        assertThat(verdictOn(pdf.replace(right, wrong))).isEqualTo(Verdict.DIFFERS);
    }

    @Test
    void printUnderAPointStaysLegibleOrHoldsItBack() throws IOException {
        String small = "BT /H %s Tf 20 70 Td (Paid to Northgate) Tj ET";

        assertThat(pixelsAcross(pdf(small.formatted("0.7"), "", "", "")) / 200.0 * 0.7)
                .isGreaterThan(7);
        assertThat(verdictOn(pdf(small.formatted("0.05"), "", "", ""))).isEqualTo(Verdict.SMALL_PRINT);
        assertThat(picturesOf(pdf(HEADING + " 1 g " + small.formatted("0.05").replace("70", "30"), "", "", "")))
                .isEqualTo(picturesOf(pdf(HEADING, "", "", "")));
    }

    @Test
    void aPhotographOfAPageKeepsItsPrintAndDoesNotSwell() throws IOException {
        String pdf = photographed(lines(4, 19));

        String large =
                pdf.replace("[0 0 200 100]", "[0 0 2000 999]").replace("200 0 0 100 0 0 cm ", "2000 0 0 999 0 0 cm");
        assertThat(pixelsAcross(large)).isBetween(1600, 3000);
        int inATenth = pixelsAcross(pdf.replace("200 0 0 100 0 0 cm", "020 0 0 010 0 0 cm")) / 10;
        assertThat(inATenth / 200.0 * 4).as("pixels for a letter").isGreaterThan(6);
    }

    @Test
    void lightPrintOnADarkScreenStaysLegible() throws IOException {
        assertThat(pixelsForAPointOfAnInset("0.1 g 0 0 200 100 re f 1 g " + lines(4, 19)) * 4)
                .isGreaterThan(6);
    }

    @Test
    void soDoesALoneFootnote() throws IOException {
        String footnote = " BT /H 2.2 Tf 5 3 Td (Paid to account 8836 0593 6680 3958, sort code 38-68-09) Tj ET";

        assertThat(pixelsForAPointOfAnInset(lines(8, 9) + footnote) * 2.2).isGreaterThan(6);
    }

    /** As Chromium prints a fading gradient beside something that is blended. */
    @Test
    void aFadingGradientInAFormIsHeldBackAndElsewhereKeepsItsColour() throws IOException {
        String gradient = "<</PatternType 2/Matrix[800 0 0 400 0 0]/Shading<</ShadingType 3/ColorSpace/DeviceRGB"
                + "/Coords[.5 .5 0 .5 .5 .5]/Extend[true true]/Function<</FunctionType 2/N 1/Domain[0 1]/C0[%s]/C1[0 0 0]>>>>>>";
        String painted =
                "%d 0 obj <<%s/BBox[0 0 800 400]/Resources<<%s>>/Length 44>>\nstream\n%s /Pattern cs /P scn 0 0 800 400 re f  \nendstream endobj\n";
        String group = "/Subtype/Form/Group<</S/Transparency/I true>>";
        String objects = painted.formatted(6, group, "/Pattern<</P 7 0 R>>", "      ")
                + painted.formatted(
                        7,
                        "/PatternType 1/PaintType 1/TilingType 1/XStep 802/YStep 402",
                        "/ExtGState<</G<</SMask<</S/Luminosity/G 8 0 R>>>>>>/Pattern<</P" + gradient.formatted("1 0 0")
                                + ">>",
                        "/G gs ")
                + painted.formatted(
                        8,
                        group.replace("true", "true/CS/DeviceRGB"),
                        "/Pattern<</P" + gradient.formatted("1 1 1") + ">>",
                        "      ");
        String pdf = pdf(".25 0 0 -.25 0 100 cm /X Do", "", "", objects)
                .replace("/Resources<</Font", "/Resources<</XObject<</X 6 0 R>>/Font");

        String onThePage = pdf("/Pattern cs /P scn 0 0 200 100 re f", "", "", objects)
                .replace("/Resources<</Font", "/Resources<</Pattern<</P 7 0 R>>/Font")
                .replace("/PatternType 1", "/PatternType 1/Matrix[.25 0 0 .25 0 0]");

        assertThat(verdictOn(pdf)).isEqualTo(Verdict.NOT_DRAWN);
        assertThat(verdictOn(pdf.replace(group + "/BBox", "/Subtype/Form/BBox")))
                .isEqualTo(Verdict.NOT_DRAWN);
        assertThat(colourAt(drawn(folder, picturesOf(onThePage)), 0.5, 0.5))
                .isEqualTo(colourAt(drawn(folder, onThePage.getBytes(ISO_8859_1)), 0.5, 0.5));
    }

    /** As Ghostscript writes the bitmap fonts of TeX. */
    @Test
    void aDrawnFontMayNameABaseEncoding() throws IOException {
        String font = "/Type3/FontBBox[0 0 1 1]/FontMatrix[1 0 0 1 0 0]/FirstChar 80/LastChar 80/Widths[1]"
                + "/CharProcs<</P 6 0 R>>/Encoding<</BaseEncoding/WinAnsiEncoding/Differences[80/P]>>";
        String letter = "6 0 obj <</Length 19>>\nstream\n1 0 d0 0 0 1 1 re f\nendstream endobj";
        String pdf = pdf("BT /H 50 Tf 75 25 Td (P) Tj ET", "", "", letter)
                .replace(HELVETICA + "/Encoding/WinAnsiEncoding", font);

        assertThat(colourAt(drawn(folder, picturesOf(pdf)), 0.5, 0.5)).isEqualTo("black");
    }

    private static String lines(int size, int count) {
        return "BT /H %d Tf %s TL 5 99 Td%s ET"
                .formatted(size, 1.25 * size, ("(" + "Paid to Northgate. ".repeat(5) + ")'").repeat(count));
    }

    /** The drawing is photographed, and the photograph is set on a page at a tenth of its size. */
    private double pixelsForAPointOfAnInset(String drawing) throws IOException {
        return pixelsAcross(photographed(drawing).replace("200 0 0 100 0 0 cm", "020 0 0 010 0 0 cm")) / 10.0 / 200;
    }

    private String photographed(String drawing) throws IOException {
        Files.writeString(folder.resolve("words.pdf"), pdf(drawing, "", "", ""));
        shell(folder, "pdftoppm -q -jpeg -singlefile -scale-to 1600 words.pdf a");
        return withPicture("DCTDecode", Files.readString(folder.resolve("a.jpg"), ISO_8859_1))
                .replace("/Width 64/Height 64", "/Width 1600/Height 800");
    }

    private int pixelsAcross(String pdf) throws IOException {
        Files.write(folder.resolve("copy.pdf"), picturesOf(pdf));
        return Integer.parseInt(shell(folder, "pdfimages -list copy.pdf | awk 'END { print $4 }'")
                .strip());
    }

    static String withPicture(String filter, String picture) {
        String object = """
                6 0 obj <</Subtype/Image/Width 64/Height 64/BitsPerComponent 8/ColorSpace/DeviceRGB/Filter/%s/Length %d>>
                stream
                %s
                endstream endobj""".formatted(filter, picture.length(), picture);
        return pdf("200 0 0 100 0 0 cm /P Do", "", "", object)
                .replace("/Resources<<", "/Resources<</XObject<</P 6 0 R>>");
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

    private static byte[] picturesOf(String pdf) throws IOException {
        try (Screening screening = screen(pdf)) {
            return bytesOf(screening);
        }
    }

    private static Verdict verdictOn(String pdf) throws IOException {
        try (Screening screening = screen(pdf)) {
            return screening.verdict();
        }
    }

    private static Screening screen(String pdf) throws IOException {
        return Samples.screen(pdf.getBytes(ISO_8859_1));
    }
}
