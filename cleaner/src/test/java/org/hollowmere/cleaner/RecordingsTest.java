package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Samples.bytesOf;
import static org.hollowmere.cleaner.Samples.made;
import static org.hollowmere.cleaner.Samples.screen;
import static org.hollowmere.cleaner.Samples.shell;

import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import javax.imageio.ImageIO;
import org.hollowmere.attachment.LocalFile;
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

@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class RecordingsTest {
    private static final String NAME = "MiraQuill";
    private static final String FFMPEG = "ffmpeg -nostdin -v error ";
    private static final String PICTURE = "-f lavfi -i testsrc=d=1:s=176x144:r=25 ";
    private static final String SOUND = "-f lavfi -i sine=d=1:r=48000 ";
    private static final String TAGS =
            "-metadata location=+48.1000+011.5000/ -metadata artist=%1$s -metadata:s title=%1$s -metadata:s handler_name=%1$s "
                    .formatted(NAME);
    private static final String CLIP = FFMPEG + PICTURE + SOUND + TAGS + "-pix_fmt yuv420p clip.mp4; ";

    @TempDir
    private Path folder;

    @ParameterizedTest
    @CsvSource({
        "a.mp4, '', mp4, true",
        "a.mov, -c:v libx265 -x265-params log-level=0, mov, true",
        "a.m4v, '', mp4, true",
        "a.webm, '', webm, true",
        "a.mkv, '', mkv, true",
        "a.3gp, -c:a aac, mp4, false",
        "a.avi, -c:v mjpeg, mp4, false",
        "a.wmv, '', mp4, false",
        "a.mpg, '', mp4, false"
    })
    void aVideoKeepsItsPictureAndSound(String file, String options, String ending, boolean copied) throws IOException {
        clean(
                FFMPEG + PICTURE + SOUND + TAGS + (copied ? "-pix_fmt yuv420p " : "") + options + " " + file,
                file,
                ending);

        assertThat(tracks()).containsExactlyInAnyOrder("video", "audio");
        assertThat(frames("copy")).hasSizeBetween(25, 26);
        if (copied) assertThat(frames("copy")).isEqualTo(frames(file));
    }

    @ParameterizedTest
    @CsvSource({
        "m4a, m4a",
        "mp3, mp3",
        "ogg, ogg",
        "opus, ogg",
        "flac, flac",
        "wav, wav",
        "aiff, wav",
        "wma, m4a",
        "aac, m4a",
        "webm, webm"
    })
    void aRecordingKeepsItsSound(String made, String ending) throws IOException {
        clean(FFMPEG + SOUND + TAGS + "a." + made, "a." + made, ending);

        assertThat(tracks()).containsExactly("audio");
        // A tone of 440 Hz crosses zero 880 times in its second.
        String crossings = shell(
                folder,
                "ffmpeg -nostdin -i copy -af silenceremove=1:0:0.01:detection=peak,astats -f null - 2>&1 | sed -n 's/.*Zero crossings: //p'");
        assertThat(Integer.parseInt(crossings.strip())).isBetween(830, 1000);
    }

    @ParameterizedTest
    @CsvSource({
        "a.mp4, -i flight.srt -map 0 -map 1 -c copy -c:s mov_text",
        "a.mkv, -i flight.srt -map 0 -map 1 -c copy",
        "a.mp4, -i cover.jpg -map 0 -map 1 -c copy -disposition:v:1 attached_pic",
        "a.mp4, -i cover.jpg -map 0 -map 1 -c copy",
        "a.mkv, -c copy -attach cover.jpg -metadata:s:t mimetype=image/jpeg",
        "a.mov, -c copy -timecode 01:02:03:04",
        "a.mp4, -i chapters -map_chapters 1 -c copy",
        "a.mp4, -c copy -bsf:v h264_metadata=sei_user_data=086f3693-b7b3-4f2c-9653-21492feee5b8+MiraQuill"
    })
    void noOtherTrackStays(String file, String options) throws IOException {
        Files.writeString(folder.resolve("flight.srt"), "1\n00:00:00,000 --> 00:00:01,000\nGPS (11.5000, 48.1000)\n");
        Files.writeString(
                folder.resolve("chapters"), ";FFMETADATA1\n[CHAPTER]\nTIMEBASE=1/10\nSTART=0\nEND=9\ntitle=" + NAME);
        String cover = FFMPEG + PICTURE + "-frames:v 1 cover.jpg; exiftool -q -Artist=" + NAME + " cover.jpg; ";

        clean(CLIP + cover + FFMPEG + "-i clip.mp4 " + options + " " + file, file, file.substring(2));

        assertThat(tracks()).containsExactly("video", "audio");
        assertThat(frames("copy")).isEqualTo(frames("clip.mp4"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"-c copy", "-c:v mpeg4"})
    void aVideoThatWasFilmedUprightStaysSo(String codec) throws IOException {
        clean(
                CLIP + FFMPEG + "-i clip.mp4 " + codec + " b.mov; exiftool -q -Rotation=90 -o a.mov b.mov",
                "a.mov",
                "mov");

        BufferedImage original = firstFrame("a.mov");
        assertThat(original.getWidth()).isEqualTo(144);
        assertThat(Samples.difference(firstFrame("copy"), original)).isLessThan(5);
    }

    /** x265 writes its version and its system into the track's header, and ffmpeg its own into the first frame of AAC. */
    @ParameterizedTest
    @ValueSource(strings = {"mp4", "mkv"})
    void noEncoderSignsTheCopy(String ending) throws IOException {
        String file = "a." + ending;
        clean(
                FFMPEG + PICTURE + SOUND + "-c:a aac -pix_fmt yuv420p -c:v libx265 -x265-params log-level=0 " + file,
                file,
                ending);

        assertThat(Files.readString(folder.resolve(file), ISO_8859_1))
                .contains("x265 (build")
                .containsPattern("Lavc\\d");
        assertThat(Files.readString(folder.resolve("copy"), ISO_8859_1))
                .doesNotContain("x265")
                .doesNotContainPattern("Lavc\\d");
        assertThat(frames("copy")).isEqualTo(frames(file));
    }

    @Test
    void aVideoThatWasTrimmedWithoutEncodingLosesWhatWasCut() throws IOException {
        clean(CLIP + FFMPEG + "-ss 0.6 -i clip.mp4 -c copy a.mp4", "a.mp4", "mp4");

        String stored =
                "ffprobe -v error -ignore_editlist 1 -select_streams v -count_packets -show_entries stream=nb_read_packets -of csv=p=0 ";
        assertThat(shell(folder, stored + "a.mp4").strip()).isEqualTo("25");
        assertThat(shell(folder, stored + "copy").strip()).isEqualTo("10");
        assertThat(Samples.difference(firstFrame("copy"), firstFrame("a.mp4"))).isLessThan(5);
    }

    @Test
    void andOneThatWasCroppedByItsHeader() throws IOException {
        clean(
                FFMPEG + "-f lavfi -i testsrc=s=320x240:d=1 -pix_fmt yuv420p -bsf:v h264_metadata=crop_right=160 a.mp4",
                "a.mp4",
                "mp4");

        String stored = "ffprobe -v error -apply_cropping 0 -read_intervals %+#1 -show_entries frame=width ";
        assertThat(shell(folder, stored + "a.mp4")).contains("width=320");
        assertThat(shell(folder, stored + "copy")).contains("width=160");
    }

    @Test
    void evenByAFewRowsAtTheTop() throws IOException {
        clean(
                FFMPEG + "-f lavfi -i testsrc=s=320x240:d=1 -pix_fmt yuv420p -bsf:v h264_metadata=crop_top=14 a.mp4",
                "a.mp4",
                "mp4");

        String crop = " -c copy -bsf:v trace_headers -f null - 2>&1 | grep frame_crop_top";
        assertThat(shell(folder, "ffmpeg -nostdin -i a.mp4" + crop)).contains("= 7");
        assertThat(shell(folder, "ffmpeg -nostdin -i copy" + crop)).doesNotContain("= 7");
    }

    @Test
    void aVideoWithAMaskIsAskedAbout() throws IOException {
        byte[] video = made(folder, FFMPEG + "-f lavfi -i testsrc=s=64x64:d=1 -pix_fmt argb -c:v qtrle a.mov", "a.mov");

        assertThat(screen(video).verdict()).isEqualTo(Verdict.HIDDEN_CONTENT);
    }

    @Test
    void andSoIsOneThatItsContainerCrops() throws IOException {
        byte[] video = made(folder, CLIP + "true", "clip.mp4");
        var cropped = ByteBuffer.allocate(video.length + 40).put(video).putInt(40);
        cropped.put("clap".getBytes(StandardCharsets.ISO_8859_1))
                .putInt(8)
                .putInt(1)
                .putInt(8)
                .putInt(1);
        cropped.putInt(0).putInt(1).putInt(0).putInt(1);

        assertThat(screen(cropped.array()).verdict()).isEqualTo(Verdict.HIDDEN_CONTENT);
    }

    @Test
    void aSecondSoundTrackIsAskedAbout() throws IOException {
        byte[] video = made(folder, CLIP + FFMPEG + "-i clip.mp4 -map 0:v -map 0:a -map 0:a -c copy a.mkv", "a.mkv");

        assertThat(screen(video).verdict()).isEqualTo(Verdict.HIDDEN_CONTENT);
    }

    @Test
    void andSoIsTheOnlyOneIfItIsSwitchedOff() throws IOException {
        byte[] video = made(folder, CLIP + "true", "clip.mp4");
        video[new String(video, StandardCharsets.ISO_8859_1).lastIndexOf("tkhd") + 7] = 0;

        assertThat(screen(video).verdict()).isEqualTo(Verdict.HIDDEN_CONTENT);
    }

    @Test
    void aMatroskaFileThatIsCutShortIsHeldBack() throws IOException {
        byte[] whole = made(folder, CLIP + FFMPEG + "-i clip.mp4 -c copy a.mkv", "a.mkv");

        assertThat(screen(Arrays.copyOf(whole, whole.length * 2 / 3)).verdict()).isEqualTo(Verdict.NOT_CLEANED);
    }

    @Test
    void aVideoThatIsCutShortIsHeldBack() throws IOException {
        byte[] whole = made(folder, CLIP + FFMPEG + "-i clip.mp4 -c copy -movflags faststart a.mp4", "a.mp4");

        assertThat(screen(Arrays.copyOf(whole, whole.length * 2 / 3)).verdict()).isEqualTo(Verdict.NOT_CLEANED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "wav",
                "wav -rf64 always",
                "aiff",
                "caf",
                "flac",
                "mp3",
                "ogg",
                "avi",
                "asf",
                "flv -ar 44100",
                "mxf"
            })
    void andSoIsHalfOfAnyRecordingThatStatesItsLength(String format) throws IOException {
        String tracks =
                (format.matches("(avi|flv|mxf).*") ? PICTURE : "") + "-f lavfi -i anoisesrc=d=1:r=48000:seed=1 ";
        byte[] whole = made(folder, FFMPEG + tracks.replace("=d=1", "=d=3") + "-f " + format + " a", "a");

        assertThat(CleanFiles.clean(whole).verdict()).isEqualTo(Verdict.CLEANED);
        assertThat(CleanFiles.clean(Arrays.copyOf(whole, whole.length / 2)).verdict())
                .isEqualTo(Verdict.NOT_CLEANED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"wav", "caf", "flac", "mp3 -q:a 2", "ogg", "avi", "asf", "flv -ar 44100"})
    void butNotOneThatWasWrittenToAPipe(String format) throws IOException {
        String silenceFirst = "-f lavfi -i anoisesrc=d=3:r=48000:seed=1,adelay=3000 ";
        byte[] whole = made(folder, FFMPEG + silenceFirst + "-f " + format + " - | cat > a", "a");

        assertThat(CleanFiles.clean(whole).verdict()).isEqualTo(Verdict.CLEANED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cat first", "printf 'RIFF....WAVEbext'", "printf TAGMira; head -c 121 /dev/zero"})
    void tagsThatWouldBeCopiedAsSoundHoldItBack(String tail) throws IOException {
        byte[] joined = made(folder, FFMPEG + SOUND + TAGS + "-f wav - | tee first > a; (" + tail + ") >> a", "a");

        assertThat(CleanFiles.clean(joined).verdict()).isEqualTo(Verdict.NOT_CLEANED);
    }

    @Test
    void aVideoWhosePictureGrowsIsNotShrunk() throws IOException {
        String piece = FFMPEG + PICTURE + "-f mpegts - >> a; ";
        byte[] joined = made(folder, piece + piece.replace("176x144", "704x576"), "a");

        assertThat(CleanFiles.clean(joined).verdict()).isEqualTo(Verdict.DIFFERS);
    }

    @Test
    void aVideoOfThreeHundredMegabytesIsCleaned() throws Exception {
        var _ = shell(
                folder,
                FFMPEG
                        + "-f lavfi -i nullsrc=s=1280x720:d=0.4,noise=alls=100:allf=t -c:v libx264 -preset ultrafast -qp 1 -pix_fmt yuv420p a.mp4; "
                        + FFMPEG + "-stream_loop -1 -i a.mp4 -c copy -fs 302000000 " + TAGS + "long.mp4");
        LocalFile video = LocalFile.of(folder.resolve("long.mp4"));
        try (var cleaner = new MetadataCleaner();
                InputStream content = video.open();
                Screening screening = cleaner.screen("", video.length(), content)) {
            assertThat(screening.cleaned().orElseThrow().length()).isBetween(301_000_000L, video.length());
        }
    }

    private void clean(String script, String file, String ending) throws IOException {
        byte[] original = made(folder, script, file);
        try (Screening screening = screen(original);
                Screening again = screen(original)) {
            assertThat(screening.neutralName(1, false)).isEqualTo("file-1." + ending);
            assertThat(bytesOf(again)).as("an upload can resume").isEqualTo(bytesOf(screening));
            Files.write(folder.resolve("copy"), bytesOf(screening));
            assertThat(new String(bytesOf(screening), ISO_8859_1) + shell(folder, "exiftool -ee copy; ffprobe copy"))
                    .doesNotContain(NAME, "48.1000", "GPS ");
        }
    }

    private List<String> tracks() throws IOException {
        return shell(folder, "ffprobe -v error -show_entries stream=codec_type -of default=nw=1:nk=1 copy")
                .lines()
                .toList();
    }

    /** The checksum of each picture. */
    private List<String> frames(String file) throws IOException {
        return shell(
                        folder,
                        FFMPEG + "-i " + file + " -map 0:v -fps_mode passthrough -f framecrc - | sed -n 's/.*0x//p'")
                .lines()
                .toList();
    }

    private BufferedImage firstFrame(String file) throws IOException {
        return ImageIO.read(new ByteArrayInputStream(
                made(folder, FFMPEG + "-y -i " + file + " -frames:v 1 frame.png", "frame.png")));
    }
}
