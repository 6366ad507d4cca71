package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Samples.bytesOf;
import static org.hollowmere.cleaner.Samples.drawn;
import static org.hollowmere.cleaner.Samples.screen;
import static org.hollowmere.cleaner.Samples.unzipped;
import static org.hollowmere.cleaner.Samples.zip;

import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import javax.imageio.IIOImage;
import javax.imageio.ImageIO;
import org.hollowmere.cleaner.formats.Verdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file must be held back, or be sent with all of its content and none of its owner's name. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class CleanedCopyTest {
    private static final String NAME = "jbloggs";
    private static final String COVER = "<</Subtype/Link/Rect[1 1 8 8]/Border[0 0 70]>>";
    private static final String WORD = "application/vnd.openxmlformats-officedocument.wordprocessingml.";
    private static final String NAMESPACES = " xmlns:w='http://schemas.openxmlformats.org/wordprocessingml/2006/main'"
            + " xmlns:wp='http://schemas.openxmlformats.org/drawingml/2006/wordprocessingDrawing'";

    @TempDir
    private Path folder;

    @Test
    void theFolderOfAPictureInAWordDocument() throws IOException {
        String picture = "<w:p><w:r><w:drawing><wp:inline><wp:docPr id='1' name='Picture 1' descr='C:\\Users\\" + NAME
                + "\\Desktop\\scan.png'/></wp:inline></w:drawing></w:r></w:p>";
        assertNamesNobody(docx(picture, ""));
    }

    @Test
    void theSettingsOfAWordDocument() throws IOException {
        String settings = "<w:mailMerge><w:connectString w:val='Data Source=C:\\Users\\" + NAME
                + "\\list.xlsx'/></w:mailMerge><w:docVars><w:docVar w:name='Typist' w:val='" + NAME + "'/></w:docVars>";
        assertNamesNobody(docx("<w:p/>", settings));
    }

    @Test
    void thePrinterAndTheLinksOfAnOpenDocument() throws IOException {
        assertNamesNobody(zip(
                "mimetype",
                "application/vnd.oasis.opendocument.text",
                "settings.xml",
                "<s xmlns:config='urn:c'><config:config-item config:name='PrinterName'>Desk-of-" + NAME
                        + "</config:config-item></s>",
                "content.xml",
                "<d xmlns:xlink='http://www.w3.org/1999/xlink'><image xlink:href='file:///home/" + NAME
                        + "/Pictures/scan.png'/></d>"));
    }

    /** The same archive is held back if it is called all.tar.gz. */
    @Test
    void aCommentInAnArchiveThatIsCalledTgz() throws Exception {
        Files.write(
                folder.resolve("minutes.odt"),
                zip(
                        "mimetype",
                        "application/vnd.oasis.opendocument.text",
                        "content.xml",
                        "<d xmlns:o='urn:o' xmlns:dc='urn:dc'><o:annotation><dc:creator>" + NAME
                                + "</dc:creator></o:annotation></d>"));
        tar(folder, "czf", "all.tgz", "minutes.odt");
        try (Screening screening = screen(Files.readAllBytes(folder.resolve("all.tgz")))) {
            if (screening.isHeldBack()) return;
            Files.write(folder.resolve("sent"), bytesOf(screening));
            Files.delete(folder.resolve("minutes.odt"));
            tar(folder, "xf", "sent");
            assertThat(unzipped(Files.readAllBytes(folder.resolve("minutes.odt"))))
                    .as(screening.outcome())
                    .doesNotContain(NAME);
        }
    }

    @Test
    void everyPageOfAScan() throws IOException {
        var tiff = new ByteArrayOutputStream();
        var writer = ImageIO.getImageWritersByFormatName("tiff").next();
        try (var out = ImageIO.createImageOutputStream(tiff)) {
            writer.setOutput(out);
            writer.prepareWriteSequence(null);
            for (int page = 0; page < 3; page++) {
                var image = new BufferedImage(200, 300, BufferedImage.TYPE_BYTE_GRAY);
                writer.writeToSequence(new IIOImage(image, null, null), null);
            }
            writer.endWriteSequence();
        }
        try (Screening screening = screen(tiff.toByteArray())) {
            var reader = ImageIO.getImageReadersByFormatName("tiff").next();
            reader.setInput(ImageIO.createImageInputStream(new ByteArrayInputStream(bytesOf(screening))));
            assertThat(reader.getNumImages(true))
                    .as("pages; " + screening.outcome())
                    .isEqualTo(3);
        }
    }

    @Test
    void theWordsOfADocumentInTheirOrder() throws IOException {
        String paragraph = "<w:p><w:r><w:t>The board did </w:t></w:r><w:ins w:id='1' w:author='" + NAME
                + "'><w:r><w:t>not </w:t></w:r></w:ins><w:r><w:t>approve the payment. It was </w:t></w:r>"
                + "<w:r><w:t>made. </w:t></w:r></w:p>";
        try (Screening screening = screen(docx(paragraph, ""))) {
            assertThat(unzipped(bytesOf(screening)).replaceAll("<[^>]*>|\n", ""))
                    .as(screening.outcome())
                    .contains("The board did not approve the payment.");
        }
    }

    @Test
    void aTableStaysBetweenItsParagraphs() throws IOException {
        String body = paragraph("Paid: ") + "<w:tbl><w:tr><w:tc>" + paragraph("100. ") + "</w:tc></w:tr></w:tbl>"
                + paragraph("Not paid: nothing.");
        try (Screening screening = screen(docx(body, ""))) {
            assertThat(unzipped(bytesOf(screening)).replaceAll("<[^>]*>|\n", ""))
                    .isEqualTo("Paid: 100. Not paid: nothing.");
        }
    }

    @Test
    void theNumbersOfClausesStay() throws IOException {
        byte[] contract = zip(
                "[Content_Types].xml",
                "<Types xmlns='urn:t'><Override PartName='/word/numbering.xml' ContentType='n'/><Default/></Types>",
                "word/numbering.xml",
                "<w:numbering" + NAMESPACES + "><w:nsid w:val='5EED'/><w:lvlText w:val='Clause %1'/></w:numbering>");
        try (Screening screening = screen(contract)) {
            assertThat(unzipped(bytesOf(screening)))
                    .contains("Clause %1", "/word/numbering.xml")
                    .doesNotContain("5EED");
        }
    }

    @Test
    void theFormulasOfAnOpenDocumentStillHaveTheirLanguage() throws IOException {
        String language = "urn:oasis:names:tc:opendocument:xmlns:of:1.2";
        byte[] ledger = zip(
                "mimetype",
                "application/vnd.oasis.opendocument.spreadsheet",
                "content.xml",
                "<o:document-content xmlns:o='urn:o' xmlns:of='" + language
                        + "'><o:cell o:formula='of:=1+1'/></o:document-content>");
        try (Screening screening = screen(ledger)) {
            assertThat(unzipped(bytesOf(screening))).contains(language);
        }
    }

    @Test
    void aNameThatTheOriginalGaveAwayIsFoundInAnyOtherPlace() throws IOException {
        String tracked = "<w:p><w:ins w:id='1' w:author='" + NAME + "'><w:r><w:t>Text</w:t></w:r></w:ins></w:p>";
        assertThat(screen(docx(tracked, "")).verdict()).isEqualTo(Verdict.CLEANED);
        String bookmark = "<w:p><w:bookmarkStart w:id='2' w:name='_" + NAME + "_1'/></w:p>";
        assertThat(screen(docx(tracked + bookmark, "")).verdict()).isEqualTo(Verdict.NAME_REMAINS);
    }

    @Test
    void theHomeFolderInAFieldOfAWordDocument() throws IOException {
        String field = "<w:p><w:r><w:instrText>INCLUDEPICTURE /Users/" + NAME + "/scan.png</w:instrText></w:r></w:p>";
        assertNamesNobody(docx(field, ""));
    }

    @Test
    void aPhotographThatIsNamedLikeTextInsideAnArchive() throws IOException {
        assertNamesNobody(zip("a.txt", "\u00ff\u00d8\u00ff\u00e1 Artist " + NAME));
    }

    @Test
    void aFileThatIsAttachedToAPdf() throws IOException {
        String pdf = """
                %PDF-1.4
                1 0 obj <</Type/Catalog/Pages 2 0 R/Names<</EmbeddedFiles<</Names[(a) 4 0 R]>>>>>> endobj
                2 0 obj <</Type/Pages/Kids[3 0 R]/Count 1>> endobj
                3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 9 9]>> endobj
                4 0 obj <</Type/Filespec/F(ledger.csv)/EF<</F 5 0 R>>>> endobj
                5 0 obj <</Type/EmbeddedFile/Length 3>> stream
                100
                endstream endobj
                trailer <</Root 1 0 R>>
                """;
        assertThat(screen(pdf.getBytes(ISO_8859_1)).verdict()).isEqualTo(Verdict.HAS_FILES);
    }

    /** Drawn as it would print, a page lacks a box that covers a name, and has a watermark for paper. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "/Subtype/Square/IC[0 0 0]",
                "/Subtype/Stamp/F 36",
                "/Subtype/Stamp/F 4 0 R",
                "/Subtype/Stamp/Contents(\\)/F 4 >>)/MK<</F 4>>%/F 4\n",
                "/Subtype/Stamp/#46 36/T<2f46>",
                "/Subtype/Link/F 4/AP<</N 9 0 R>>",
                "/Subtype/Link/F 4/Border[0 0 70]",
                "/Subtype/Link/Border[0 0 3]",
                "/Subtype/Link/Border[16 16 1[3 2]]/BS<</Type/Border/W .5>>",
                "/Subtype/Link/BS<</S/U>>/Other<</W 0>>",
                "/Subtype/Link/BS 4 0 R",
                "/Subtype/Link/Dest[3 0 R/Fit]",
                "/Subtype/Link/BS<</W 70/Other[/W 0/S]>>",
                "/Subtype/Link/BS<</W 70/Other#20#2FW 0>>",
                "/Subtype/Link/F 4/Border 4 0 R",
                "/Subtype/Link/F 4/BS<</W 70>>",
                "/Subtype/Link/F 4/BS<</Type/BS/W 70>>",
                "/Subtype 4 0 R/F 4",
                "/Subtype/Stamp/F 4/OC<</Type/OCG/Usage<</View<</ViewState/OFF>>>>>>",
                "/Subtype/Stamp/F 4/OC<</Type/OCG/Usage<</Print<</PrintState/OFF>>>>>>"
            })
    void aPdfThatPrintsOtherwiseThanItLooksIsHeldBackOrKeepsItsCover(String annotation) throws IOException {
        assertUncoversNothing(pdfWith("<</Rect[1 1 8 8]" + annotation + ">>", ""));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/Subtype/Square/F 4",
                "/Subtype/Stamp/F 2",
                "/Subtype/Link/Dest[3 0 R/Fit]/Border[0 0 0]",
                "/Subtype/Link/Border[16 16 0[3 2]]/BS<</Type/Border/W 0.0/S/S>>",
                "/Subtype/Link/BS<</W 0>>/Font<</Subtype/CIDFontType2/W 9 0 R>>/Table<</Type/XRef/W[1 4 2]>>",
                "/Subtype/Square/F 4/BS<</W 70>>",
                "/Subtype/Square/F 4/OC<</Type/OCG/Usage<</View<</ViewState/ON>>/Print<</PrintState/ON>>>>>>"
            })
    void oneThatPrintsAsItLooksIsCleaned(String annotation) throws IOException {
        String picture = "5 0 obj <</Length 15>> stream\n(<<endstrendstr\nendstream endobj";
        byte[] pdf = pdfWith("<</Rect[1 1 8 8]" + annotation + ">>", picture).getBytes(ISO_8859_1);
        try (Screening screening = screen(pdf)) {
            assertThat(screening.verdict()).isEqualTo(Verdict.CLEANED);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/Other]/Subtype/Link",
                "/Other[>>]/Subtype/Link",
                "/Other>>/Subtype/Link",
                "/Subtype/Link 1/F 4",
                "/Subtype/Link/Subtype/Square/F 4",
                "/Subty#7ze/Link/F 4",
                "/Subtype/Link#00/F 4"
            })
    void aCoverIsFoundInADictionaryThatIsMalformedOnPurpose(String entries) throws IOException {
        String pdf = pdfWith("5 0 R", "5 0 obj <<" + entries + "/Rect[1 1 8 8]/Border[0 0 70]>> endobj");
        assertUncoversNothing(pdf);
    }

    /** Poppler draws each of these links with a border. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "5 0 obj <</Subtype/Link/Rect[1 1 8 8]/Border[0.0.9 70]>>",
                "5 0 obj <</Subtype/Link/Rect#00[1 1 8 8]/Border[0 0 70]>>",
                "5 0 obj <</A#1( 1/Subtype/Link/Rect[1 1 8 8]/Border[0 0 70]/B/C#1)>>",
                "5 0 obj <</A 1[/Subtype/Link/Rect[1 1 8 8]/Border[0 0 70]]>>",
                "5 0 obj <</Subtype/Link<</Rect[1 1 8 8]/Border[0 0 70]/F 4>> >>",
                "5 0 obj <</Subtype/Link/Rect[1 1 8 8]/A}/Border[0 0 0]>>",
                "5 0 obj <</Subtype/Link/Rect[1 1 8 8]/BS<</A)/W 0>>>>",
                "% 5 -obj " + COVER,
                "% 5 +obj " + COVER
            })
    void andWhereAViewerSplitsOrSkipsTokens(String object) throws IOException {
        String pdf = pdfWith("5 0 R", object + "\nendobj");
        assertUncoversNothing(pdf);
    }

    @Test
    void evenIfThatIsWrittenInsideThePage() throws IOException {
        String pdf = pdfWith("<</Other]/Rect[1 1 8 8]/Subtype/Link/Border[0 0 70]>>", "");
        assertUncoversNothing(pdf);
    }

    /** In a dictionary of 32 entries or more, Poppler may take either value. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "/Subtype/Link/Rect[1 1 8 8]/BS<</W 70/W 0>>",
                "/ViewState/ON/OFF[6 0 R]/OFF[]",
                "/ViewState/ON/PrintState/OFF/PrintState/ON"
            })
    void andWhereAKeyHasTwoValues(String entries) throws IOException {
        String pdf = pdfWith("5 0 R", "5 0 obj <<" + entries + ">> endobj");
        assertUncoversNothing(pdf);
    }

    @Test
    void evenIfTheViewerTakesTheFirstWidthOfAStyle() throws IOException {
        assertUncoversNothing(linkWithFortyMoreEntries("/BS<</W 70%s/W 0>>"));
    }

    @Test
    void orTheFirstOfTwoBorders() throws IOException {
        assertUncoversNothing(linkWithFortyMoreEntries("/Border[0 0 70]/Border[0 0 0]%s"));
    }

    /** Poppler counts entries, and not keys, to decide whether to sort them. */
    @ParameterizedTest
    @ValueSource(strings = {"/Subtype/Link/Rect[1 1 8 8]%s", "/Subtype/Link/Rect[1 1 8 8]/MK<<%s>>"})
    void orOfOneKeyThatIsGivenFortyTimes(String entries) throws IOException {
        String link = "<<" + entries.replace("%s", "/Border[0 0 70]".repeat(40) + "/Border[0 0 0]") + ">>";
        String packed = "5 0 obj <</Type/ObjStm/N 1/First 4>> stream\n6 0 " + link + "\nendstream endobj";

        for (String pdf : List.of(pdfWith(link, ""), pdfWith("6 0 R", packed))) {
            assertThat(screen(pdf.getBytes(ISO_8859_1)).verdict()).isEqualTo(Verdict.MAY_UNCOVER);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, CLEANED", "40, MAY_UNCOVER"})
    void orOfTwoWaysToReadAnInlinePicture(int times, Verdict verdict) throws IOException {
        String picture = "9 0 0 9 0 0 cm BI/W 1/H 1/BPC 8/CS/G/F/AHx" + "/D[0 1]".repeat(times) + "/D[1 0] ID 00> EI";
        String form = "<</Subtype/Form/BBox[0 0 9 9]>> stream\n" + picture + "\nendstream endobj";

        for (String content : List.of(picture, "/F Do")) {
            String pdf = pdfWith("", "5 0 obj <<>> stream\n" + content + "\nendstream endobj\n6 0 obj " + form)
                    .replace("/Annots", "/Contents 5 0 R/Resources<</XObject<</F 6 0 R>>>>/Annots");
            assertThat(screen(pdf.getBytes(ISO_8859_1)).verdict()).isEqualTo(verdict);
        }
    }

    @Test
    void butTheRepeatsOfOrdinaryFilesHoldNothingBack() throws IOException {
        String pdf = pdfWith("", "5 0 obj <<>> endobj")
                .replace("/Catalog", "/Catalog/PageMode/UseNone/PageMode/UseOutlines")
                .replace("/Annots", "/Resources<</ExtGState<<" + "/G 5 0 R".repeat(40) + ">>>>/Annots");

        assertThat(screen(pdf.getBytes(ISO_8859_1)).verdict()).isEqualTo(Verdict.CLEANED);
    }

    /** A viewer goes straight to where the cross-reference table points. */
    @ParameterizedTest
    @ValueSource(strings = {"%% %s", "(%s)", "<%s", "<<>> stream\n%s\nendstream"})
    void andInAnObjectThatLiesInsideAnother(String hiding) throws IOException {
        String pdf = pdfWith("6 0 R", "5 0 obj " + hiding.formatted("6 0 obj " + COVER) + "\nendobj");
        assertKeepsItsCover(pdf);
    }

    @ParameterizedTest
    @ValueSource(strings = {"%% %s", "(%s)", "<%s>"})
    void orInsideAnotherInAnObjectStream(String hiding) throws IOException {
        var packed = new ByteArrayOutputStream();
        try (var out = new DeflaterOutputStream(packed)) {
            out.write(("6 1 " + hiding.formatted(COVER)).getBytes(ISO_8859_1));
        }
        String stream = "<</N 1/First 4/Filter/FlateDecode>> stream\n" + packed.toString(ISO_8859_1) + "\nendstream";
        String pdf = pdfWith("6 0 R", "5 0 obj " + stream + " endobj");
        assertKeepsItsCover(pdf);
    }

    @Test
    void butAFontsCarelessNameOrTheWordObjectHoldsNothingBack() throws IOException {
        String pdf = pdfWith("", "5 0 obj <</BaseFont/Arial Bold/Title(an object <<)>> endobj");
        assertThat(screen(pdf.getBytes(ISO_8859_1)).verdict()).isEqualTo(Verdict.CLEANED);
    }

    @Test
    void anAnnotationInAnObjectStreamIsFoundUnlessThatIsEncrypted() throws IOException {
        var packed = new ByteArrayOutputStream();
        try (var out = new DeflaterOutputStream(packed)) {
            out.write("6 0 <</Subtype/Square/IC[0 0 0]/Rect[1 1 8 8]>>".getBytes(ISO_8859_1));
        }
        String stream = "5 0 obj <</Type/ObjStm/N 1/First 4/Filter/FlateDecode>> stream\r\n%s\nendstream endobj";
        String plain = pdfWith("6 0 R", stream.formatted(packed.toString(ISO_8859_1)));
        String encrypted = pdfWith("6 0 R", stream.formatted("noise"));
        assertKeepsItsCover(plain);
        assertThat(screen(encrypted.getBytes(ISO_8859_1)).isHeldBack()).isTrue();
    }

    /** LibreOffice saves links to files relative to the document. */
    @ParameterizedTest
    @ValueSource(strings = {"../../../home/%s/a.pdf", "../../media/%s/STICK/a.pdf", "smb://office/%s/a.pdf"})
    void aLinkToAFileInAnotherFolder(String link) throws IOException {
        String target = link.formatted(NAME);
        assertNamesNobody(zip(
                "mimetype",
                "application/vnd.oasis.opendocument.text",
                "content.xml",
                "<d xmlns:xlink='http://www.w3.org/1999/xlink'><a xlink:href='" + target + "'/></d>"));
        assertNamesNobody(docxWithLink("document", target));
    }

    /** Word doubles the backslashes in a field, and may break it into several runs. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "<w:r><w:instrText>INCLUDEPICTURE \"C:\\\\Users\\\\%s\\\\a.png\"</w:instrText></w:r>",
                "<w:r><w:instrText>LINK \"H:</w:instrText></w:r><w:r><w:instrText>\\\\%s\\\\a\"</w:instrText></w:r>",
                "<w:fldSimple w:instr='HYPERLINK \"\\\\\\\\office\\\\%s\\\\a.pdf\"'/>",
                "<w:permStart w:id='1' w:ed='OFFICE\\%s'/>"
            })
    void aFieldOrAPermissionOfAWordDocument(String hidden) throws IOException {
        assertNamesNobody(docx("<w:p>" + hidden.formatted(NAME) + "</w:p>", ""));
    }

    @Test
    void aRecordingThatIsNamedLikeAnotherKind() throws IOException {
        String wav = "RIFFD\0\0\0WAVEfmt \20\0\0\0\1\0\1\0@\37\0\0@\37\0\0\1\0\10\0" + "LIST\24\0\0\0INFOIART\10\0\0\0"
                + NAME + "\0data\4\0\0\0\0\0\0\0";
        try (Screening screening = screen(wav.getBytes(ISO_8859_1))) {
            assertThat(screening.examples()).containsExactly(NAME);
            assertThat(new String(bytesOf(screening), ISO_8859_1))
                    .startsWith("RIFF")
                    .doesNotContain(NAME);
        }
    }

    /** Or "-100" would become "100-", and "now here" "nowhere ". */
    @ParameterizedTest
    @ValueSource(strings = {"<w:noBreakHyphen/>", "<w:t xml:space='preserve'> </w:t>", "<w:footnoteReference/>"})
    void anInsertionThatHasNoLettersStaysInItsPlace(String inserted) throws IOException {
        String paragraph = "<w:p><w:r><w:t>now</w:t></w:r><w:ins w:id='1' w:author='" + NAME + "'><w:r>" + inserted
                + "</w:r></w:ins><w:r><w:t>here</w:t></w:r></w:p>";
        try (Screening screening = screen(docx(paragraph, ""))) {
            assertThat(unzipped(bytesOf(screening)))
                    .contains("now</w:t></w:r><w:r>" + inserted.replace('\'', '"') + "</w:r><w:r><w:t>here");
        }
    }

    @Test
    void aRedactionThatIsOnlyMarkedIsHeldBack() throws IOException {
        String pdf = pdfWith("<</Rect[1 1 8 8]/Subtype/Redact/F 4>>", "");
        assertThat(screen(pdf.getBytes(ISO_8859_1)).verdict()).isEqualTo(Verdict.MAY_UNCOVER);
    }

    @Test
    void theLinksOfFootnotesStayWithoutTheirAddresses() throws IOException {
        String link = "https://example.org/home/filing";
        try (Screening screening = screen(docxWithLink("footnotes", link))) {
            assertThat(unzipped(bytesOf(screening))).contains("about:blank").doesNotContain(link);
        }
    }

    @Test
    void aLinkToTheOwnersFolderOnTheWeb() throws IOException {
        String link = "https://intranet.example.org/staff/" + NAME + "/a.pdf";
        assertNamesNobody(docxWithLink("document", link));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<w:fldSimple w:instr='HYPERLINK \"intranet/%s\"'/>",
                "<w:r><w:instrText>HYPER</w:instrText></w:r><w:r><w:instrText>LINK \"mailto:%s@corp\"</w:instrText></w:r>",
                "<w:r><w:instrText>ADDIN CITATION {\"uris\":[\"http://zotero.org/users/%s\"]}</w:instrText></w:r>",
                "<w:r><w:fldChar w:fldCharType='begin'/><w:instrText>HYPERLINK \"https://corp/</w:instrText>"
                        + "<w:fldChar w:fldCharType='begin'/><w:instrText>PAGE</w:instrText><w:fldChar w:fldCharType='end'/>"
                        + "<w:instrText>/%s\"</w:instrText><w:fldChar w:fldCharType='separate'/></w:r>",
                "<w:hyperlink w:tooltip='https://corp/staff/Joe %s'/>",
                "<w:r><w:drawing><wp:docPr id='1' descr='From https://corp/%s/a.png'/></w:drawing></w:r>"
            })
    void aWordDocumentLosesItsHiddenAddressesAndKeepsItsWords(String hidden) throws IOException {
        String body = "<w:p>" + hidden.formatted(NAME) + "</w:p>" + paragraph("See https://example.org/shown");
        assertLosesAddress(docx(body, ""), "See https://example.org/shown");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<a xlink:href='https://corp/%s'>the ledger</a>",
                "<a xlink:href='../%s.pdf'>the ledger</a>",
                "<a xlink:href='corp/%s'>the ledger</a>",
                "<cell formula='of:=HYPERLINK(\"corp/%s\";\"x\")'><p>the ledger</p></cell>",
                "<frame><desc>https://corp/%s</desc></frame><p>the ledger</p>"
            })
    void soDoesAnOpenDocument(String content) throws IOException {
        byte[] file = zip(
                "mimetype",
                "application/vnd.oasis.opendocument.text",
                "content.xml",
                "<d xmlns:xlink='http://www.w3.org/1999/xlink'>" + content.formatted(NAME) + "</d>");
        assertLosesAddress(file, "the ledger");
    }

    @Test
    void aCellThatLinksKeepsItsValueAndOtherFormulasStay() throws IOException {
        byte[] file = zip(
                "[Content_Types].xml",
                "<Types xmlns='urn:t'/>",
                "xl/worksheets/sheet1.xml",
                "<worksheet><sheetData><row><c><f t='shared' si='0'>HYPERLINK(\"https://corp/\"&amp;\"" + NAME
                        + "\",B1)</f><v>one</v></c><c><f t='shared' si='0'/><v>two</v></c><c><f>1+1</f></c></row>"
                        + "</sheetData></worksheet>");
        assertLosesAddress(file, "<c><v>one</v></c><c><v>two</v></c><c><f>1+1</f></c>");
    }

    /** Word keeps what follows an address's # apart from the rest, and keeps some things twice, in base 64. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "<w:hyperlink r:id='rId1' w:anchor='/staff/%s'/>",
                "<w:hyperlink r:id='rId1' w:tooltip='%s@corp.example'/>",
                "<w:r><w:pict><v:shape href='www.corp.example/%s'/></w:pict></w:r>",
                "<w:r><w:drawing><wp:hlinkClick r:id='' invalidUrl='corp.example/%s'/></w:drawing></w:r>",
                "<w:fldSimple w:instr='HYPERLINK\"corp/%s\"'/>",
                "<w:fldSimple w:instr='HYPERLINK \\l \"top\" \"corp/%s\"'/>",
                "<w:fldSimple w:instr='DATABASE \\c \"Server=corp;User ID=%s\"'/>",
                "<w:r><w:instrText>ADDIN EN.CITE &lt;key db-id=\"%s\"/&gt;</w:instrText></w:r>",
                "<w:r><w:drawing><wp:docPr id='1' descr='www.corp.example/%s/a.png'/></w:drawing></w:r>",
                "<w:r><w:drawing><wp:docPr id='1' descr='https%%3A%%2F%%2Fcorp%%2F%s'/></w:drawing></w:r>",
                "<w:r><w:fldChar w:fldCharType='begin'><w:fldData>%s</w:fldData></w:fldChar></w:r>",
                "<w:r><w:pict><v:shape o:gfxdata='%s'/></w:pict></w:r>",
                "<w:sdt><w:sdtPr><w:tag w:val='MENDELEY_CITATION_v3_%s'/></w:sdtPr></w:sdt>"
            })
    void whatDoesNotLookLikeAnAddressGoesToo(String hidden) throws IOException {
        String body = "<w:p xmlns:v='urn:v' xmlns:o='urn:o' xmlns:r='urn:r'>" + hidden.formatted(NAME) + "</w:p>";
        try (Screening screening = screen(docx(body + paragraph("the ledger"), ""))) {
            assertThat(unzipped(bytesOf(screening))).contains("the ledger").doesNotContain(NAME);
        }
    }

    @Test
    void soDoesWhatExcelNotesBesideALink() throws IOException {
        String link = "<hyperlink xmlns:r='urn:r' ref='A1' r:id='rId1' location='/%1$s' display='%1$s@corp'/>"
                .formatted(NAME);
        try (Screening screening = screen(xlsx(link))) {
            assertThat(unzipped(bytesOf(screening))).contains("A1").doesNotContain(NAME);
        }
    }

    @Test
    void aFormulaThatOnlyHasTheNameOfAFieldInItsTextStays() throws IOException {
        String cell = "<c><f>SUMIF(A:A,\"Total import duty\",B:B)</f><v>7</v></c>";
        try (Screening screening = screen(xlsx(cell))) {
            assertThat(unzipped(bytesOf(screening))).contains(cell);
        }
    }

    /** Programs that export spreadsheets compute nothing, and write no value or 0. */
    @ParameterizedTest
    @ValueSource(strings = {"", "<v/>", "<v>0</v>"})
    void aCellWhoseWordsAreOnlyInItsLinkIsNotEmptied(String value) throws IOException {
        String cell = "<c><f>HYPERLINK(\"https://corp/a\",\"Invoice 7\")</f>" + value + "</c><c><v>1</v></c>";
        assertThat(screen(xlsx(cell)).verdict()).isEqualTo(Verdict.LINK_REMAINS);
    }

    @Test
    void linksWithinADocumentStay() throws IOException {
        String entry = "<w:p><w:r><w:instrText>HYPERLINK \\l \"_Toc1\"</w:instrText></w:r></w:p>";
        try (Screening screening = screen(docx(entry, ""))) {
            assertThat(unzipped(bytesOf(screening))).contains("_Toc1");
            assertThat(screening.outcome()).doesNotContain("links");
        }
    }

    @Test
    void aWebPageWithALinkIsHeldBack() throws IOException {
        String page = "<html><body><a href=\"/staff/" + NAME + "\">me</a></body></html>";
        assertThat(screen(page.getBytes(ISO_8859_1)).verdict()).isEqualTo(Verdict.LINK_REMAINS);
        assertThat(screen(zip("page.html", page)).verdict()).isEqualTo(Verdict.LINK_REMAINS);
    }

    private static void assertLosesAddress(byte[] file, String shown) throws IOException {
        try (Screening screening = screen(file)) {
            assertThat(screening.outcome()).contains("their addresses are removed");
            assertThat(String.join(" ", screening.examples())).contains(NAME);
            assertThat(unzipped(bytesOf(screening))).contains(shown).doesNotContain(NAME);
        }
    }

    private static byte[] docxWithLink(String part, String target) throws IOException {
        return zip(
                "[Content_Types].xml",
                "<Types xmlns='urn:t'/>",
                "word/" + part + ".xml",
                "<d/>",
                "word/_rels/" + part + ".xml.rels",
                "<Relationships><Relationship Target=\"" + target + "\" TargetMode=\"External\"/></Relationships>");
    }

    /** Poppler, as a viewer that shares nothing with the cleaner, says what is covered on a screen. */
    private void assertUncoversNothing(String pdf) throws IOException {
        assertCovers(pdf, () -> Samples.darkShare(drawn(folder, pdf.getBytes(ISO_8859_1))));
    }

    /** These files have no cross-reference table, without which Poppler misses the cover, and would ask for none. */
    private void assertKeepsItsCover(String pdf) throws IOException {
        assertCovers(pdf, () -> 7.0 * 7 / (9 * 9));
    }

    private interface Share {
        double get() throws IOException;
    }

    private void assertCovers(String pdf, Share ofOriginal) throws IOException {
        try (Screening screening = screen(pdf.getBytes(ISO_8859_1));
                Screening inArchive = screen(zip("a.pdf", pdf))) {
            assertThat(inArchive.verdict()).isEqualTo(screening.verdict());
            if (screening.isHeldBack()) return;
            double covered = ofOriginal.get();
            assertThat(Samples.darkShare(drawn(folder, bytesOf(screening))))
                    .isGreaterThanOrEqualTo(Math.max(covered - 0.1, covered / 2));
        }
    }

    private static String linkWithFortyMoreEntries(String entries) {
        String more = IntStream.range(0, 40).mapToObj(i -> "/K" + i + " 0").collect(Collectors.joining());
        return pdfWith("<</Subtype/Link/Rect[1 1 8 8]" + entries.replace("%s", more) + ">>", "");
    }

    private static String pdfWith(String annotation, String moreObjects) {
        return """
                %%PDF-1.5
                1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj
                2 0 obj <</Type/Pages/Kids[3 0 R]/Count 1>> endobj
                3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 9 9]/Annots[%s]>> endobj
                4 0 obj 0 endobj
                %s
                trailer <</Root 1 0 R>>
                """.formatted(annotation, moreObjects);
    }

    private static byte[] xlsx(String sheet) throws IOException {
        return zip(
                "[Content_Types].xml",
                "<Types xmlns='urn:t'/>",
                "xl/worksheets/sheet1.xml",
                "<worksheet>" + sheet + "</worksheet>");
    }

    private static String paragraph(String text) {
        return "<w:p><w:r><w:t>" + text + "</w:t></w:r></w:p>";
    }

    private static void assertNamesNobody(byte[] file) throws IOException {
        try (Screening screening = screen(file)) {
            if (screening.isHeldBack()) return;
            assertThat(unzipped(bytesOf(screening))).as(screening.outcome()).doesNotContain(NAME);
        }
    }

    private static byte[] docx(String body, String settings) throws IOException {
        return zip(
                "[Content_Types].xml",
                "<Types xmlns='http://schemas.openxmlformats.org/package/2006/content-types'>"
                        + "<Override PartName='/word/document.xml' ContentType='" + WORD + "document.main+xml'/>"
                        + "<Override PartName='/word/settings.xml' ContentType='" + WORD + "settings+xml'/></Types>",
                "word/document.xml",
                "<w:document" + NAMESPACES + "><w:body>" + body + "</w:body></w:document>",
                "word/settings.xml",
                "<w:settings" + NAMESPACES + ">" + settings + "</w:settings>");
    }

    private static void tar(Path folder, String... arguments) throws Exception {
        var builder = new ProcessBuilder("tar").directory(folder.toFile());
        builder.command().addAll(java.util.List.of(arguments));
        assertThat(builder.start().waitFor()).isZero();
    }
}
