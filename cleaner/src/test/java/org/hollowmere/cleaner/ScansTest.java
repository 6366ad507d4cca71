package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Samples.made;

import java.awt.color.ColorSpace;
import java.awt.color.ICC_Profile;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.imageio.ImageIO;
import org.hollowmere.cleaner.formats.CleanFiles;
import org.hollowmere.cleaner.formats.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pictures as scanners and editors store them arrive with the same tones, as ImageMagick shows both. */
class ScansTest {
    private static final String PICTURE = "convert-im6 -size 90x70 gradient:orange-navy -depth 8 ";
    private static final String FAINT = "-alpha set -channel A -evaluate set 50% +channel ";

    @TempDir
    private Path folder;

    @ParameterizedTest
    @CsvSource({
        "a.tiff, -compress none -define tiff:rows-per-strip=16",
        "a.tiff, -compress none -define tiff:rows-per-strip=16 -colorspace gray",
        "a.tiff, -compress lzw " + FAINT + "-define tiff:alpha=associated",
        "a.png, -colorspace RGB -depth 16"
    })
    void theCopyLooksTheSame(String file, String options) throws IOException {
        clean(made(folder, PICTURE + options + " " + file, file));

        assertThat(Samples.difference(shown(file), shown("copy"))).isLessThan(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.jpg", "a.tiff"})
    void aGreyScanPassesWithoutItsProfile(String file) throws IOException {
        byte[] profile = ICC_Profile.getInstance(ColorSpace.CS_GRAY).getData();
        // The device's maker. With another, Java no longer takes the profile for its own.
        System.arraycopy("Mira".getBytes(ISO_8859_1), 0, profile, 48, 4);
        profile[profile.length - 3]++;
        Files.write(folder.resolve("grey.icc"), profile);

        clean(made(
                folder, PICTURE + "-colorspace gray " + file + "; exiftool -q '-icc_profile<=grey.icc' " + file, file));

        assertThat(Files.readString(folder.resolve("copy"), ISO_8859_1)).doesNotContain("acsp");
        assertThat(Samples.difference(shown(file), shown("copy"))).isLessThan(4);
    }

    @Test
    void aDamagedSegmentOfDetailsDoesNotHoldAPhotographBack() throws IOException {
        String whole = new String(made(folder, PICTURE + "a.jpg", "a.jpg"), ISO_8859_1);

        clean((whole.substring(0, 2) + "\377\341\0\14Exif\0\0Mira" + whole.substring(2)).getBytes(ISO_8859_1));

        assertThat(Files.readString(folder.resolve("copy"), ISO_8859_1)).doesNotContain("Mira");
    }

    @Test
    void coloursOfFourBitsAreHeldBack() throws IOException {
        assertThat(CleanFiles.clean(made(folder, PICTURE + "-depth 4 -type TrueColor a.tiff", "a.tiff"))
                        .verdict())
                .isEqualTo(Verdict.OTHER_PICTURE);
    }

    /** The reader would show the tags that follow the samples as one more row. */
    @Test
    void aPageWithFewerRowsThanItStatesIsHeldBack() throws IOException {
        String script = PICTURE + "-compress none -colorspace gray -define tiff:rows-per-strip=16 a.tiff;"
                + " exiftool -q -m -IFD0:ImageHeight=71 a.tiff; head -c 100 /dev/zero >> a.tiff";

        assertThat(CleanFiles.clean(made(folder, script, "a.tiff")).verdict()).isEqualTo(Verdict.NOT_CLEANED);
    }

    private void clean(byte[] original) throws IOException {
        CleanFiles.Result result = CleanFiles.clean(original);
        assertThat(result.verdict()).as(result.outcome()).isEqualTo(Verdict.CLEANED);
        Files.write(folder.resolve("copy"), result.copy());
    }

    private BufferedImage shown(String file) throws IOException {
        String script = "convert-im6 " + file + " -colorspace sRGB -alpha off -strip png24:shown";
        return ImageIO.read(new ByteArrayInputStream(made(folder, script, "shown")));
    }
}
