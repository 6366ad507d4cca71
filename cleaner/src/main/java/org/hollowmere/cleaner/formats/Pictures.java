package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.twelvemonkeys.imageio.metadata.Entry;
import com.twelvemonkeys.imageio.metadata.tiff.TIFF;
import com.twelvemonkeys.imageio.plugins.tiff.TIFFImageMetadata;
import com.twelvemonkeys.imageio.plugins.tiff.TIFFImageReader;
import java.awt.color.ICC_Profile;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.InflaterInputStream;
import javax.imageio.IIOImage;
import javax.imageio.ImageIO;
import javax.imageio.ImageReadParam;
import javax.imageio.ImageReader;
import javax.imageio.ImageWriteParam;
import javax.imageio.ImageWriter;
import javax.imageio.event.IIOReadWarningListener;
import javax.imageio.metadata.IIOMetadata;
import javax.imageio.metadata.IIOMetadataNode;
import javax.imageio.plugins.tiff.BaselineTIFFTagSet;
import javax.imageio.plugins.tiff.TIFFDirectory;
import javax.imageio.plugins.tiff.TIFFField;
import javax.imageio.plugins.tiff.TIFFTag;
import javax.imageio.plugins.tiff.TIFFTagSet;
import javax.imageio.stream.MemoryCacheImageInputStream;
import javax.imageio.stream.MemoryCacheImageOutputStream;
import org.jspecify.annotations.Nullable;

/** Cleans a picture by making a new one from its pixels, upright and in sRGB. */
final class Pictures {
    /** The largest sensors of phones have 200 million. */
    private static final long MAX_PIXELS = 250_000_000;

    /** Of all pages together: 1,000 pages at 300 dots an inch. */
    static final long MAX_PIXELS_IN_ALL = 9_000_000_000L;

    private static final float JPEG_QUALITY = 0.92f;
    private static final int DNG_VERSION = 50706;
    private static final Pattern HEIF_TRANSPARENCY = Pattern.compile("auxiliary:alpha|hevc:2015:auxid:1");

    /** Some PNGs in LibreOffice's templates lack it, and viewers do not mind. */
    private static final String PNG_END = "\0\0\0\0IEND\256B`\202";

    /** A reader fills in what it cannot decode, and only warns. These warnings are of things beside the pixels. */
    private static final Pattern HARMLESS = Pattern.compile(
            "(?i)extraneous bytes|Missing EOI|Invalid SOS parameters|JFIF|thumbnail|reserved value|Ignoring un\\w+ chunk|ByteCounts|Old-style JPEG|JPEGInterchangeFormat|JPEGTables"
                    + "|No embedded ICC|Perceptual|ICC_PROFILE|(invalid|broken/incompatible) ICC|ICC color profile for|non-RGB ICC|Ignoring profile|Ignoring Adobe App14|embedded color profile is invalid"
                    + "|Bogus APP|Exif chunk|Duplicate component ID|8 bit ColorMap"
                    // It says this of every last strip that is shorter than the others. TiffSamples counts the bytes.
                    + "|tileByteCount < required");

    private static final double SCREEN_GAMMA = 1 / 2.2;
    private static final double PNG_GAMMA_UNIT = 100_000;

    private Pictures() {}

    /** A document says itself which way up its pictures go, so those are not made {@code upright}. They keep their {@link Resolution}. */
    static Copy clean(byte[] file, String ending, boolean upright, Cleaning cleaning) throws IOException {
        int orientation = PictureDetails.read(file, cleaning);
        Optional<byte[]> animation = Animations.clean(file, ending);
        if (animation.isPresent()) {
            HiddenPixels.check(animation.get(), ending);
            return Copy.of(ending, animation.get());
        }
        ImageReader reader = readerOf(file, ending);
        if (ending.equals("tiff")) return Copy.of(ending, pages(reader, !upright));
        BufferedImage image = Pixels.turn(read(reader, 0, ending), upright ? orientation : 1);
        boolean lossy =
                ending.equals("jpg") || ending.equals("jp2") || (ending.equals("webp") && Animations.isLossy(file));
        Copy copy = encode(image, lossy);
        return upright ? copy : Resolution.of(file, ending).writeInto(copy);
    }

    /** Java has no reader of HEVC or AV1, so libheif makes a picture that it can read. That applies the file's rotation. */
    static Copy cleanHeif(byte[] file, Cleaning cleaning) throws IOException {
        var _ = PictureDetails.read(file, cleaning);
        String start = new String(file, 0, Math.min(file.length, Format.PREFIX_LENGTH), ISO_8859_1);
        String ending = HEIF_TRANSPARENCY.matcher(start).find() ? "png" : "jpg";
        Path original = cleaning.scratch.store(new ByteArrayInputStream(file), file.length);
        Path decoded = cleaning.scratch.newName("." + ending);
        var _ = cleaning.scratch.run(List.of("heif-convert", "-q", "100", original.toString(), decoded.toString()));
        // It numbers its files if there are several pictures.
        if (!Files.exists(decoded)) throw new HeldBack(Verdict.OTHER_PICTURE);
        BufferedImage image = read(readerOf(Files.readAllBytes(decoded), ending), 0, ending);
        Files.delete(original);
        Files.delete(decoded);
        return encode(image, true);
    }

