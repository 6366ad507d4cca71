package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another version of ffmpeg may carry over parts that this one leaves out. */
class RecordingStructureTest {
    private final Path copy;

    RecordingStructureTest(@TempDir Path folder) {
        copy = folder.resolve("copy");
    }

    @Test
    void aBoxThatIsNotKnownHoldsTheCopyBack() throws IOException {
        Files.writeString(copy, box("mdat", "") + box("moov", box("trak", box("uuid", "Mira Quill"))), ISO_8859_1);

        assertThatThrownBy(() -> Mp4Boxes.keepKnown(copy)).hasMessageContaining("“uuid”");
    }

    @Test
    void usersDataIsCutOut() throws IOException {
        Files.writeString(copy, box("moov", box("trak", box("udta", "Mira Quill") + box("tkhd", "1"))), ISO_8859_1);

        Mp4Boxes.keepKnown(copy);

        assertThat(Files.readString(copy, ISO_8859_1)).isEqualTo(box("moov", box("trak", box("tkhd", "1"))));
    }

    @Test
    void bytesBesideAMatroskaFrameHoldItBackUnlessTheyAreAMask() throws IOException {
        Files.write(copy, HexFormat.of().parseHex("1f43b6758f" + "a08d" + "75a18a" + "41".repeat(10)));

        MatroskaElements.check(copy, true);
        assertThatThrownBy(() -> MatroskaElements.check(copy, false)).hasMessageContaining("0x75a1");
    }

    private static String box(String type, String content) {
        return new String(ByteBuffer.allocate(4).putInt(8 + content.length()).array(), ISO_8859_1) + type + content;
    }
}
