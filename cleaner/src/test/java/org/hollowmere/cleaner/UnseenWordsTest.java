package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Packages.docx;
import static org.hollowmere.cleaner.Packages.odt;
import static org.hollowmere.cleaner.Packages.xlsx;
import static org.hollowmere.cleaner.Packages.xml;
import static org.junit.jupiter.api.Named.named;

import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import org.hollowmere.cleaner.formats.CleanFiles;
import org.hollowmere.cleaner.formats.Verdict;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A name that no viewer shows is dropped or asked about, and a web page's copy says what the page did. */
class UnseenWordsTest {
    private static final String WHITE = "<w:r><w:rPr><w:color w:val='FFFFFF'/></w:rPr><w:t>Novak</w:t></w:r>";
    private static final String CELL =
            "<sheetData><row><c s='0' t='inlineStr'><is><t>Quay</t></is></c><c s='0'><v>7</v></c></row></sheetData>";

    private static final String LOW_ROW =
            "<sheetData><row ht='12.8' customHeight='1'><c r='A1' t='inlineStr'><is><t>Drums\n\nQuay</t></is></c></row></sheetData>";

    static List<Named<byte[]>> askedAbout() throws IOException {
        return List.of(
                named("a filter", odt("<table:filter><table:filter-condition table:value='Novak'/></table:filter>")),
                named(
                        "a filter in Excel",
                        sheet(
                                CELL
                                        + "<autoFilter><filterColumn><customFilter val='Novak'/></filterColumn></autoFilter>",
                                "")),
                named("a black pen", docx(highlighted("0D0D0D", "black"))),
                named("a red pen", docx(highlighted("800000", "darkRed"))),
                named(
                        "white in a plain table",
                        docx("<w:tbl><w:tblPr><w:tblStyle w:val='Grid'/></w:tblPr><w:tr><w:tc><w:p>" + WHITE
                                + "</w:p></w:tc></w:tr></w:tbl>")),
                named(
                        "white in a frame",
                        odt("<style name='w'><text-properties color='#ffffff'/></style>"
                                + "<frame width='9cm' style-name='f'><p style-name='w'>Novak</p></frame>")),
                named("stars for text", odt("<table-cell string-value='Novak'><p>****</p></table-cell>")),
                named("stars for a sum", odt("<table-cell value='4200'><p>****</p></table-cell>")),
                named("stars for text in Excel", sheet(CELL, format(";;;\"****\""))),
                named("stars for a sum in Excel", sheet(CELL, format("\"withheld\""))),
                named("a variable that is set", docx("<w:p><w:fldSimple w:instr=' SET who Novak'/></w:p>")),
                named("a line below its row in Excel", sheet(LOW_ROW, "")),
                named("a line below its row", lowRow(1)),
                named(
                        "a large line below its row in Excel",
                        sheet(
                                LOW_ROW.replace("12.8", "17").replace("\n\n", "\n"),
                                "<fonts><font><sz val='14'/></font></fonts><cellXfs><xf/></cellXfs>")),
                named(
                        "a large line below its row",
                        odt(
                                "<style name='a'><properties row-height='6mm' use-optimal-row-height='false' font-size='14pt'/></style>"
                                        + "<spreadsheet><table><table-row style-name='a'><table-cell style-name='a'><p>Drums</p><p>Quay</p></table-cell></table-row></table></spreadsheet>")),
                named("a thin column", sheet("<col min='1' max='1' width='0.2'/>" + CELL, "")),
                named(
                        "white by a rule",
                        sheet(
                                CELL + "<cfRule dxfId='0'/>",
                                "<dxfs><dxf><font><color rgb='FFFFFFFF'/></font></dxf></dxfs>")),
                named("a rule in Excel", sheet(CELL + "<cfRule><formula>\"Novak\"</formula></cfRule>", "")),
                named("a rule", odt("<style name='a'><map condition='cell-content()=\"Novak\"'/></style>")),
                named("a formula", odt("<table-cell formula='COUNTIF([.A1];\"Jan Novak\")'><p>0</p></table-cell>")),
                named(
                        "a link to an old heading",
                        odt("<p><text:a xlink:href='#1.Jan%20Novak|outline'>Above</text:a></p>")),
                named("a pivot table's item", odt("<data-pilot-member name='Novak' display='false'/>")),
                named("a list box", odt("<forms><listbox><option label='Novak'/></listbox></forms>")),
                named(
                        "a pie's second series",
                        chart("<chart class='chart:circle'><legend/><series/><series/></chart>")),
                named(
                        "a column that is not plotted",
                        chart("<chart><series/><table-column number-columns-repeated='3'/></chart>")),
                named("a box in a drawing", svg("<text>Novak</text><rect width='9' height='9'/>")),
                named("white in a drawing", svg("<text style='fill:#fefefe'>Novak</text>")));
    }

