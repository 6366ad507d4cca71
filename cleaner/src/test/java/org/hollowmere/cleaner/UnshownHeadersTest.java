package org.hollowmere.cleaner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Packages.docx;
import static org.hollowmere.cleaner.Packages.odt;
import static org.hollowmere.cleaner.Packages.run;
import static org.hollowmere.cleaner.Packages.xml;
import static org.junit.jupiter.api.Named.named;

import java.io.IOException;
import java.util.List;
import org.hollowmere.cleaner.formats.CleanFiles;
import org.hollowmere.cleaner.formats.Verdict;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A header is asked about unless the document says that one of its pages shows it. */
class UnshownHeadersTest {
    private static final String WORDS = "<w:p>" + run("Minutes") + "</w:p>";
    private static final String TURN = "<w:p><w:r><w:lastRenderedPageBreak/></w:r>" + run("More") + "</w:p>";
    private static final String NAMED = "<w:headerReference w:type='default' r:id='header1.xml'/>";
    private static final String LATER = NAMED + "<w:titlePg/>";
    private static final String PLAIN_SECTION = "<w:p><w:pPr><w:sectPr/></w:pPr>" + run("A long cover page") + "</w:p>";
    private static final String EVEN = "<w:evenAndOddHeaders/>";

    private static final String HEADER = "<header><p>Novak 1</p></header>";
    private static final String LETTERHEAD = "<master-page name='First' next-style-name='Standard'/>"
            + "<master-page name='Standard'>" + HEADER + "</master-page>";
    private static final String BOOK =
            "<master-page name='First'>" + HEADER + "<header-left/><header-first/></master-page>";

    static List<Named<byte[]>> askedAbout() throws IOException {
        return List.of(
                named("no count of pages", word(WORDS, LATER, "")),
                named("the odd pages of two", word(WORDS + TURN, LATER, EVEN)),
                named("a section of one page", word(PLAIN_SECTION + TURN, LATER, "")),
                named(
                        "a section within a page",
                        word(PLAIN_SECTION + WORDS, NAMED + "<w:type w:val='continuous'/>", "")),
                named("the style of a second page", writer(LETTERHEAD, 1)),
                named(
                        "behind a frame on the page",
                        writer(LETTERHEAD, 1, "<frame anchor-type='page'><p>To</p></frame>")),
                named("the right pages of two", writer(BOOK, 2)));
    }

    @ParameterizedTest
    @MethodSource
    void askedAbout(byte[] file) {
        assertThat(CleanFiles.clean(file).outcome()).contains("pages that it does not have (“Novak 1”)");
    }

    @Test
    void soIsOneThatHasOnlyAPicture() throws IOException {
        byte[] inWriter = writer(LETTERHEAD.replace("Novak 1", "<image href='Pictures/a.png'/>"), 1);
        byte[] inWord = docx(
                WORDS + "<w:sectPr>" + LATER + "</w:sectPr>",
                "header1.xml",
                xml("w:hdr", "<a:blip r:embed='a'/>"),
                "_rels/header1.xml.rels",
                "<Relationships><Relationship Id='a' Target='media/a.svg'/></Relationships>",
                "media/a.svg",
                "<svg xmlns='http://www.w3.org/2000/svg'/>");

        for (byte[] file : List.of(inWriter, inWord))
            assertThat(CleanFiles.clean(file).outcome()).contains("pages that it does not have");
    }

    static List<Named<byte[]>> shown() throws IOException {
        return List.of(
                named("the only page", word(WORDS, NAMED, "")),
                named("a second page", word(WORDS + TURN, LATER, "")),
                named("a third page", word(WORDS + TURN + TURN, LATER, EVEN)),
                named("a second section", word(PLAIN_SECTION + WORDS, NAMED, "")),
                named("the style of a second page", writer(LETTERHEAD, 2)),
                named("the right pages of three", writer(BOOK, 3)));
    }

    @ParameterizedTest
    @MethodSource
    void shown(byte[] file) {
        assertThat(CleanFiles.clean(file).verdict()).isEqualTo(Verdict.CLEANED);
    }

    private static byte[] word(String body, String lastSection, String settings) throws IOException {
        return docx(
                body + "<w:sectPr>" + lastSection + "</w:sectPr>",
                "header1.xml",
                xml("w:hdr", run("Novak 1")),
                "settings.xml",
                xml("w:settings", settings));
    }

    private static byte[] writer(String masters, int pages) throws IOException {
        return writer(masters, pages, "");
    }

    private static byte[] writer(String masters, int pages, String frames) throws IOException {
        return odt(
                "<style name='P1' master-page-name='First'/><body><text>" + frames
                        + "<p style-name='P1'>Minutes</p></text></body>",
                "styles.xml",
                "<styles>" + masters + "</styles>",
                "meta.xml",
                "<meta><document-statistic page-count='" + pages + "'/></meta>");
    }
}
