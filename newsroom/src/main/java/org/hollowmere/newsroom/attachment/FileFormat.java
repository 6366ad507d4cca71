package org.hollowmere.newsroom.attachment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.regex.Pattern;

/** The kinds of file that often carry a place or a name, recognised by their first bytes and whatever their names. */
enum FileFormat {
    /** Later office files too. */
    ZIP("PK\\x03\\x04", "zip|(doc|xls|ppt)x|od[tspg]"),
    /** Cameras' raw files too. */
    TIFF("II\\*\\x00|MM\\x00\\*", "tiff?"),
    PNG("\\x89PNG", "png"),
    PDF("\\s*%PDF", "pdf"),
    /** MP3, Ogg and FLAC. Under their endings mat2 accepts other recordings too, and leaves their details in them. */
    SOUND("ID3|\\xff[\\xe3\\xf2\\xf3\\xfa\\xfb]|OggS|fLaC", "mp3|og[ag]|opus|flac"),
    /** JPEG, GIF, HEIC, MP4, QuickTime, WebP, AVI, WAV, Matroska, WMV and AIFF. */
    MEDIA(
            "\\xff\\xd8\\xff|GIF8|....ftyp|....moov|RIFF|\\x1a\\x45\\xdf\\xa3|\\x30\\x26\\xb2\\x75|FORM....AIF",
            "jpe?g|gif|heic|mp4|avi|wav|wmv|aiff?"),
    /** What cannot be searched: RTF, Office before 2007, BigTIFF, 7z, RAR, gzip, bzip2, xz, Zstandard and tar. */
    OPAQUE(
            "\\{\\\\rtf|\\xd0\\xcf\\x11\\xe0|II\\+\\x00|MM\\x00\\+|7z\\xbc\\xaf|Rar!|\\x1f\\x8b\\x08|BZh\\d1AY"
                    + "|\\xfd7zXZ|\\x28\\xb5\\x2f\\xfd|.{257}ustar",
            "(?!)"),
    OTHER("", "");

    static final int SIGNATURE_LENGTH = 512;

    private final Pattern signature;
    private final Pattern cleanedNames;

    FileFormat(String signature, String endings) {
        this.signature = Pattern.compile(signature, Pattern.DOTALL);
        this.cleanedNames = Pattern.compile("(?is).*\\.(" + endings + ")");
    }

    static FileFormat of(byte[] start) {
        String bytes = new String(start, ISO_8859_1);
        return Arrays.stream(values())
                .filter(format -> format.signature.matcher(bytes).lookingAt())
                .findFirst()
                .orElseThrow();
    }

    boolean oftenCarriesMetadata() {
        return this != OTHER;
    }

    /** mat2 tells formats by their endings, and passes unchanged a photograph that is named like plain text. */
    boolean isCleanedUnder(String name) {
        return this == OTHER || cleanedNames.matcher(name).matches();
    }
}