    @ParameterizedTest
    @MethodSource
    void askedAbout(byte[] file) {
        assertThat(CleanFiles.clean(file).verdict()).isEqualTo(Verdict.HIDDEN_CONTENT);
    }

    static List<Named<byte[]>> sentWithoutTheName() throws IOException {
        return List.of(
                named("an unchosen entry", odt("<list-item xmlns='urn:office:xmlns:loext:1.0' value='Novak'/>")),
                named(
                        "a picture in a condition's other branch",
                        docx(
                                "<w:p><w:r><w:fldChar w:fldCharType='begin'/>"
                                        + "<w:instrText>IF 1 = 2</w:instrText><w:pict><textpath string='Novak'/></w:pict>"
                                        + "<w:fldChar w:fldCharType='separate'/><w:t>Boss</w:t><w:fldChar w:fldCharType='end'/></w:r></w:p>")),
                named("a control's title", docx("<w:sdt><w:sdtPr><w:alias w:val='Novak'/></w:sdtPr></w:sdt>")),
                named("lines in merged rows in Excel", sheet(LOW_ROW + "<mergeCell ref='A1:A3'/>", "")),
                named("an empty last line", sheet(LOW_ROW.replace("Quay", ""), "")),
                named("lines in merged rows", lowRow(3)),
                named("a signature line", odt("<signatureline suggested-signer-name='Novak'/>")),
                named("a signature line in Word", docx("<signatureline suggestedsigner='Novak'/>")),
                named(
                        "an address that a cell shows",
                        odt("<table-cell string-value='a@b.example'><p>a@b.example</p></table-cell>")),
                named("a field's default", docx("<w:textInput><w:default w:val='Novak'/></w:textInput>")),
                named(
                        "a field's list",
                        docx(
                                "<w:ddList><w:result w:val='1'/><w:listEntry w:val='Novak'/><w:listEntry w:val='Boss'/></w:ddList>")),
                named(
                        "a rule for words that are shown",
                        sheet(CELL + "<cfRule><formula>\"quay\"</formula></cfRule>", "")),
                named("a format for accounts", sheet(CELL, format("_(* #,##0_);_(* (#,##0);_(* \"-\"_);_(@_)"))),
                named("a label on a box", svg("<rect fill='navy'/><text fill='white'>Boss</text>")));
    }