    static byte[] jpeg(BufferedImage image, float quality) throws IOException {
        ImageWriter writer = plugin(ImageIO.getImageWritersByFormatName("jpeg"), "com.sun.");
        ImageWriteParam settings = writer.getDefaultWriteParam();
        settings.setCompressionMode(ImageWriteParam.MODE_EXPLICIT);
        settings.setCompressionQuality(quality);
        return write(writer, image, settings);
    }

    private static Copy encode(BufferedImage image, boolean lossy) throws IOException {
        String ending = lossy && !image.getColorModel().hasAlpha() ? "jpg" : "png";
        byte[] copy = ending.equals("jpg") ? jpeg(image, JPEG_QUALITY) : png(image);
        PictureCheck.check(image, copy, ending);
        return Copy.of(ending, copy);
    }

    private static byte[] png(BufferedImage image) throws IOException {
        ImageWriter writer = plugin(ImageIO.getImageWritersByFormatName("png"), "com.sun.");
        return write(writer, Pixels.packed(image), writer.getDefaultWriteParam());
    }

    private static byte[] write(ImageWriter writer, BufferedImage image, ImageWriteParam settings) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new MemoryCacheImageOutputStream(bytes)) {
            writer.setOutput(out);
            writer.write(null, new IIOImage(image, null, null), settings);
        } finally {
            writer.dispose();
        }
        return bytes.toByteArray();
    }

    private static byte[] pages(ImageReader reader, boolean keepsResolution) throws IOException {
        int count = reader.getNumImages(true);
        if (count == 0) throw new HeldBack(Verdict.NOT_CLEANED);
        long pixels = 0;
        for (int page = 0; page < count; page++) pixels += (long) reader.getWidth(page) * reader.getHeight(page);
        if (pixels > MAX_PIXELS_IN_ALL) throw new HeldBack(Verdict.TOO_LARGE);
        ImageWriter writer = plugin(ImageIO.getImageWritersByFormatName("tiff"), "com.sun.");
        ImageWriteParam settings = writer.getDefaultWriteParam();
        settings.setCompressionMode(ImageWriteParam.MODE_EXPLICIT);
        var bytes = new ByteArrayOutputStream();
        var checksums = new ArrayList<Long>();
        try (var out = new MemoryCacheImageOutputStream(bytes)) {
            writer.setOutput(out);
            writer.prepareWriteSequence(null);
            for (int page = 0; page < count; page++) {
                var tags = (TIFFImageMetadata) reader.getImageMetadata(page);
                // The first picture of a camera's raw file is only a preview. A later one of that type is a thumbnail.
                boolean preview = (long) number(tags, TIFF.TAG_SUBFILE_TYPE, 0) % 2 == 1;
                if ((preview && page == 0)
                        || tags.getTIFFField(DNG_VERSION) != null
                        || tags.getTIFFField(TIFF.TAG_SUB_IFD) != null) {
                    throw new HeldBack(Verdict.OTHER_PICTURE);
                }
                if (preview) continue;
                TiffSamples.check(tags, (long) reader.getWidth(page) * reader.getHeight(page));
                double across = number(tags, TIFF.TAG_X_RESOLUTION, 1);
                BufferedImage image =
                        Pixels.square(read(reader, page, "tiff"), across / number(tags, TIFF.TAG_Y_RESOLUTION, across));
                image = Pixels.turn(image, (int) number(tags, TIFF.TAG_ORIENTATION, 1));
                checksums.add(PictureCheck.checksum(image));
                image = Pixels.packed(image);
                settings.setCompressionType(image.getType() == BufferedImage.TYPE_BYTE_BINARY ? "CCITT T.6" : "ZLib");
                writer.writeToSequence(
                        new IIOImage(image, null, keepsResolution ? resolutionOf(tags) : null), settings);
            }
            writer.endWriteSequence();
        }
        byte[] copy = bytes.toByteArray();
        PictureCheck.checkPages(checksums, copy);
        return copy;
    }

    /** Of the page once its pixels are square. */
    private static @Nullable IIOMetadata resolutionOf(TIFFImageMetadata tags) {
        long dots =
                Math.round(Math.max(number(tags, TIFF.TAG_X_RESOLUTION, 0), number(tags, TIFF.TAG_Y_RESOLUTION, 0)));
        if (dots <= 0) return null;
        var known = BaselineTIFFTagSet.getInstance();
        var kept = new TIFFDirectory(new TIFFTagSet[] {known}, null);
        for (int side : List.of(TIFF.TAG_X_RESOLUTION, TIFF.TAG_Y_RESOLUTION))
            kept.addTIFFField(new TIFFField(known.getTag(side), TIFFTag.TIFF_RATIONAL, 1, new long[][] {{dots, 1}}));
        kept.addTIFFField(new TIFFField(known.getTag(TIFF.TAG_RESOLUTION_UNIT), (long)
                number(tags, TIFF.TAG_RESOLUTION_UNIT, BaselineTIFFTagSet.RESOLUTION_UNIT_INCH)));
        return kept.getAsMetadata();
    }

    private static double number(TIFFImageMetadata tags, int tag, double otherwise) {
        Entry entry = tags.getTIFFField(tag);
        return entry != null && entry.getValue() instanceof Number number ? number.doubleValue() : otherwise;
    }

    static BufferedImage decode(ImageReader reader, int page) throws IOException {
        if ((long) reader.getWidth(page) * reader.getHeight(page) > MAX_PIXELS) throw new HeldBack(Verdict.TOO_LARGE);
        var complaints = new ArrayList<String>();
        IIOReadWarningListener listener = (_, complaint) -> complaints.add(complaint);
        reader.addIIOReadWarningListener(listener);
        ImageReadParam settings = reader.getDefaultReadParam();
        // Left to choose, this reader takes premultiplied colours for straight ones.
        if (reader instanceof TIFFImageReader
                && reader.getRawImageType(page).getColorModel().isAlphaPremultiplied())
            settings.setDestinationType(reader.getRawImageType(page));
        BufferedImage image = reader.read(page, settings);
        reader.removeIIOReadWarningListener(listener);
        for (String complaint : complaints) {
            if (!HARMLESS.matcher(complaint).find())
                throw new HeldBack(Verdict.NOT_CLEANED).because("cause_complaint", complaint);
        }
        return image;
    }

    private static BufferedImage read(ImageReader reader, int page, String ending) throws IOException {
        BufferedImage image = Pixels.plain(decode(reader, page));
        // Of the readers, only this one leaves a picture's profile unapplied.
        if (ending.equals("png")) pngToSrgb(image, reader);
        return image;
    }

    /** Its gamma counts only if it names no colour space. */
    private static void pngToSrgb(BufferedImage plain, ImageReader reader) throws IOException {
        var chunks = (IIOMetadataNode) reader.getImageMetadata(0).getAsTree("javax_imageio_png_1.0");
        pngProfile(chunks).ifPresent(profile -> Pixels.toSrgb(plain, profile));
        if (chunks.getElementsByTagName("iCCP").getLength() == 0
                && chunks.getElementsByTagName("sRGB").getLength() == 0
                && chunks.getElementsByTagName("gAMA").item(0) instanceof IIOMetadataNode chunk) {
            double gamma = Integer.parseInt(chunk.getAttribute("value")) / PNG_GAMMA_UNIT;
            // Viewers ignore an absurd one, and one that is nearly a screen's.
            if (gamma > 0.1 && gamma < 2 && Math.abs(gamma / SCREEN_GAMMA - 1) > 0.05) Pixels.toSrgb(plain, gamma);
        }
    }

    private static Optional<ICC_Profile> pngProfile(IIOMetadataNode chunks) {
        if (!(chunks.getElementsByTagName("iCCP").item(0) instanceof IIOMetadataNode chunk)) return Optional.empty();
        try (var profile = new InflaterInputStream(new ByteArrayInputStream((byte[]) chunk.getUserObject()))) {
            return Optional.of(ICC_Profile.getInstance(profile));
        } catch (IOException | IllegalArgumentException _) {
            // Viewers ignore a broken profile too.
            return Optional.empty();
        }
    }

    static ImageReader readerOf(byte[] file, String ending) throws IOException {
        if (ending.equals("jp2") && Jpeg2000.claimsTooMuch(file)) throw new HeldBack(Verdict.NOT_CLEANED);
        ImageReader reader = ending.equals("jp2")
                ? Jpeg2000.reader()
                : plugin(
                        ImageIO.getImageReadersBySuffix(ending),
                        ending.equals("png") ? "com.sun." : "com.twelvemonkeys.");
        reader.setInput(
                ending.equals("webp")
                        ? webpInput(file)
                        : new MemoryCacheImageInputStream(new SequenceInputStream(
                                new ByteArrayInputStream(file),
                                new ByteArrayInputStream((ending.equals("png") ? PNG_END : "").getBytes(ISO_8859_1)))));
        return reader;
    }

    /** Its decoder reads a little ahead, and at the file's end would go on with zeros. */
    private static MemoryCacheImageInputStream webpInput(byte[] file) {
        return new MemoryCacheImageInputStream(
                new ByteArrayInputStream(Arrays.copyOf(file, file.length + 2 * Long.BYTES))) {
            @Override
            public int read() throws IOException {
                int next = super.read();
                if (next < 0) throw new HeldBack(Verdict.NOT_CLEANED);
                return next;
            }
        };
    }

    /** Several libraries offer the same formats, in no fixed order. */
    private static <T> T plugin(Iterator<T> offered, String maker) {
        while (true) {
            T plugin = offered.next();
            if (plugin.getClass().getName().startsWith(maker)) return plugin;
        }
    }
}
