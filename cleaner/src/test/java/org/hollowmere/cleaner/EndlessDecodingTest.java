package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import org.hollowmere.cleaner.formats.Verdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cleaning process's time is counted in CPU, which a busy machine does not stretch as it does the clock's. */
@Tag("slow")
@Isolated("It counts the CPU of all child processes.")
class EndlessDecodingTest {
    private static final int MILLIS_A_TICK = 10;

    /** Eight by eight pixels, with ones where a packet's header should be. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aJpeg2000PictureWithADamagedPacketIsHeldBack(boolean inPdf) throws IOException {
        byte[] picture = Base64.getMimeDecoder().decode("""
                AAAADGpQICANCocKAAAAFGZ0eXBqcDIgAAAAAGpwMiAAAAAtanAyaAAAABZpaGRyAAAACAAAAAgAAwcHAAAAAAAPY29scgEA
                AAAAABAAAADIanAyY/9P/1EALwAAAAAACAAAAAgAAAAAAAAAAAAAAAgAAAAIAAAAAAAAAAAAAwcBAQcBAQcBAf9SAAwAAAAB
                AQMEBAAB/1wADUBASEhQSEhQSEhQ/2QAJQABQ3JlYXRlZCBieSBPcGVuSlBFRyB2ZXJzaW9uIDIuNS4w/5AACgAAAAAARwAB
                /5PPtAgHX8fUBACP34AYAf9/gK/MCASTr8wIBz+Ap+AKBpFYUIen4AgD4SwigKPt//8Md5Gn4AYPKF//2Q==""");

        byte[] file = inPdf
                ? DrawnPagesTest.withPicture("JPXDecode", new String(picture, ISO_8859_1))
                        .getBytes(ISO_8859_1)
                : picture;

        Duration before = cpuOfEndedChildren();
        assertThat(Samples.screen(file).verdict()).isIn(Verdict.NOT_CLEANED, Verdict.NOT_DRAWN);
        assertThat(cpuOfEndedChildren().minus(before)).isPositive().isLessThan(Duration.ofSeconds(10));
    }

    /** The fields cutime and cstime of proc(5). */
    private static Duration cpuOfEndedChildren() throws IOException {
        String stat = Files.readString(Path.of("/proc/self/stat"));
        String[] afterName = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        return Duration.ofMillis(MILLIS_A_TICK * (Long.parseLong(afterName[13]) + Long.parseLong(afterName[14])));
    }
}
