package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Samples.bytesOf;
import static org.hollowmere.cleaner.Samples.members;
import static org.hollowmere.cleaner.Samples.screen;
import static org.hollowmere.cleaner.Samples.zip;
import static org.hollowmere.cleaner.formats.Verdict.CLEANED;
import static org.hollowmere.cleaner.formats.Verdict.NOTHING_FOUND;
import static org.hollowmere.cleaner.formats.Verdict.NOT_CLEANED;
import static org.hollowmere.cleaner.formats.Verdict.TOO_LARGE;
import static org.hollowmere.cleaner.formats.Verdict.UNKNOWN_KIND;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.zip.ZipInputStream;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.cleaner.formats.Verdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Photographs and whole office files are in the test of the pages. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class MetadataCleanerTest {
    private static final byte[] JPEG_START = {-1, (byte) 0xd8, -1, (byte) 0xe1, 0, 0};

    @Test
    void aCommentInAnOpenDocumentHoldsItBack() throws IOException {
        byte[] minutes = zip(
                "mimetype", "application/vnd.oasis.opendocument.text",
                "content.xml",
                        "<d xmlns:o='urn:o' xmlns:dc='urn:dc'><o:annotation><dc:creator>Jo</dc:creator></o:annotation></d>");
        for (Screening screening :
                List.of(screen(minutes), screen(zip("minutes.odt", new String(minutes, ISO_8859_1))))) {
            assertThat(screening.verdict()).isEqualTo(Verdict.COMMENTS);
            assertThat(screening.summary()).contains("your name, and comments");
            assertThat(screening.examples()).containsExactly("Jo");
            assertThat(screening.outcome()).contains("Delete them in a copy");
        }
    }

    @Test
    void theFolderThatExcelRecordsIsFoundAndRemoved() throws IOException {
        byte[] workbook = zip(
                "[Content_Types].xml", "<Types xmlns='urn:t'/>",
                "xl/workbook.xml", "<workbook xmlns:x='urn:x'><x:absPath url=\"C:\\Users\\jbloggs\\\"/></workbook>");
        try (Screening screening = screen(workbook)) {
            assertThat(screening.verdict()).isEqualTo(CLEANED);
            assertThat(screening.examples()).containsExactly("C:\\Users\\jbloggs\\");
            Attachment copy = screening.cleaned().orElseThrow();
            try (var parts = new ZipInputStream(new ByteArrayInputStream(copy.read(0, (int) copy.length())))) {
                var all = new StringBuilder();
                while (parts.getNextEntry() != null) all.append(new String(parts.readAllBytes(), UTF_8));
                assertThat(all).contains("workbook").doesNotContain("jbloggs");
            }
        }
    }

    @Test
    void aWorkbookInsideAnArchiveKeepsItsListOfSheets() throws IOException {
        byte[] workbook = zip(
                "[Content_Types].xml",
                "<Types xmlns='urn:t'/>",
                "xl/workbook.xml",
                "<workbook/>",
                "xl/_rels/workbook.xml.rels",
                "<Relationships/>");
        try (Screening screening = screen(zip("a.xlsx", new String(workbook, ISO_8859_1)))) {
            assertThat(members(members(bytesOf(screening)).getOrDefault("file-1.xlsx", new byte[0])))
                    .containsKeys("xl/workbook.xml", "xl/_rels/workbook.xml.rels");
        }
    }

    @Test
    void aFileThatOnlyBeginsAsTextIsNotPassedAsText() throws IOException {
        String log = "A line of a log.\n".repeat(5_000);
        String withPicture = log + "\u00ff\u00d8\u00ff\u00e1\0\u0010Exif\0\0";

        assertThat(screen(log.getBytes(UTF_8)).verdict()).isEqualTo(NOTHING_FOUND);
        assertThat(screen(log.getBytes(UTF_16)).verdict()).isEqualTo(NOTHING_FOUND);
        assertThat(screen(("\ufeff" + log).getBytes(UTF_16LE)).verdict()).isEqualTo(NOTHING_FOUND);
        assertThat(screen(withPicture.getBytes(ISO_8859_1)).verdict()).isEqualTo(UNKNOWN_KIND);
        assertThat(screen(zip("log", withPicture)).verdict())
                .isEqualTo(screen(zip("log", "\0\0")).verdict())
                .isNotEqualTo(screen(zip("log", log)).verdict());
    }

    @Test
    void norIsTextThatHoldsAPictureInBase64() throws IOException {
        for (String text : List.of(
                "# Notes\n![](data:image/webp;base64,UklGRiQAAABXRUJQVlA4IBgA)",
                "{\"image/png\": \"iVBORw0KGgoAAAANSUhEUg\"}",
                "BEGIN:VCARD\nPHOTO;ENCODING=b:/9j/4AAQSkZJRgABAQAAAQ")) {
            assertThat(screen(text.getBytes(UTF_8)).verdict()).as(text).isEqualTo(UNKNOWN_KIND);
        }
    }

    @Test
    void aFileIsJudgedByItsContentAndNotItsName() throws IOException {
        assertThat(screen(JPEG_START).verdict()).isEqualTo(NOT_CLEANED);
        assertThat(screen("Notes".getBytes(UTF_8)).verdict()).isEqualTo(NOTHING_FOUND);
        assertThat(screen(new byte[100]).verdict()).isEqualTo(UNKNOWN_KIND);
    }

    @Test
    void whatIsTooLargeToCheckIsHeldBackOnlyIfItsKindCarriesMetadata() throws IOException {
        try (var cleaner = new MetadataCleaner()) {
            long length = 1L << 31;
            assertThat(cleaner.screen("", length, padded(JPEG_START, length)).verdict())
                    .isEqualTo(TOO_LARGE);
            assertThat(cleaner.screen("", length, padded(new byte[8], length)).verdict())
                    .isEqualTo(UNKNOWN_KIND);
        }
    }

    private static InputStream padded(byte[] start, long length) {
        byte[] zeros = new byte[1 << 20];
        var pieces = new ArrayList<InputStream>(List.of(new ByteArrayInputStream(Arrays.copyOf(start, zeros.length))));
        while (pieces.size() < length / zeros.length) pieces.add(new ByteArrayInputStream(zeros));
        return new SequenceInputStream(Collections.enumeration(pieces));
    }
}
