package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Samples.bytesOf;
import static org.hollowmere.cleaner.Samples.screen;
import static org.hollowmere.cleaner.Samples.zip;

import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import org.hollowmere.cleaner.formats.Verdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text passes unasked only if its owner sees all of it, and is rewritten only if it is certainly a web page. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class TextKindsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "<?xml version='1.0'?>\n<table><row account='NL-7731'><sum>4000</sum><tax>12</tax></row></table>",
                "<table><tr account='NL-7731'><td>4000</td></tr></table>",
                "<meta><sum>4000</sum><tax>12</tax></meta>",
                "<?xml version='1.0'?><meta name='fees'><d:sum>4000</d:sum><d:tax>12</d:tax></meta>",
                "<?php pay(4000); ?>\n<!DOCTYPE html><p>Paid",
                "<!DOCTYPE html><p>Paid <?php pay(4000); ?>",
                "<a> Pay them.\n<b> No.\n",
                "<h2>Memo</h2><p hidden>Novak</p>",
                "<!-- saved -->\n<Project><Author>Novak</Author></Project>",
                "\033%-12345X@PJL SET USERNAME=novak\r\n",
                "999\r\nA drawing\r\n  0\r\nSECTION\r\n  9\r\n$LASTSAVEDBY\r\n  1\r\nNovak\r\n",
                "BEGIN:VCALENDAR\r\nATTENDEE:mailto:novak@corp.example\r\n"
            })
    void textForAProgramKeepsItsBytesAndAwaitsConsent(String text) throws IOException {
        for (byte[] file : inEachEncoding(text)) {
            Screening screening = screen(file);

            assertThat(screening.verdict()).isEqualTo(Verdict.UNKNOWN_KIND);
            assertThat(screening
                            .toSend(new Samples.InMemory("a", file), 1, false, false)
                            .read(0, file.length))
                    .isEqualTo(file);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"plan.gcode", "notes.ipynb", "part.3mf", "memo.DOC", "a.txt.rdp", "gear.prt.3", "part.obj (1)"})
    void soDoesAnyTextThatIsOpenedByAProgram(String name) throws IOException {
        assertThat(screen(name, "saved by novak".getBytes(UTF_8)).verdict()).isEqualTo(Verdict.UNKNOWN_KIND);
        try (Screening archive = screen(zip("a.txt", "A note.", "inner/" + name, "saved by novak"))) {
            assertThat(archive.verdict()).isEqualTo(Verdict.PARTLY_CLEANED);
            assertThat(archive.outcome()).contains("cannot be checked (“inner/" + name + "”)");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"memo.TXT", "fees.csv", "README", "access.log.1", "notes 12.03.2024", "Dr. Novak", "a.md"})
    void textThatIsOpenedAsTextPasses(String name) throws IOException {
        assertThat(screen(name, "3 < 4, and <b> is a tag.".getBytes(UTF_8)).verdict())
                .isEqualTo(Verdict.NOTHING_FOUND);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MIME-Version: 1.0\r\nX-Document-Type: Workbook\r\nContent-Type: multipart/related;\r\n\tboundary=a\r\n",
                "\r\ncontent-type: multipart/mixed; boundary=a\r\n",
                "Content-Transfer-Encoding: base64\n"
            })
    void aDocumentThatIsWrappedAsMailIsHeldBack(String headers) throws IOException {
        for (byte[] file : inEachEncoding(headers + "\r\nPG86QXV0aG9yPk5vdmFr\r\n"))
            assertThat(screen("memo.txt", file).verdict()).isEqualTo(Verdict.OTHER_DOCUMENT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"pay.php", "server.log", "notes.md", "fees.XML"})
    void aPageWhoseOwnerSeesItsTagsKeepsThem(String name) throws IOException {
        String text = "<html><p>502</p></html>\n<a> Pay them.";

        assertThat(screen(name, text.getBytes(UTF_8)).verdict()).isEqualTo(Verdict.UNKNOWN_KIND);
        try (Screening archive = screen(zip(name, text))) {
            assertThat(archive.verdict()).isEqualTo(Verdict.PARTLY_CLEANED);
            assertThat(Samples.unzipped(bytesOf(archive))).isEqualTo(text);
        }
    }

    @Test
    void soIsAPageWithAnElementThatHtmlLacks() throws IOException {
        Screening screening = screen("<html><sum>4000</sum><tax>12</tax></html>".getBytes(UTF_8));

        assertThat(screening.verdict()).isEqualTo(Verdict.OTHER_DOCUMENT);
        assertThat(screening.outcome()).contains("“sum”");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<?xml version='1.0'?><!DOCTYPE html><html><meta name=author content=Novak><p>Memo",
                "<meta charset=utf-8><meta name=author content=Novak><p>Memo<o:p></o:p>",
                "<head><title>Novak</title><meta name=author content=Novak></head><center><font><nobr>Memo"
            })
    void aPageThatSaysSoIsCleaned(String page) throws IOException {
        try (Screening screening = screen(page.getBytes(UTF_8))) {
            assertThat(bytesOf(screening)).asString(UTF_8).contains("Memo").doesNotContain("Novak");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ясно, что плата отменена", "явка обязательна"})
    void twoLettersAreNoRecording(String text) throws IOException {
        assertThat(screen(text.getBytes(Charset.forName("windows-1251"))).verdict())
                .isEqualTo(Verdict.NOTHING_FOUND);
    }

    private static List<byte[]> inEachEncoding(String text) {
        return List.of(text.getBytes(UTF_8), ("\ufeff" + text).getBytes(UTF_8), ("\ufeff" + text).getBytes(UTF_16LE));
    }
}
