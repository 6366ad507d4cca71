package org.hollowmere.attachment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FileNamesTest {
    @Test
    void ordinaryNamesAreLeftAlone() {
        List<String> names = List.of("Board minutes 2026-03.pdf", "IMG_0042.JPG", "a.tar.gz");
        assertThat(FileNames.harmless(names)).isEqualTo(names);
    }

    @Test
    void soIsALongNameThatFitsADisk() {
        List<String> names =
                List.of("Minutes of the board ".repeat(10) + "2024-03-12 approved copy.txt", "議".repeat(78) + ".txt");
        assertThat(FileNames.harmless(names)).isEqualTo(names);
    }

    @Test
    void aNumberKeepsItsSign() {
        assertThat(FileNames.harmless(List.of("change -500.txt", "-5.txt", "\u22126.txt")))
                .containsExactly("change \u2212500.txt", "\u22125.txt", "\u22126.txt");
    }

    @Test
    void knownMaliciousNamesAreMadeHarmless() {
        assertThat(FileNames.harmless(List.of(
                        "../../.ssh/authorized_keys",
                        "C:\\Windows\\evil.dll",
                        "..\uff0f..\uff0fwide",
                        "..",
                        ".bashrc",
                        "-rf",
                        "a --force",
                        "$(reboot);`x`",
                        "clear\033[2J\n",
                        "photo\u202egpj.exe",
                        "memo.pdf" + " ".repeat(200) + ".exe",
                        "NUL.txt")))
                .containsExactly(
                        "authorized_keys",
                        "evil.dll",
                        "wide",
                        "file",
                        "bashrc",
                        "rf",
                        "a force",
                        "__reboot___x_",
                        "clear__2J_",
                        "photo_gpj.exe",
                        "memo.pdf .exe",
                        "_NUL.txt");
    }

    /** In the square of its length, either would take days. */
    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aNameOfAnyLengthIsDealtWith() {
        assertThat(FileNames.harmless(
                        List.of("a" + ".".repeat(10_000_000) + "pdf", "a" + "\u0301\u0316".repeat(5_000_000) + ".pdf")))
                .allMatch(name -> Math.abs(name.getBytes(UTF_8).length - 239) <= 1 && name.endsWith(".pdf"));
    }

    @Test
    void filesAreListedAsPeopleCount() {
        assertThat(Stream.of("file-10.a", "file-2.b", "file-1.c", "file-100.a", "a")
                        .sorted(FileNames::compare))
                .containsExactly("a", "file-1.c", "file-2.b", "file-10.a", "file-100.a");
    }

    @Test
    void noFileReplacesAnotherEvenWhereCaseIsIgnored() {
        assertThat(FileNames.harmless(List.of("a.txt", "x/A.txt", "2-a.txt", "a.txt")))
                .containsExactly("a.txt", "2-A.txt", "2-2-a.txt", "3-a.txt");
    }

    @Test
    void anyNameBecomesOneVisibleFileInItsFolder() {
        var random = new SplittableRandom(Seeds.of(1));
        int[] tricky =
                "./\\ -\0\n\u202e\u3164\u00e9\ud840\udc00\ufdfa".codePoints().toArray();
        for (int round = 0; round < 20_000; round++) {
            var name = new StringBuilder();
            for (int i = random.nextInt(round % 10 == 0 ? 300 : 6); i > 0; i--) {
                name.appendCodePoint(
                        random.nextBoolean() ? tricky[random.nextInt(tricky.length)] : random.nextInt(0x10000));
            }
            String harmless = FileNames.harmless(List.of(name.toString())).getFirst();
            assertThat(Path.of("inbox").resolve(harmless).normalize().getParent())
                    .isEqualTo(Path.of("inbox"));
            assertThat(harmless).doesNotContainPattern("^[ .-]|\\p{C}");
            assertThat(harmless.getBytes(UTF_8)).hasSizeBetween(1, 250);
        }
    }
}
