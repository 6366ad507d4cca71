package org.hollowmere.daemon;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.daemon.HugeCodePages.Range;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class HugeCodePagesTest {
    private static final int MADV_NORMAL = 0;
    private static final int UNKNOWN_ADVICE = 999;

    @Test
    void onlyCompiledCodeIsChosen() {
        List<String> maps = List.of(
                "740000000-740200000 rw-p 00000000 00:00 0",
                "7f0a54400000-7f0a54a70000 rwxp 00000000 00:00 0",
                "7f0a54a70000-7f0a57400000 ---p 00000000 00:00 0",
                "7f0a5c200000-7f0a5d000000 r-xp 00200000 fe:00 77  /home/a rwxp b/libjvm.so",
                "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0  [vsyscall]");

        assertThat(HugeCodePages.compiledCode(maps)).containsExactly(new Range(0x7f0a54400000L, 0x670000));
    }

    @Test
    void aSystemThatLacksOrForbidsHugePagesIsLeftAlone(@TempDir Path directory) throws IOException {
        Path policy = directory.resolve("enabled");

        assertThat(HugeCodePages.areAllowedBy(policy)).isFalse();
        assertThat(HugeCodePages.areAllowedBy(Files.writeString(policy, "always madvise [never]\n")))
                .isFalse();
        assertThat(HugeCodePages.areAllowedBy(Files.writeString(policy, "always [madvise] never\n")))
                .isTrue();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void thisJvmsCodeIsFoundAndAKernelMayRefuseTheAdvice() throws IOException {
        List<Range> code = HugeCodePages.compiledCode(Files.readAllLines(Path.of("/proc/self/maps"), ISO_8859_1));

        assertThat(HugeCodePages.madvise(code.getFirst(), MADV_NORMAL)).isTrue();
        assertThat(HugeCodePages.madvise(code.getFirst(), UNKNOWN_ADVICE)).isFalse();
    }
}
