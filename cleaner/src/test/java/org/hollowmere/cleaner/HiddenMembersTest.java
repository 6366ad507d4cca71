package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Packages.docx;
import static org.hollowmere.cleaner.Packages.run;
import static org.hollowmere.cleaner.Packages.writtenBy;
import static org.hollowmere.cleaner.Samples.bytesOf;
import static org.hollowmere.cleaner.Samples.screen;
import static org.hollowmere.cleaner.Samples.unzipped;
import static org.hollowmere.cleaner.Samples.zip;

import java.io.IOException;
import java.nio.charset.Charset;
import org.hollowmere.cleaner.formats.Verdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An archive does not name its maker, by a member that its maker cannot see or by one that goes as it is. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class HiddenMembersTest {
    private static final String LOCK = "Jorun Quillfeather,jquill,desk-17,09.01.2027 06:00,file:///opt/profile;";

    @Test
    void whatAFileManagerHidesIsLeftOutAndItsOwnerIsTold() throws IOException {
        byte[] archive = zip(
                "a/.~lock.minutes.odt#",
                LOCK,
                "a/~$nutes.docx",
                "\5Jorun",
                "a/.git/config",
                LOCK,
                "a/notes.txt~",
                LOCK,
                "a/Thumbs.db",
                "\u00d0\u00cf\21\u00e0",
                "a/desktop.ini",
                LOCK,
                "./a/notes.txt",
                "The drums were buried.");

        try (Screening screening = screen(archive)) {
            assertThat(screening.verdict()).isEqualTo(Verdict.CLEANED);
            assertThat(unzipped(bytesOf(screening))).isEqualTo("The drums were buried.");
            assertThat(screening.outcome())
                    .contains("left out: “a/.~lock.minutes.odt#”", "as they are: “./a/notes.txt”");
        }
    }

    @Test
    void soIsAllOfAFolderThatWindowsMarksAsHidden() throws IOException {
        byte[] archive = zip("old/", "", "old/draft.txt", LOCK, "older.txt", "Shown");
        archive[new String(archive, ISO_8859_1).indexOf("PK\1\2") + 38] = 0x12;

        try (Screening screening = screen(archive)) {
            assertThat(unzipped(bytesOf(screening))).isEqualTo("Shown");
        }
    }

    @Test
    void andWhatAFolderListsAsHidden() throws IOException {
        try (Screening screening = screen(zip("a/diary.txt", LOCK, "a/.hidden", "diary.txt\n", "diary.txt", "Shown"))) {
            assertThat(unzipped(bytesOf(screening))).isEqualTo("Shown");
        }
    }

    @Test
    void aFolderIsNoBackupAndMembersAreNumberedAsPeopleCount() throws IOException {
        try (Screening screening =
                screen(zip("2021~/page-10.txt", "c", "2021~/page-2.txt", "b", "2021~/Page-01.txt", "a"))) {
            assertThat(unzipped(bytesOf(screening))).isEqualTo("abc");
        }
    }

    @Test
    void anArchiveOfHiddenFilesIsNotSentEmpty() throws IOException {
        assertThat(screen(zip(".evidence/a.txt", "Text")).isHeldBack()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "Ask Zoë Novak., UTF-8, Zoë Novak",
        "'NOVAK, ZOË', UTF-16, Zoë Novak",
        "zoë.novak@corp, windows-1252, Zoë Novak",
        "file://srv/Jorun%20Quillfeather/a, UTF-8, Jorun Quillfeather",
        "file://srv/Users/jq417/a, UTF-8, jq417",
        "Run by jquill, UTF-8, jquill",
        "Saved in /home/other/a, UTF-8, /home/other"
    })
    void plainTextIsSearchedForWhatLaterMembersGaveAway(String text, String encoding, String name) throws IOException {
        byte[] archive = zip(
                "log.txt", new String(text.getBytes(Charset.forName(encoding)), ISO_8859_1),
                "minutes.odt", new String(writtenBy("Zo&#235; Novak"), ISO_8859_1),
                ".~lock.minutes.odt#", LOCK);

        try (Screening screening = screen(archive)) {
            assertThat(screening.verdict()).isEqualTo(Verdict.NAME_REMAINS);
            assertThat(screening.outcome()).contains("“log.txt”", name);
        }
    }

    @ParameterizedTest
    @CsvSource({"Jorun Quillfeather, Jorun Quill, feather, NAME_REMAINS", "User, 'The user ', paid, CLEANED"})
    void aNameIsFoundAcrossRunsUnlessItIsNobodys(String author, String one, String two, Verdict verdict)
            throws IOException {
        try (Screening screening =
                screen(docx("<w:p><w:ins w:author='" + author + "'>" + run(one) + "</w:ins>" + run(two) + "</w:p>"))) {
            assertThat(screening.verdict()).isEqualTo(verdict);
        }
    }
}
