package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Samples.made;
import static org.hollowmere.cleaner.Samples.shell;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.cleaner.formats.CleanFiles;
import org.hollowmere.cleaner.formats.Verdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recording's copy plays as its original does, and has nothing more. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class PlaybackTest {
    private static final String FFMPEG = "ffmpeg -nostdin -v error ";
    private static final String PICTURE = FFMPEG + "-f lavfi -i testsrc2=d=4:s=176x144:r=25 ";
    private static final String OPEN_GROUPS =
            PICTURE + "-c:v libx264 -x264-params open-gop=1:keyint=25:min-keyint=25:scenecut=0 all.ts; ";

    @TempDir
    private Path folder;

    @Test
    void aRecordersSecondFileKeepsItsPictures() throws IOException {
        clean(made(folder, OPEN_GROUPS + FFMPEG + "-i all.ts -c copy -f segment -segment_time 2 %d.ts", "1.ts"));

        assertThat(pictures("-i copy")).isEqualTo(pictures("-i 1.ts")).isGreaterThan(20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.mp4", "a.mkv"})
    void aPlayerCanJumpIntoOpenGroupsOfPictures(String file) throws IOException {
        clean(made(folder, OPEN_GROUPS + FFMPEG + "-i all.ts -c copy " + file, file));

        assertThat(pictures("-ss 2.5 -i copy"))
                .isEqualTo(pictures("-ss 2.5 -i " + file))
                .isGreaterThan(30);
    }

    @Test
    void aVariableRateKeepsEachPictureOnce() throws IOException {
        clean(made(folder, PICTURE + "-vf 'select=lt(mod(n\\,10)\\,3)' -fps_mode vfr -c:v mpeg4 a.mp4", "a.mp4"));

        assertThat(pictures("-i copy")).isEqualTo(30);
    }

    @ParameterizedTest
    @CsvSource({"a.mp4, libx264, avc1", "a.mov, libx264, avc1", "a.mov, prores, apcn"})
    void aColourProfileIsLeftOut(String file, String codec, String entry) throws IOException {
        byte[] video = made(folder, PICTURE + "-t 1 -c:v " + codec + " " + file, file);

        clean(withBox(video, entry, "colrprof" + "The screen of Mira Quill".repeat(6)));

        assertThat(Files.readString(folder.resolve("copy"), ISO_8859_1)).doesNotContain("Mira Quill", "colrprof");
        assertThat(pictures("-i copy")).isEqualTo(25);
    }

    @Test
    void dolbyVisionThatCannotBeShownWithoutItsOwnDataIsHeldBack() throws IOException {
        byte[] video = made(folder, PICTURE + "-t 1 -c:v libx265 -x265-params log-level=0 -tag:v hvc1 a.mp4", "a.mp4");
        String profile5 = "dvcC\1\0\12\15\0" + "\0".repeat(19);
        String asAnIPhoneWrites = "dvvC\1\0\20\15\100" + "\0".repeat(19);

        assertThat(CleanFiles.clean(withBox(video, "hvc1", profile5)).outcome()).contains("colours were not the same");
        clean(withBox(video, "hvc1", asAnIPhoneWrites));
    }

    @Test
    void wordsAfterACodecsHeaderAreLeftOut() throws IOException {
        byte[] sound = made(folder, FFMPEG + "-f lavfi -i sine=d=1 -c:a alac a.m4a", "a.m4a");
        String text = new String(sound, ISO_8859_1);
        String words = "Mira Quill";
        int header = text.lastIndexOf("alac");
        var grown =
                ByteBuffer.allocate(sound.length + words.length()).put(sound).putInt(header - 4, 36 + words.length());
        for (String holder : List.of("moov", "trak", "mdia", "minf", "stbl", "stsd", "alac")) {
            int at = text.indexOf(holder, text.lastIndexOf("moov")) - 4;
            grown.putInt(at, grown.getInt(at) + words.length());
        }
        grown.position(header + 32).put(words.getBytes(ISO_8859_1)).put(sound, header + 32, sound.length - header - 32);

        clean(grown.array());

        assertThat(Files.readString(folder.resolve("copy"), ISO_8859_1)).doesNotContain(words);
    }

    /** Its samples go far past what the copy's can hold. */
    @Test
    void soundThatWouldBeClippedIsHeldBack() throws IOException {
        byte[] sound = made(folder, FFMPEG + "-f lavfi -i sine=d=1 -af volume=100 -c:a pcm_f32be a.caf", "a.caf");

        assertThat(CleanFiles.clean(sound).outcome()).contains("sound was not the same");
    }

    @Test
    void soundThatChangesItsFormatMidwayPasses() throws IOException {
        String piece = FFMPEG + "-f lavfi -i sine=d=1 -id3v2_version 0 -write_xing 0 -f mp3 ";

        clean(made(folder, piece + "- > a; " + piece + "-ac 2 -ar 22050 - >> a", "a"));
    }

    /** Both have the same serial number, as with a writer that does not draw one at random. */
    @Test
    void aChainOfOggStreamsLosesTheTagsOfEach() throws IOException {
        String piece = FFMPEG + "-f lavfi -i sine=d=1 -metadata artist='Mira Quill' -fflags +bitexact -f opus - >> a; ";

        clean(made(folder, piece + piece, "a"));

        assertThat(Files.readString(folder.resolve("copy"), ISO_8859_1)).doesNotContain("Mira Quill");
        assertThat(made(folder, FFMPEG + "-i copy -ar 1000 -f s8 samples", "samples"))
                .hasSizeGreaterThan(1950);
    }

    @Test
    void aChainOfWhichOnlyTheStartCanBeReadIsHeldBack() throws IOException {
        String piece = FFMPEG + "-f lavfi -i sine=d=1 -f ogg -c:a ";

        byte[] chain = made(folder, piece + "libvorbis - > a; " + piece + "libopus - >> a", "a");

        assertThat(CleanFiles.clean(chain).verdict()).isEqualTo(Verdict.NOT_CLEANED);
    }

    private void clean(byte[] original) throws IOException {
        CleanFiles.Result result = CleanFiles.clean(original);
        assertThat(result.verdict()).as(result.outcome()).isEqualTo(Verdict.CLEANED);
        Files.write(folder.resolve("copy"), result.copy());
    }

    private long pictures(String input) throws IOException {
        return shell(folder, "ffmpeg -nostdin -v quiet " + input + " -map 0:v -fps_mode passthrough -f framecrc -")
                .lines()
                .filter(line -> !line.startsWith("#"))
                .count();
    }

    /** It goes first among the boxes of the picture's sample entry. */
    private static byte[] withBox(byte[] video, String entry, String box) {
        String text = new String(video, ISO_8859_1);
        int length = 4 + box.length();
        var grown = ByteBuffer.allocate(video.length + length).put(video);
        int at = text.lastIndexOf("moov");
        for (String holder : List.of("moov", "trak", "mdia", "minf", "stbl", "stsd", entry)) {
            at = text.indexOf(holder, at);
            grown.putInt(at - 4, grown.getInt(at - 4) + length);
        }
        at += 4 + 78;
        return grown.position(at)
                .putInt(length)
                .put(box.getBytes(ISO_8859_1))
                .put(video, at, video.length - at)
                .array();
    }
}