    @ParameterizedTest
    @MethodSource
    void sentWithoutTheName(byte[] file) throws IOException {
        CleanFiles.Result result = CleanFiles.clean(file);

        assertThat(result.verdict()).as(result.outcome()).isEqualTo(Verdict.CLEANED);
        assertThat(Samples.unzipped(result.copy())).doesNotContain("Novak");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<table><tr><td bgcolor=#000000>Novak</table>",
                "<body text=white>Novak",
                "<style>/* one; two */ B.x:not(i) {display:none}</style><b class=x>Novak",
                "<b style='color:#0d0d0d;background:black'>Novak",
                "<b style='color:snow'>Novak",
                "<b style='color:rgb(254, 254, 254)'>Novak",
                "<b style='background:#111'>Novak",
                "<style>p {color:white;background:navy} b {color:#000080}</style><p>By <b>Novak"
            })
    void aPageWhoseWordsBlendIntoTheirGroundIsHeldBack(String page) {
        assertThat(CleanFiles.clean(("<html>" + page).getBytes(UTF_8)).verdict())
                .isEqualTo(Verdict.OTHER_DOCUMENT);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            p {display:flex;gap:3em}                 | 12</b>  <i>500
            /* sums */ p * {display:block}           | 12</b>  <i>500
            @media screen { b {margin-right:2em} }   | 12</b> <i>500
            i {vertical-align:super}                 | 12</b><i><sup>500
            i {vertical-align:0.4em}                 | 12</b><i><sup>500
            i {vertical-align:-3px}                  | 12</b><i><sub>500
            i {vertical-align:top;font-size:60%}     | 12</b><i><sup>500
            i {vertical-align:top;font-size:16px}    | 12</b><i>500
            p {font:40px serif} b {font-size:30pt} i {font-size:20px} b, i {vertical-align:top} | <b>12</b><i><sup>500
            i {vertical-align:top;font-size:9px;display:inline-block} | 12</b> <i>500
            i {vertical-align:bottom;font-size:smaller} | 12</b><i><sub>500
            p {white-space:pre-line;font-family:Jan} | <p style="white-space:pre-wrap">
            *, ::before {border:0 solid #e5e7eb}     | 12</b><i>500
            b {border:none red 1pt;vertical-align:top} | 12</b><i>500
            b {border-right:1px solid}               | 12</b> <i>500
            b {color:#222;background:#fff} p b {color:#fff;background:#036} | 12</b><i>500
            a.note:hover + comment {position:absolute} | 12</b><i>500
            * {margin:0} a:hover {color:red}         | 12</b><i>500</i></p><q>
            """)
    void whatOnlyAStyleSetApartStaysApart(String styles, String copy) {
        String page = "<html><style>" + styles + "</style><p><b>12</b><i>500</i></p><q>Paid</q>"
                + "<table><tr><td bgcolor=black><font color=white>Sum</table>";

        assertThat(CleanFiles.clean(page.getBytes(UTF_8)).copy())
                .asString(UTF_8)
                .contains(copy);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<style>i {vertical-align:super} p i {vertical-align:baseline}</style><p>10<i>5",
                "<style>i {vertical-align:sub}</style>10<i style='vertical-align:0'>5",
                "<style>sup {vertical-align:baseline}</style>10<sup>5",
                "<style>@media print { i {vertical-align:super} }</style>10<i>5",
                "<style media=print>i {vertical-align:super}</style>10<i>5",
                "<style>i:hover {vertical-align:super}</style>10<i>5"
            })
    void aPageWhoseDigitMayOrMayNotBeRaisedIsHeldBack(String page) {
        assertThat(CleanFiles.clean(("<html>" + page).getBytes(UTF_8)).verdict())
                .isEqualTo(Verdict.OTHER_DOCUMENT);
    }

    @Test
    void anEmailAddressThatOnlyAnAttributeHasIsAskedAbout() throws IOException {
        assertThat(CleanFiles.clean(odt("<anything owner='jnovak@acme.example'/>"))
                        .outcome())
                .contains("“jnovak@acme.example”");
    }

    @ParameterizedTest
    @CsvSource({
        "iso-8859-1, windows-1252, –€4200",
        "us-ascii, windows-1252, 1½",
        "iso-8859-9, windows-1254, –€5 ş",
        "gb2312, GBK, 朱镕基",
        "big5, x-windows-950, 報告 €5",
        "shift_jis, windows-31j, ①",
        "utf-16, UTF-8, £4",
        "utf-8, UTF-16, £4"
    })
    void aPageIsDecodedAsABrowserDoesIt(String label, Charset encoding, String words) {
        byte[] page = ("<html><meta charset=" + label + "><p>" + words).getBytes(encoding);

        assertThat(CleanFiles.clean(page).copy()).asString(UTF_8).contains("<p>" + words);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1½ tons", "5 <font face=Symbol>m</font>g", "<b style='font:9pt \"Wingdings 2\"'>P</b>"})
    void aPageWhoseSignsWouldChangeIsHeldBack(String page) {
        assertThat(CleanFiles.clean(("<html>" + page).getBytes(ISO_8859_1)).verdict())
                .isEqualTo(Verdict.OTHER_DOCUMENT);
    }

    private static String highlighted(String colour, String pen) {
        return "<w:p><w:r><w:rPr><w:color w:val='%s'/><w:highlight w:val='%s'/></w:rPr><w:t>Novak</w:t></w:r></w:p>"
                .formatted(colour, pen);
    }

    private static String format(String code) {
        return "<numFmts><numFmt numFmtId='164' formatCode='" + code
                + "'/></numFmts><cellXfs><xf numFmtId='164'/></cellXfs>";
    }

    private static byte[] sheet(String content, String styles) throws IOException {
        return xlsx(
                "<sheet r:id='worksheets/sheet1.xml'/>",
                "worksheets/sheet1.xml",
                xml("worksheet", content),
                "styles.xml",
                xml("styleSheet", styles));
    }

    private static byte[] lowRow(int spanned) throws IOException {
        return odt("<style name='ro1'><table-row-properties row-height='4.5mm' use-optimal-row-height='false'/></style>"
                + "<spreadsheet><table><table-row style-name='ro1'><table-cell number-rows-spanned='" + spanned
                + "'><p>Drums</p><p/><p>Quay</p></table-cell></table-row></table></spreadsheet>");
    }

    private static byte[] chart(String content) throws IOException {
        return odt(
                "<draw:object xlink:href='./Object 1'/>",
                "Object 1/content.xml",
                xml("office:document-content", content));
    }

    private static byte[] svg(String content) {
        return ("<svg xmlns='http://www.w3.org/2000/svg'>" + content + "</svg>").getBytes(UTF_8);
    }
}
