package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Samples.bytesOf;
import static org.hollowmere.cleaner.Samples.screen;
import static org.hollowmere.cleaner.Samples.unzipped;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.cleaner.formats.Verdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows writes an archive's names in its own code page, and does not say which. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class ZipNamesTest {
    /** 表, 功 and 筡 end in the byte of a backslash. 小 is also valid UTF-8. */
    @ParameterizedTest
    @CsvSource({
        "windows-31j, 資料/予算表.csv",
        "windows-31j, 予算表.csv",
        "windows-31j, 予算表",
        "windows-31j, 表.2024/ソフト.txt",
        "Big5, 成功.txt",
        "GBK, 筡.txt",
        "GBK, 小.txt",
        "IBM866, Договоры/Счёт за март.txt",
        "IBM437, Übersicht.txt",
        "UTF-8, Übersicht/予算表.txt"
    })
    void aMemberArrivesAndItsNameReadsAsItDid(Charset codePage, String name) throws IOException {
        byte[] archive = zip(codePage, "a.txt", name);

        try (Screening screening = screen(archive)) {
            assertThat(screening.verdict()).isEqualTo(Verdict.CLEANED);
            assertThat(unzipped(bytesOf(screening))).isEqualTo("TextText");
            assertThat(keptNames(screening, archive, codePage)).containsExactly("a.txt", name);
        }
    }

    @Test
    void infoZipReadsANameInUtf8(@TempDir Path folder) throws IOException {
        byte[] archive = zip(UTF_8, "Größe.txt");
        try (Screening screening = screen(archive)) {
            Attachment named = screening.toSend(new Samples.InMemory("all.zip", archive), 1, false, true);
            Files.write(folder.resolve("copy.zip"), named.read(0, (int) named.length()));
        }

        assertThat(Samples.shell(folder, "LC_ALL=C.UTF-8 unzip -q copy.zip && cat Gr$'\\xc3\\xb6\\xc3\\x9f'e.txt"))
                .isEqualTo("Text");
    }

    @Test
    void oneThatIsMarkedAsUtf8StaysSoBesideOneThatIsNot() throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var zip = new ZipArchiveOutputStream(bytes)) {
            zip.setEncoding("IBM866");
            zip.setFallbackToUTF8(true);
            for (String name : List.of("café.txt", "Акт.txt")) {
                zip.putArchiveEntry(new ZipArchiveEntry(name));
                zip.closeArchiveEntry();
            }
        }

        try (Screening screening = screen(bytes.toByteArray())) {
            assertThat(keptNames(screening, bytes.toByteArray(), Charset.forName("IBM866")))
                    .containsExactlyInAnyOrder("café.txt", "Акт.txt");
        }
    }

    @Test
    void aProgramsFilesAreLeftOutWhereBackslashesPartFolders() throws IOException {
        byte[] archive = zip(
                Charset.forName("IBM866"),
                "Дело\\Акт.txt",
                "Дело\\.~lock.Акт.txt#",
                "Дело\\Thumbs.db",
                "Дело\\.git\\config");

        try (Screening screening = screen(archive)) {
            assertThat(unzipped(bytesOf(screening))).isEqualTo("Text");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Дело\\.notes.txt",
                "Иск\\.notes.txt",
                "Иск\\.log",
                "Иск\\#Акт.txt#",
                "Иск\\.vscode\\settings.json"
            })
    void anyOtherHiddenFileThereIsLeftOutOrAskedAbout(String name) throws IOException {
        try (Screening screening = screen(zip(Charset.forName("IBM866"), "a.txt", name))) {
            assertThat(unzipped(bytesOf(screening)).equals("Text") || screening.isHeldBack())
                    .isTrue();
        }
    }

    @Test
    void soIsAFolderThatIsMarkedAsHiddenAndTheOthersKeepTheirShape() throws IOException {
        Charset russian = Charset.forName("IBM866");
        byte[] archive = zip(russian, "Моё\\", "Моё\\me.txt", "Docs\\Иск\\a.txt", "Docs\\Счёт\\a.txt");
        archive[new String(archive, ISO_8859_1).indexOf("PK\1\2") + 38] = 0x12;

        try (Screening screening = screen(archive)) {
            assertThat(Samples.members(bytesOf(screening)).keySet())
                    .containsExactlyInAnyOrder("folder-1/folder-2/file-1.txt", "folder-1/folder-3/file-2.txt");
            assertThat(keptNames(screening, archive, russian))
                    .map(name -> name.contains("/") ? name : name.replace('\\', '/'))
                    .containsExactlyInAnyOrder("Docs/Иск/a.txt", "Docs/Счёт/a.txt");
        }
    }

    private static List<String> keptNames(Screening screening, byte[] archive, Charset codePage) throws IOException {
        Attachment named = screening.toSend(new Samples.InMemory("all.zip", archive), 1, false, true);
        var names = new ArrayList<String>();
        try (var zip = new ZipInputStream(new ByteArrayInputStream(named.read(0, (int) named.length())), codePage)) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry())
                names.add(entry.getName());
        }
        return names;
    }

    private static byte[] zip(Charset codePage, String... names) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var zip = new ZipOutputStream(bytes, codePage)) {
            for (String name : names) {
                zip.putNextEntry(new ZipEntry(name));
                if (!name.endsWith("\\")) zip.write("Text".getBytes(UTF_8));
            }
        }
        return bytes.toByteArray();
    }
}
