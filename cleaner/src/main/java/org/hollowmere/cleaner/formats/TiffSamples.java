package org.hollowmere.cleaner.formats;

import com.twelvemonkeys.imageio.metadata.Entry;
import com.twelvemonkeys.imageio.metadata.tiff.TIFF;
import com.twelvemonkeys.imageio.plugins.tiff.TIFFImageMetadata;
import java.lang.reflect.Array;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import javax.imageio.plugins.tiff.BaselineTIFFTagSet;

/** Holds back a TIFF file whose samples the reader would take for something else than they are. */
final class TiffSamples {
    private TiffSamples() {}

    static void check(TIFFImageMetadata tags, long pixels) {
        // Instruments write these. No viewer agrees on how they look.
        if (has(tags, TIFF.TAG_SAMPLE_FORMAT, BaselineTIFFTagSet.SAMPLE_FORMAT_SIGNED_INTEGER))
            throw new HeldBack(Verdict.OTHER_PICTURE);
        long bits = numbers(tags, TIFF.TAG_BITS_PER_SAMPLE).findFirst().orElse(1);
        long samples = numbers(tags, TIFF.TAG_SAMPLES_PER_PIXEL).findFirst().orElse(1);
        // It takes these 12 bits for 16.
        if (bits == 4 && samples == 3) throw new HeldBack(Verdict.OTHER_PICTURE);
        if (!numbers(tags, TIFF.TAG_COMPRESSION).allMatch(kind -> kind == BaselineTIFFTagSet.COMPRESSION_NONE)
                || has(
                        tags,
                        TIFF.TAG_PHOTOMETRIC_INTERPRETATION,
                        BaselineTIFFTagSet.PHOTOMETRIC_INTERPRETATION_Y_CB_CR)) return;
        // If they are too few, it reads on into whatever follows them, such as the tags. Some writers state none.
        long bytes = numbers(tags, TIFF.TAG_STRIP_BYTE_COUNTS).sum()
                + numbers(tags, TIFF.TAG_TILE_BYTE_COUNTS).sum();
        if (bytes > 0 && bytes * Byte.SIZE < pixels * samples * bits) throw new HeldBack(Verdict.NOT_CLEANED);
    }

    private static boolean has(TIFFImageMetadata tags, int tag, int value) {
        return numbers(tags, tag).anyMatch(number -> number == value);
    }

    private static LongStream numbers(TIFFImageMetadata tags, int tag) {
        Entry entry = tags.getTIFFField(tag);
        if (entry == null) return LongStream.empty();
        if (entry.getValue() instanceof Number number) return LongStream.of(number.longValue());
        return IntStream.range(0, entry.valueCount()).mapToLong(i -> Array.getLong(entry.getValue(), i));
    }
}
