package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Packages.docx;
import static org.hollowmere.cleaner.Packages.odt;
import static org.hollowmere.cleaner.Packages.run;
import static org.hollowmere.cleaner.Packages.xlsx;
import static org.hollowmere.cleaner.Packages.xml;
import static org.hollowmere.cleaner.Samples.bytesOf;
import static org.hollowmere.cleaner.Samples.screen;
import static org.hollowmere.cleaner.Samples.unzipped;

import java.io.IOException;
import org.hollowmere.cleaner.formats.Verdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The copy of an office file has what the document shows once its changes are accepted, and no more. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class ShownContentTest {
    private static final String SECRET = "Tanglewood";
    private static final String DELETED = "<w:del><w:r><w:delText>" + SECRET + "</w:delText></w:r></w:del>";

    @ParameterizedTest
    @ValueSource(strings = {"footnote", "endnote"})
    void aNoteGoesWithItsMark(String kind) throws IOException {
        String body =
                "<w:p><w:r><w:NOTEReference w:id='2'/></w:r><w:del><w:r><w:NOTEReference w:id='3'/></w:r></w:del></w:p>";
        String notes = "<w:NOTE w:id='0' w:type='separator'/><w:NOTE w:id='2'>" + run("Cited")
                + "</w:NOTE><w:NOTE w:id='3'>" + run(SECRET) + "</w:NOTE>";

        assertThat(cleaned(docx(
                        body.replace("NOTE", kind),
                        kind + "s.xml",
                        xml("w:" + kind + "s", notes.replace("NOTE", kind)))))
                .contains("Cited", "separator");
    }

    @Test
    void aChartOrAHeaderThatNoPageShowsIsLeftOut() throws IOException {
        String body = "<w:p><w:del><w:r><a:chart r:id='charts/chart1.xml'/></w:r></w:del></w:p><w:sectPr>"
                + "<w:headerReference w:type='default' r:id='header1.xml'/><w:headerReference w:type='first' r:id='header2.xml'/>"
                + "</w:sectPr>";
        String secret = xml("w:hdr", run(SECRET));

        assertThat(cleaned(docx(
                        body,
                        "header1.xml",
                        xml("w:hdr", run("Shown")),
                        "header2.xml",
                        secret,
                        "header3.xml",
                        secret,
                        "charts/chart1.xml",
                        secret)))
                .contains("Shown")
                .doesNotContain("header2", "chart1");
    }

    @Test
    void aFirstPagesHeaderStaysForALaterSectionThatInheritsIt() throws IOException {
        String body =
                "<w:p><w:pPr><w:sectPr><w:headerReference w:type='first' r:id='header1.xml'/></w:sectPr></w:pPr></w:p>"
                        + "<w:sectPr><w:titlePg/></w:sectPr>";
        assertThat(cleaned(docx(body, "header1.xml", xml("w:hdr", run("Shown")))))
                .contains("Shown");
    }

    @Test
    void anObjectOfAnOpenDocumentGoesWithItsFrame() throws IOException {
        String content = "<text:tracked-changes><draw:object xlink:href='./Object 1'/></text:tracked-changes>"
                + "<draw:object xlink:href='./Object 2'/>";
        assertThat(cleaned(odt(
                        content, "Object 1/content.xml", xml("c", SECRET), "Object 2/content.xml", xml("c", "Shown"))))
                .contains("Shown");
    }

    @Test
    void aStringThatNoCellShowsIsEmptiedAndTheOthersKeepTheirNumbers() throws IOException {
        byte[] workbook = xlsx(
                "<sheet r:id='worksheets/sheet1.xml'/>",
                "sharedStrings.xml",
                "<sst><si><t>" + SECRET + "</t></si><si><t>Shown</t></si></sst>",
                "worksheets/sheet1.xml",
                "<worksheet><c t='s'><v>1</v></c><c><v>0</v></c></worksheet>",
                "worksheets/sheet2.xml",
                "<worksheet><c t='s'><v>0</v></c></worksheet>");
        assertThat(cleaned(workbook)).contains("<sst><si/><si><t>Shown</t></si></sst>");
    }

    @ParameterizedTest
    @ValueSource(strings = {"del", "moveFrom"})
    void aParagraphWhoseEndIsDeletedJoinsTheNextAndLosesItsNumber(String mark) throws IOException {
        String start = "<w:p><w:pPr><w:numPr/><w:rPr><w:" + mark + "/></w:rPr></w:pPr>";
        String body = start + DELETED + "</w:p>" + start + run("Destroy ") + "</w:p><w:p><w:pPr><w:jc/></w:pPr>"
                + run("it") + "</w:p>";

        assertThat(cleaned(docx(body)))
                .contains("<w:body><w:p><w:pPr><w:jc/></w:pPr>" + run("Destroy ") + run("it") + "</w:p></w:body>");
    }

    @Test
    void deletedRowsCellsTablesAndFractionsLeaveNothing() throws IOException {
        String cell = "<w:tc><w:p>" + run("100") + "</w:p></w:tc>";
        String deletedCell = "<w:tc><w:tcPr><w:cellDel/></w:tcPr><w:p>" + run(SECRET) + "</w:p></w:tc>";
        String deletedRow = "<w:tr><w:trPr><w:del/></w:trPr><w:tc><w:p>" + run(SECRET) + "</w:p></w:tc></w:tr>";
        String fraction =
                "<m:oMath><m:f><m:fPr><m:ctrlPr><w:del/></m:ctrlPr></m:fPr><m:num><m:r><w:del><m:t>1</m:t></w:del></m:r>"
                        + "</m:num></m:f></m:oMath>";
        String bookmark = "<w:bookmarkStart w:id='1' w:name='" + SECRET + "'/>" + DELETED + "<w:bookmarkEnd w:id='1'/>";
        String body = "<w:tbl>" + deletedRow + "</w:tbl><w:tbl>" + deletedRow + "<w:tr>" + deletedCell + cell
                + "</w:tr></w:tbl><w:p>" + fraction + bookmark + "</w:p>";

        assertThat(cleaned(docx(body))).contains("<w:body><w:tbl><w:tr>" + cell + "</w:tr></w:tbl><w:p/></w:body>");
    }

    @Test
    void aFreeformShapeKeepsItsFirstPoint() throws IOException {
        String path = "<a:path><a:moveTo><a:pt/></a:moveTo></a:path>";
        assertThat(cleaned(docx(path))).contains(path);
    }

    @Test
    void aFieldThatDrawsOnThePropertiesBecomesItsWords() throws IOException {
        String fields =
                "<text:p>Paid: <text:user-defined text:name='Sum'>4,200</text:user-defined><text:page-number/></text:p>";
        assertThat(cleaned(odt(fields))).contains("<text:p>Paid: 4,200<text:page-number/></text:p>");

        String field =
                "<w:r><w:fldChar w:fldCharType='begin'/><w:instrText> DOCPRO</w:instrText><w:instrText>PERTY Sum</w:instrText>"
                        + "<w:fldChar w:fldCharType='separate'/><w:t>4,200</w:t><w:fldChar w:fldCharType='end'/></w:r>"
                        + "<w:fldSimple w:instr='TITLE'>" + run("Order")
                        + "</w:fldSimple><w:fldSimple w:instr='PAGE'/>";
        assertThat(cleaned(docx("<w:p>" + field + "</w:p>")))
                .contains("<w:p>" + run("4,200") + run("Order") + "<w:fldSimple");
    }

    @Test
    void andSoDoesAFormulaWhoseNameLeadsToAnotherFile() throws IOException {
        String sheet =
                "<table-cell formula='of:=Gross*2'><p>8400</p></table-cell><table-cell formula='of:=rates'><p>7</p></table-cell>"
                        + "<named-expression name='gross' expression='rate+1'/>"
                        + "<named-expression name='rate' expression='[\"file:///" + SECRET + ".ods\"#$Sheet1.A1]'/>";
        assertThat(cleaned(odt(sheet))).contains("<table-cell><p>8400", "of:=rates");
    }

    @Test
    void thePreviewOfATableIsLeftOut() throws IOException {
        String frame =
                "<draw:frame><table:table>4,200</table:table><draw:image xlink:href='Pictures/1.svm'/></draw:frame>";
        assertThat(cleaned(odt(frame, "Pictures/1.svm", "VCLMTF\1" + SECRET)))
                .contains("4,200")
                .doesNotContain("svm");
    }

    @Test
    void aFormKeepsItsDate() throws IOException {
        String form =
                "<form:date xmlns:form='urn:oasis:names:tc:opendocument:xmlns:form:1.0' form:current-value='2021-03-14'/>";
        assertThat(cleaned(odt(form))).contains("2021-03-14");
    }

    @Test
    void aHiddenSheetStaysAndItsOwnerIsAsked() throws IOException {
        byte[] workbook = xlsx(
                "<sheet name='Bribes' state='veryHidden' r:id='worksheets/sheet1.xml'/>",
                "worksheets/sheet1.xml",
                "<worksheet>4200</worksheet>");
        try (Screening screening = screen(Samples.zip("a.xlsx", new String(workbook, ISO_8859_1)))) {
            assertThat(screening.isHeldBack()).isTrue();
            assertThat(screening.outcome()).contains("hidden sheets (“Bribes” in “a.xlsx”)");
            assertThat(unzipped(unzipped(bytesOf(screening)).getBytes(ISO_8859_1)))
                    .contains("4200");
        }
    }

    @Test
    void textBehindAWhiteShapeIsAskedAbout() throws IOException {
        String place = " x='1cm' y='1cm' width='9cm' height='2cm'";
        String slide =
                "<style:style style:name='white'><style:graphic-properties draw:fill='solid' draw:fill-color='#ffffff'/></style:style>"
                        + "<draw:page><draw:frame" + place + "><text:p>" + SECRET
                        + "</text:p></draw:frame><draw:rect draw:style-name='white'" + place + "/></draw:page>";
        try (Screening screening = screen(odt(slide))) {
            assertThat(screening.isHeldBack()).isTrue();
        }
    }

    @Test
    void andSoAreCellsBehindAPicture() throws IOException {
        String sheet = "<office:body><office:spreadsheet><table><table-row><table-cell><text:p>" + SECRET
                + "</text:p><draw:frame x='0cm' y='0cm' width='9cm' height='2cm'><draw:image/></draw:frame>"
                + "</table-cell></table-row></table></office:spreadsheet></office:body>";
        try (Screening screening = screen(odt(sheet))) {
            assertThat(screening.outcome()).contains("may lie over");
        }
    }

    private static String cleaned(byte[] file) throws IOException {
        try (Screening screening = screen(file)) {
            assertThat(screening.verdict()).as(screening.outcome()).isEqualTo(Verdict.CLEANED);
            String copy = unzipped(bytesOf(screening));
            assertThat(copy).doesNotContain(SECRET);
            return copy;
        }
    }
}
