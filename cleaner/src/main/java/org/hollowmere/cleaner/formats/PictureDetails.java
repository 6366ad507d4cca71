package org.hollowmere.cleaner.formats;

import com.drew.imaging.ImageMetadataReader;
import com.drew.imaging.ImageProcessingException;
import com.drew.metadata.Directory;
import com.drew.metadata.Metadata;
import com.drew.metadata.Tag;
import com.drew.metadata.exif.ExifIFD0Directory;
import com.drew.metadata.xmp.XmpDirectory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads what a picture says about itself. */
final class PictureDetails {
    /** These describe only how the pixels are stored. */
    private static final Pattern STRUCTURE = Pattern.compile(
            "JPEG|JFIF|Huffman|File Type|Adobe JPEG|ICC Profile|WebP|HEIF|BMP.*|GIF (?!Comment).*|PNG-(?!.[TE]Xt|tIME).*");

    private PictureDetails() {}

    /** Adds the findings, and returns the picture's EXIF orientation. */
    static int read(byte[] file, Cleaning cleaning) {
        Metadata metadata;
        try {
            metadata = ImageMetadataReader.readMetadata(new ByteArrayInputStream(file), file.length);
        } catch (ImageProcessingException | IOException _) {
            // Whether the picture can be cleaned is for the reader of its pixels to say.
            return 1;
        }
        for (Directory directory : metadata.getDirectories()) {
            if (directory instanceof XmpDirectory xmp) {
                new TreeMap<>(xmp.getXmpProperties()).forEach(cleaning::add);
            } else if (!STRUCTURE.matcher(directory.getName()).matches()) {
                for (Tag tag : directory.getTags()) {
                    String value = tag.getDescription();
                    add(tag.getTagName(), value == null ? directory.getString(tag.getTagType()) : value, cleaning);
                }
            }
        }
        return metadata.getDirectoriesOfType(ExifIFD0Directory.class).stream()
                .map(exif -> exif.getInteger(ExifIFD0Directory.TAG_ORIENTATION))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(1);
    }

    /** PNG names its fields itself. */
    private static void add(String field, @Nullable String value, Cleaning cleaning) {
        String[] named = String.valueOf(value).split(": ", 2);
        if (field.equals("Textual Data") && named.length == 2) cleaning.add(named[0], named[1]);
        else cleaning.add(field, value);
    }
}
