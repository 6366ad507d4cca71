package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Samples.bytesOf;
import static org.hollowmere.cleaner.Samples.screen;
import static org.hollowmere.cleaner.Samples.zip;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.cleaner.formats.Format;
import org.hollowmere.cleaner.formats.Verdict;
import org.hollowmere.text.Language;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a file is, and what it is called, come from its content alone. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class FormatsTest {
    private static final String MAIL =
            "Delivered-To: jo@corp.example\r\nReceived: from pc-17\r\n\tby mail\r\nFrom: boss@corp.example\r\n\r\nPay them.\r\n";

    @Test
    void theCleaningProcessSpeaksItsOwnersLanguage() throws IOException {
        Language.use(Language.ES);
        try (Screening screening = screen("<html><p>Memo<p style='display:none'>Novak".getBytes(UTF_8))) {
            assertThat(screening.outcome()).startsWith("Queda retenido porque este tipo de documento");
        } finally {
            Language.use(Language.EN);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            txt  | A note.
            txt  | Dear Ada, hello.\\nYes, he signed.\\n
            txt  | From: the board\\nTo: all staff\\nSubject: lunch\\n\\nIt is free.
            txt  | The free press\\nwrote of %PDF-1.4 files.
            txt  | \\tOne paragraph.\\n\\tAnother.\\n
            csv  | payee,sum\\nHarbour Ltd,100\\n
            csv  | payee,sum\\r\\n"Harbour, Ltd",100\\r\\n"Quay\\nInc",7
            csv  | Ledger for March\\n\\npayee;sum\\nHarbour Ltd;1,50\\nQuay;2\\n
            tsv  | payee\\tsum\\tday\\nHarbour Ltd\\t\\tMonday\\n
            json | [{"payee": "Harbour", "sum": 100}]
            xml  | <?xml version="1.0"?><ledger/>
            """)
    void textIsSentAsItIsWithTheEndingOfItsKind(String ending, String text) throws IOException {
        String plain = text.translateEscapes();
        for (byte[] file : List.of(
                plain.getBytes(UTF_8), ("\ufeff" + plain).getBytes(UTF_8), ("\ufeff" + plain).getBytes(UTF_16LE))) {
            Attachment sent = screen(file).toSend(new Samples.InMemory("Notes by A.Novak", file), 2, false, false);

            assertThat(sent.name()).isEqualTo("file-2." + ending);
            assertThat(sent.read(0, file.length)).isEqualTo(file);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "\ufeff",
                "From boss@corp.example Mon Jan  4 09:00:00 2027\n",
                "X-Mozilla-Status: 0001\r\n",
                "1234\n"
            })
    void anEmailIsHeldBackAndItsAddressesAreNamed(String before) throws IOException {
        Screening screening = screen((before + MAIL).getBytes(UTF_8));

        assertThat(screening.verdict()).isEqualTo(Verdict.MAIL);
        assertThat(screening.summary()).contains("addresses", "computers");
        assertThat(screening.examples()).containsExactly("jo@corp.example; boss@corp.example");
    }

    @Test
    void soIsOneInAnArchive() throws IOException {
        assertThat(screen(zip("a.txt", MAIL)).verdict()).isEqualTo(Verdict.MAIL);
    }

    @Test
    void anOriginalThatIsInsistedOnIsNamedByItsContentToo() throws IOException {
        byte[] memo = zip("[Content_Types].xml", "<Types/>", "word/document.xml", "<d/>");
        try (var cleaner = new MetadataCleaner()) {
            Screening screening = cleaner.identify(memo.length, new ByteArrayInputStream(memo));
            Attachment sent = screening.toSend(new Samples.InMemory("by.novak", memo), 1, true, false);

            assertThat(sent.name()).isEqualTo("file-1.docx");
            assertThat(sent.read(0, memo.length)).isEqualTo(memo);
        }
    }

    @Test
    void aDrawingKeepsOnlyWhatIsDrawn() throws IOException {
        String svg =
                "<?xml version='1.0'?><!-- Novak --><svg xmlns='http://www.w3.org/2000/svg' xmlns:s='urn:s' s:docname='Novak.svg'>"
                        + "<metadata>Novak</metadata><s:view>Novak</s:view><text x='1'>Paid &amp; signed</text></svg>";
        try (Screening screening = screen(svg.getBytes(UTF_8))) {
            assertThat(bytesOf(screening))
                    .asString(UTF_8)
                    .contains("<text x=\"1\">Paid &amp; signed</text>")
                    .doesNotContain("Novak");
        }
    }

    @Test
    void aWebPageKeepsOnlyItsTextAndTables() throws IOException {
        String page = "<html><meta name=author content=Novak><!-- Novak --><table class=Novak><tr><td>Łódź</table>";
        try (Screening screening = screen(page.getBytes(UTF_8))) {
            assertThat(bytesOf(screening))
                    .asString(UTF_8)
                    .contains("<td>Łódź</td>")
                    .doesNotContain("Novak");
        }
    }

    /** A saved page has the name of whoever was signed in, in a menu that is closed. The copy used to show it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "<html><p>Memo<div hidden>Novak</div>",
                "<html><p>Memo<template>Novak</template>",
                "<html><p>Memo<p style='DISPLAY: none'>Novak",
                "<html><style>.menu { visibility:hidden }</style><p>Memo<p class=menu>Novak",
                "<svg xmlns='http://www.w3.org/2000/svg'><text display='none'>Novak</text></svg>",
                "<svg xmlns='http://www.w3.org/2000/svg'><g style='display:none'><text>Novak</text></g></svg>"
            })
    void aPageOrADrawingWithAPartThatIsSwitchedOffIsHeldBack(String file) throws IOException {
        try (Screening screening = screen(file.getBytes(UTF_8))) {
            assertThat(screening.verdict())
                    .isEqualTo(file.startsWith("<svg") ? Verdict.OTHER_PICTURE : Verdict.OTHER_DOCUMENT);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "opacity:0",
                "font-size:0",
                "position:absolute",
                "text-decoration:line-through",
                "color:#fff",
                "background:black"
            })
    void soIsAPageWhoseStyleChangesWhatItSays(String style) throws IOException {
        try (Screening screening = screen(("<html><style>b {" + style + "}</style><p>Memo <b>Novak").getBytes(UTF_8))) {
            assertThat(screening.verdict()).isEqualTo(Verdict.OTHER_DOCUMENT);
            assertThat(screening.outcome()).contains(style);
        }
    }

    @Test
    void aPageWithOrdinaryStylesKeepsItsNumbersAndItsBlocks() throws IOException {
        String page =
                "<html><style>p { margin: 0 auto; font: 12px/1.5 serif; color: #333 } th { color: white; background: navy }</style>"
                        + "<section>100</section><section>200</section><ol type=a><li value=4>Pay</ol><title>Novak</title>";
        try (Screening screening = screen(page.getBytes(UTF_8))) {
            assertThat(bytesOf(screening))
                    .asString(UTF_8)
                    .contains("<div>100</div><div>200</div><ol type=\"a\"><li value=\"4\">")
                    .doesNotContain("Novak");
        }
    }

    @Test
    void theOwnerOfADrawingIsAskedAboutWordsThatAreNotDrawn() throws IOException {
        String svg = "<svg xmlns='http://www.w3.org/2000/svg'><g opacity='0'><text>Novak</text></g></svg>";
        try (Screening screening = screen(svg.getBytes(UTF_8))) {
            assertThat(screening.isHeldBack()).isTrue();
            assertThat(screening.outcome()).contains("Novak");
        }
    }

    /** Each fills the prefix with what makes a pattern try again. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "<",
                "<?",
                "<!--",
                "<!-- -->",
                "<!DOCTYPE svg [",
                "[",
                "\"",
                " ",
                "\t",
                "a:\n",
                "\n ",
                "%PDF-1.4 ",
                "G"
            })
    void noTextUpsetsTheSearchForItsKind(String piece) {
        byte[] file = ("x".repeat(piece.startsWith("%") ? 1 : 0) + piece.repeat(Format.PREFIX_LENGTH)).getBytes(UTF_8);

        assertThat(Format.of(file).family()).isEqualTo(Format.Family.TEXT);
    }
}
