package org.hollowmere.cleaner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.cleaner.Samples.made;

import java.awt.color.ColorSpace;
import java.awt.color.ICC_Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.hollowmere.cleaner.formats.CleanFiles;
import org.hollowmere.cleaner.formats.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader fills in what it cannot decode. Such a copy must not pass for the picture. */
class DamagedPicturesTest {
    private static final String PICTURE = "convert-im6 -seed 1 -size 200x200 plasma: -depth 8 ";

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"a.jpg", "a.tiff"})
    void halfOfAPictureIsHeldBack(String file) throws IOException {
        byte[] whole = made(folder, PICTURE + file, file);

        assertThat(CleanFiles.clean(Arrays.copyOf(whole, whole.length / 2)).verdict())
                .isEqualTo(Verdict.NOT_CLEANED);
    }

    @Test
    void butNotAJpegThatOnlyLacksItsEndMarker() throws IOException {
        byte[] whole = made(folder, PICTURE + "a.jpg", "a.jpg");

        assertThat(CleanFiles.clean(Arrays.copyOf(whole, whole.length - 2)).verdict())
                .isEqualTo(Verdict.CLEANED);
    }

    @Test
    void inksWithAScreensProfileAreHeldBackWithTheReadersWords() throws IOException {
        Files.write(
                folder.resolve("rgb.icc"),
                ICC_Profile.getInstance(ColorSpace.CS_LINEAR_RGB).getData());
        byte[] picture =
                made(folder, PICTURE + "-colorspace CMYK a.jpg; exiftool -q '-icc_profile<=rgb.icc' a.jpg", "a.jpg");

        assertThat(CleanFiles.clean(picture).outcome()).contains("held back", "profile is incompatible");
    }
}
