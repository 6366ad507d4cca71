package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Samples.bytesOf;
import static org.hollowmere.cleaner.Samples.colourAt;
import static org.hollowmere.cleaner.Samples.made;
import static org.hollowmere.cleaner.Samples.members;
import static org.hollowmere.cleaner.Samples.screen;
import static org.hollowmere.cleaner.Samples.unzipped;
import static org.hollowmere.cleaner.Samples.zip;

import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Map;
import javax.imageio.ImageIO;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.Treatment;
import org.hollowmere.cleaner.formats.Verdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class ArchivesTest {
    private static final String LEDGER = "payee,sum\nHarbour Ltd,100\n";

    @TempDir
    private Path folder;

    @Test
    void eachMemberIsCleanedAndRenamed() throws IOException {
        String photo = new String(
                made(
                        folder,
                        "convert-im6 -size 32x16 xc:red a.jpg; exiftool -q -n -Orientation=6 -Comment='Created with GIMP' -Artist=Novak a.jpg",
                        "a.jpg"),
                ISO_8859_1);
        byte[] archive = zip(
                "Novak/ledger.csv",
                LEDGER,
                "Novak/scans/by.novak",
                photo,
                "__MACOSX/._ledger.csv",
                "\0\5\26\7 https://corp/Novak");

        try (Screening screening = screen(archive)) {
            Map<String, byte[]> members = members(bytesOf(screening));
            assertThat(members.keySet()).containsExactly("folder-1/file-1.csv", "folder-1/folder-2/file-2.jpg");
            assertThat(members.get("folder-1/file-1.csv")).asString(UTF_8).isEqualTo(LEDGER);
            BufferedImage picture = ImageIO.read(new ByteArrayInputStream(members.get("folder-1/folder-2/file-2.jpg")));
            assertThat(picture.getHeight()).isEqualTo(32);
            assertThat(colourAt(picture, 0.5, 0.5)).isEqualTo("red");
            assertThat(new String(bytesOf(screening), ISO_8859_1) + unzipped(bytesOf(screening)))
                    .doesNotContainIgnoringCase("novak", "GIMP");

            Attachment named = screening.toSend(new Samples.InMemory("all.zip", archive), 1, false, true);
            assertThat(named.name()).isEqualTo("all.zip");
            assertThat(members(named.read(0, (int) named.length())).keySet())
                    .containsExactly("Novak/ledger.csv", "Novak/scans/by.novak");
            assertThat(unzipped(named.read(0, (int) named.length()))).isEqualTo(unzipped(bytesOf(screening)));
        }
    }

    @Test
    void theMemberThatHoldsItBackIsNamed() throws IOException {
        Screening screening = screen(zip("ledger.csv", LEDGER, "letter.rtf", "{\\rtf1 Text}"));

        assertThat(screening.verdict()).isEqualTo(Verdict.OTHER_DOCUMENT);
        assertThat(screening.outcome()).contains("“letter.rtf”").doesNotContain("ledger");
    }

    @Test
    void withAMemberOfAnUnknownKindItIsNotCalledCleaned() throws IOException {
        try (Screening screening = screen(zip("ledger.dat", "\1\2\3"))) {
            assertThat(members(bytesOf(screening)).get("file-1.bin")).containsExactly(1, 2, 3);
            assertThat(screening.cleaned().orElseThrow().treatment()).isEqualTo(Treatment.PARTLY_CLEANED);
            assertThat(screening.outcome()).contains("will be sent as it is");
        }
    }

    @Test
    void aPasswordIsNamedAsTheCause() throws IOException {
        assertThat(screen(made(folder, "echo text > a; zip -q -P secret a.zip a", "a.zip"))
                        .verdict())
                .isEqualTo(Verdict.LOCKED);
    }

    @Test
    void oneThatUnpacksToTooMuchOrLiesAboutItsSizeIsHeldBack() throws IOException {
        byte[] archive = zip("a", "text", "b", "text".repeat(100));
        int size = new String(archive, ISO_8859_1).lastIndexOf("PK\1\2") + 24;

        ByteBuffer.wrap(archive).order(ByteOrder.LITTLE_ENDIAN).putInt(size, Integer.MAX_VALUE);
        assertThat(screen(archive).verdict()).isEqualTo(Verdict.TOO_LARGE);
        ByteBuffer.wrap(archive).order(ByteOrder.LITTLE_ENDIAN).putInt(size, 10);
        assertThat(screen(archive).verdict()).isEqualTo(Verdict.NOT_CLEANED);
    }

    @Test
    void aDocumentKeepsThePicturesThatItShowsAndNoOthers() throws IOException {
        String photo = new String(
                made(folder, "convert-im6 -size 32x16 xc:red a.jpg; exiftool -q -Artist=Novak a.jpg", "a.jpg"),
                ISO_8859_1);
        byte[] memo = zip(
                "[Content_Types].xml", "<Types xmlns='urn:t'/>",
                "word/document.xml",
                        "<d xmlns:r='urn:x/relationships'><cNvPr name='Novak.jpg'/><blip r:embed='a'/><del><blip r:embed='b'/></del></d>",
                "word/_rels/document.xml.rels",
                        "<Relationships><Relationship Id='a' Target='media/1.jpg'/><Relationship Id='b' Target='media/2.jpg'/></Relationships>",
                "word/media/1.jpg", photo,
                "word/media/2.jpg", photo);

        try (Screening screening = screen(memo)) {
            Map<String, byte[]> parts = members(bytesOf(screening));
            assertThat(colourAt(ImageIO.read(new ByteArrayInputStream(parts.get("word/media/1.jpg"))), 0.5, 0.5))
                    .isEqualTo("red");
            assertThat(parts).doesNotContainKey("word/media/2.jpg");
            assertThat(unzipped(bytesOf(screening))).contains("media/1.jpg").doesNotContain("Novak", "2.jpg");
        }
    }

    @Test
    void aPartOfADocumentThatIsNotKnownHoldsItBack() throws IOException {
        Screening screening =
                screen(zip("[Content_Types].xml", "<Types/>", "xl/workbook.xml", "<w/>", "xl/connections.xml", "<c/>"));

        assertThat(screening.verdict()).isEqualTo(Verdict.UNKNOWN_PART);
        assertThat(screening.outcome()).contains("xl/connections.xml");
    }
}
