package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Samples.bytesOf;
import static org.hollowmere.cleaner.Samples.colourAt;
import static org.hollowmere.cleaner.Samples.made;
import static org.hollowmere.cleaner.Samples.screen;
import static org.hollowmere.cleaner.Samples.shell;

import java.awt.color.ColorSpace;
import java.awt.color.ICC_Profile;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import javax.imageio.ImageIO;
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

/** ImageMagick makes each picture, and reads its copy. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class PicturesTest {
    private static final String NAME = "Mira Quill";
    private static final String CORNERS =
            "convert-im6 -size 64x32 \\( xc:red xc:lime +append \\) \\( xc:blue xc:white +append \\) -append +repage ";
    private static final String TAG =
            "; exiftool -q -overwrite_original -Artist='%1$s' -XMP:Creator='%1$s' -GPSLatitude=48.1 -GPSLongitude=11.5 -GPSLatitudeRef=N -GPSLongitudeRef=E "
                    .formatted(NAME);

    @TempDir
    private Path folder;

    @ParameterizedTest
    @CsvSource({
        "a.jpg, '', jpg", "a.jpg, -interlace JPEG, jpg", "a.jpg, -colorspace CMYK, jpg", "a.png, '', png",
        "a.png, -define png:format=png48, png", "a.gif, '', gif", "a.tiff, -compress LZW, tiff",
                "a.tiff, -colorspace CMYK, tiff",
        "a.webp, -quality 95, jpg", "a.webp, -define webp:lossless=true, png"
    })
    void aPictureKeepsItsColoursAndLosesItsDetails(String file, String options, String ending) throws IOException {
        byte[] tagged =
                made(folder, CORNERS + options + " " + file + TAG + file + "; echo '" + NAME + "' >> " + file, file);
        try (Screening screening = screen(tagged)) {
            assertThat(screening.summary()).contains("where you were", "your name");
            assertThat(screening.neutralName(1, false)).isEqualTo("file-1." + ending);
            assertThat(corners(bytesOf(screening))).isEqualTo("red lime blue white");
            assertThat(new String(bytesOf(screening), ISO_8859_1) + shell(folder, "exiftool copy"))
                    .doesNotContain(NAME, "GPS");
        }
    }

    @ParameterizedTest
    @CsvSource({"a.bmp, png", "a.jp2, jpg"})
    void aFormatThatFewProgramsOpenBecomesACommonOne(String file, String ending) throws IOException {
        try (Screening screening = screen(made(folder, CORNERS + "-type TrueColor " + file, file))) {
            assertThat(screening.neutralName(1, false)).isEqualTo("file-1." + ending);
            assertThat(screening.neutralName(1, true)).isEqualTo("file-1" + file.substring(1));
            assertThat(corners(bytesOf(screening))).isEqualTo("red lime blue white");
        }
    }

    /** Its decoder would make tables for all those tiles before it told the size. */
    @Test
    void aJpeg2000PictureWithADamagedWidthIsNotOpened() throws IOException {
        byte[] picture = made(folder, "convert-im6 -size 64x64 xc:blue -type TrueColor a.jp2", "a.jp2");
        picture[new String(picture, ISO_8859_1).indexOf("jp2c") + 13] = 0x7f;

        assertThat(screen(picture).verdict()).isEqualTo(Verdict.NOT_CLEANED);
    }

    /** OpenDocument measures a crop by it. */
    @ParameterizedTest
    @ValueSource(strings = {"a.png", "a.jpg", "a.bmp", "a.tiff"})
    void aPictureInADocumentKeepsItsResolution(String file) throws IOException {
        byte[] scan = made(folder, CORNERS + "-type TrueColor -units PixelsPerInch -density 254 " + file, file);
        byte[] document =
                Packages.odt("<draw:image xlink:href='Pictures/a'/>", "Pictures/a", new String(scan, ISO_8859_1));

        Files.write(
                folder.resolve("copy"),
                Samples.members(CleanFiles.clean(document).copy()).get("Pictures/a"));

        assertThat(shell(folder, "identify-im6 -units PixelsPerInch -format '%x %y' copy"))
                .isEqualTo("254 254");
    }

    @Test
    void soDoesAnIphonesPhotograph() throws IOException {
        try (Screening screening = screen(
                made(folder, CORNERS + "PNG24:a.png; heif-enc -q 95 a.png -o a.heic" + TAG + "a.heic", "a.heic"))) {
            assertThat(screening.examples()).contains(NAME);
            assertThat(screening.neutralName(1, false)).isEqualTo("file-1.jpg");
            assertThat(corners(bytesOf(screening))).isEqualTo("red lime blue white");
            assertThat(shell(folder, "exiftool copy")).doesNotContain(NAME, "GPS");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "jpg, 2, lime red white blue", "jpg, 3, white blue lime red", "jpg, 4, blue white red lime",
                "jpg, 5, red blue lime white",
        "jpg, 6, blue red white lime", "jpg, 7, white lime blue red", "jpg, 8, lime white red blue",
                "png, 6, blue red white lime",
        "tiff, 6, blue red white lime", "webp, 8, lime white red blue"
    })
    void aPhotographArrivesUpright(String ending, int orientation, String corners) throws IOException {
        String file = "a." + ending;
        byte[] turned =
                made(folder, CORNERS + file + "; exiftool -q -n -Orientation=" + orientation + " " + file, file);
        try (Screening screening = screen(turned)) {
            assertThat(corners(bytesOf(screening))).isEqualTo(corners);
            assertThat(shown(bytesOf(screening)).getWidth()).isEqualTo(orientation < 5 ? 128 : 64);
        }
    }

    /** Its numbers say lime where it is red, and its profile, whose first two primaries are swapped, says so. */
    @ParameterizedTest
    @ValueSource(strings = {"a.jpg", "a.png", "a.tiff", "a.webp"})
    void aProfileIsAppliedBeforeItIsRemoved(String file) throws IOException {
        String srgb = new String(ICC_Profile.getInstance(ColorSpace.CS_sRGB).getData(), ISO_8859_1);
        String swapped = srgb.replace("rXYZ", "?XYZ").replace("gXYZ", "rXYZ").replace("?XYZ", "gXYZ");
        Files.writeString(folder.resolve("swapped.icc"), swapped, ISO_8859_1);
        String script = CORNERS + "-type TrueColor -define png:format=png24 " + file
                + "; exiftool -q '-ICC_Profile<=swapped.icc' " + file;
        try (Screening screening = screen(made(folder, script, file))) {
            assertThat(corners(bytesOf(screening))).isEqualTo("lime red blue white");
            assertThat(shell(folder, "exiftool copy")).doesNotContain("Profile");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.jpg", "a.png", "-depth 16 a.tiff", "-alpha on -define png:color-type=4 a.png"})
    void greyStaysAsDark(String output) throws IOException {
        byte[] grey = made(folder, "convert-im6 -size 16x16 'xc:#505050' " + output, output.replaceAll(".* ", ""));
        try (Screening screening = screen(grey)) {
            assertThat(colourAt(shown(bytesOf(screening)), 0.5, 0.5)).isEqualTo("505050");
        }
    }

    @Test
    void whatWasErasedToTransparencyIsGone() throws IOException {
        byte[] erased = made(
                folder,
                CORNERS + "-alpha set -region 64x32+0+0 -channel A -evaluate set 0 +channel +region PNG32:a.png",
                "a.png");
        assertThat(ImageIO.read(new ByteArrayInputStream(erased)).getRGB(9, 9)).isEqualTo(0x00ff0000);
        try (Screening screening = screen(erased)) {
            BufferedImage copy = ImageIO.read(new ByteArrayInputStream(bytesOf(screening)));
            assertThat(List.of(copy.getRGB(9, 9), copy.getRGB(99, 9))).containsExactly(0, 0xff00ff00);
        }
    }

    @ParameterizedTest
    @CsvSource({"a.gif, gif, ''", "a.png, apng, ''", "a.webp, webp, -lossless 1"})
    void anAnimationKeepsEveryFrame(String file, String muxer, String options) throws IOException {
        String script = "ffmpeg -v error -f lavfi -i testsrc=d=1:s=64x48:r=5 " + options + " -f " + muxer + " " + file;
        try (Screening screening = screen(made(folder, script + "; cp " + file + " untagged" + TAG + file, file))) {
            Files.write(folder.resolve("copy"), bytesOf(screening));
            String frames = muxer.equals("webp")
                    ? "identify-im6 -format '%%# %%T\\n' webp:%s"
                    : "ffmpeg -v error -i %s -f framecrc - | grep -v '^#'";
            assertThat(shell(folder, frames.formatted("copy")))
                    .hasLineCount(5)
                    .isEqualTo(shell(folder, frames.formatted("untagged")));
            assertThat(new String(bytesOf(screening), ISO_8859_1)).doesNotContain(NAME, "GPS");
        }
    }

    /** Its left half is transparent, over a test card or over black. Frames are copied, so the card went along. */
    @ParameterizedTest
    @CsvSource({
        "testsrc, -pix_fmt rgba -f apng, HIDDEN_PIXELS",
        "testsrc, -pix_fmt ya16be -f apng, HIDDEN_PIXELS",
        "color, -pix_fmt rgba -f apng, CLEANED"
    })
    void anAnimationIsHeldBackIfItHidesColours(String source, String options, Verdict verdict) throws IOException {
        String script = "ffmpeg -v error -f lavfi -i " + source + "=d=1:s=64x48:r=2"
                + " -vf \"format=rgba,geq=r='r(X,Y)':a='255*gt(X,32)'\" " + options + " a.png";
        try (Screening screening = screen(made(folder, script, "a.png"))) {
            assertThat(screening.verdict()).isEqualTo(verdict);
        }
    }

    @Test
    void soIsAnAnimatedWebp() throws IOException {
        // Stripes, since this encoder itself flattens a block that is wholly transparent.
        String script = "ffmpeg -v error -f lavfi -i testsrc=d=1:s=64x48:r=2"
                + " -vf \"format=rgba,geq=r='r(X,Y)':a='255*not(mod(X,4))'\" a.webp";
        assertThat(screen(made(folder, script, "a.webp")).verdict()).isEqualTo(Verdict.HIDDEN_PIXELS);
    }

    /** Without its first frame's control, a browser skips that picture, and a plain viewer shows nothing else. */
    @Test
    void soIsAPngWhoseStillPictureIsNoFrame() throws IOException {
        byte[] png = made(folder, "ffmpeg -v error -f lavfi -i testsrc=d=1:s=64x48:r=2 -f apng a.png", "a.png");
        String hiding = new String(png, ISO_8859_1).replaceFirst("fcTL", "noNe");
        assertThat(screen(hiding.getBytes(ISO_8859_1)).verdict()).isEqualTo(Verdict.HIDDEN_PIXELS);
    }

    /** A length of -12 made a chunk of no bytes, which was read again without end. */
    @Test
    void aPngMayLackItsEndButNoneOfItsPixels() throws IOException {
        byte[] png = made(folder, CORNERS + "a.png", "a.png");
        assertThat(screen(Arrays.copyOf(png, png.length - 12)).verdict()).isEqualTo(Verdict.CLEANED);
        int amidPixels = new String(png, ISO_8859_1).indexOf("IDAT") + 9;
        assertThat(screen(Arrays.copyOf(png, amidPixels)).verdict()).isEqualTo(Verdict.NOT_CLEANED);
    }

    @Test
    void aPngWithANegativeLengthIsRefused() throws IOException {
        byte[] png = made(folder, CORNERS + "a.png", "a.png");
        ByteBuffer.wrap(png).putInt(8, -12);
        assertThat(screen(png).verdict()).isEqualTo(Verdict.NOT_CLEANED);
    }

    /** Its decoder made up the missing rows, at the cost of an exception for each pixel. */
    @Test
    void aWebpWithTooFewPixelsIsRefused() throws IOException {
        byte[] webp = made(
                folder,
                "convert-im6 -size 32x32 xc: -seed 1 +noise Random -define webp:lossless=true a.webp",
                "a.webp");
        webp[23] |= 0x40; // 256 more rows.
        assertThat(screen(webp).verdict()).isEqualTo(Verdict.NOT_CLEANED);
    }

    @Test
    void aFaxKeepsItsShape() throws IOException {
        try (Screening screening = screen(made(
                folder, "convert-im6 -size 200x100 xc:black -density 200x100 -compress Group4 a.tiff", "a.tiff"))) {
            BufferedImage page = shown(bytesOf(screening));
            assertThat(List.of(page.getWidth(), page.getHeight())).containsExactly(200, 200);
            assertThat(colourAt(page, 0.5, 0.9)).isEqualTo("black");
        }
    }

    @Test
    void aCamerasRawFileIsNotTakenForItsPreview() throws IOException {
        byte[] raw = made(folder, CORNERS + "a.tiff; exiftool -q -n -SubfileType=1 a.tiff", "a.tiff");
        assertThat(screen(raw).verdict()).isEqualTo(Verdict.OTHER_PICTURE);
    }

    @Test
    void aSmallFileThatClaimsBillionsOfPixelsIsRefused() throws IOException {
        byte[] bomb = made(folder, CORNERS + "a.png", "a.png");
        ByteBuffer.wrap(bomb).putInt(16, 40_000).putInt(20, 40_000);
        assertThat(screen(bomb).verdict()).isEqualTo(Verdict.TOO_LARGE);
    }

    private String corners(byte[] copy) throws IOException {
        BufferedImage image = shown(copy);
        return String.join(
                " ",
                colourAt(image, .25, .25),
                colourAt(image, .75, .25),
                colourAt(image, .25, .75),
                colourAt(image, .75, .75));
    }

    private BufferedImage shown(byte[] copy) throws IOException {
        Files.write(folder.resolve("copy"), copy);
        return ImageIO.read(new ByteArrayInputStream(
                made(folder, "convert-im6 copy -auto-orient -strip PNG24:shown.png", "shown.png")));
    }
}
