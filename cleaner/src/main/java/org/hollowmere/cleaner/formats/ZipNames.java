package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;

/**
 * The names of an archive's members. One that is not marked as UTF-8 is in the code page of the computer that wrote it, which
 * the archive does not state. It is shown in IBM437, the format's own, and is written back as the bytes that it was.
 */
final class ZipNames {
    /** Stands for the byte of a backslash where that may be the second half of a letter, as in Shift-JIS, GBK and Big5. */
    static final char UNCERTAIN_BACKSLASH = '\u29f5';

    private static final Charset SHOWN = Charset.forName("IBM437");

    private ZipNames() {}

    /** A folder's name ends in a slash. */
    static String of(ZipArchiveEntry entry) {
        if (!isInCodePage(entry)) return entry.getName();
        String name = new String(entry.getRawName(), SHOWN).replaceAll("(?<=\\P{ASCII})\\\\", "" + UNCERTAIN_BACKSLASH);
        return name.contains("/") ? name : name.replace('\\', '/');
    }

    /** macOS and Linux seldom mark their UTF-8. */
    static boolean isInCodePage(ZipArchiveEntry entry) {
        if (entry.getNameSource() != ZipArchiveEntry.NameSource.NAME) return false;
        String asUtf8 = new String(entry.getRawName(), UTF_8);
        boolean isOfWindows = entry.getPlatform() == ZipArchiveEntry.PLATFORM_FAT;
        return isOfWindows ? !asUtf8.matches("\\p{ASCII}*+") : asUtf8.contains("\ufffd");
    }

    static byte[] inCodePage(String name) {
        return name.replace(UNCERTAIN_BACKSLASH, '\\').getBytes(SHOWN);
    }
}
