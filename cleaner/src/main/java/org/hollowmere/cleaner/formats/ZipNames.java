package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;

/**
 * The names of an archive's members. One that is not marked as UTF-8 is in the code page of the computer that wrote it, which
 * the archive does not state. It is shown in IBM437, the format's own, and is written back as the bytes that it was.
 */
final class ZipNames {
    /** Stands for the byte of a backslash where that may be the second half of a letter, as in Shift-JIS, GBK and Big5. */
    static final char UNCERTAIN_BACKSLASH = '\u29f5';

    /** The same for a tilde, which ends the name of an editor's backup. */
    private static final char UNCERTAIN_TILDE = '\u223c';

    private static final Charset SHOWN = Charset.forName("IBM437");

    /** The bytes that begin a letter of two: in Shift-JIS, and in GBK, Big5 and the Korean page. */
    private static final List<IntPredicate> FIRST_HALVES =
            List.of(first -> (first > 0x80 && first < 0xa0) || first >= 0xe0, first -> first > 0x80);

    private ZipNames() {}

    /** A folder's name ends in a slash. */
    static String of(ZipArchiveEntry entry) {
        if (!isInCodePage(entry)) return entry.getName();
        byte[] bytes = entry.getRawName();
        char[] letters = new String(bytes, SHOWN).toCharArray();
        for (IntPredicate beginsPair : FIRST_HALVES) {
            for (int at = 0; at < bytes.length - 1; at++) {
                if (!beginsPair.test(Byte.toUnsignedInt(bytes[at]))) continue;
                if (bytes[++at] == '\\') letters[at] = UNCERTAIN_BACKSLASH;
                else if (bytes[at] == '~') letters[at] = UNCERTAIN_TILDE;
            }
        }
        String name = new String(letters);
        // Programs take backslashes for slashes only in a name that has no slash, so either all are replaced or none.
        return name.contains("/") || name.indexOf(UNCERTAIN_BACKSLASH) >= 0 ? name : name.replace('\\', '/');
    }

    /** The name as it reads if every letter has one byte. */
    static String ifLettersAreBytes(String name) {
        String plain = name.replace(UNCERTAIN_TILDE, '~');
        return plain.contains("/")
                ? plain
                : plain.replace(UNCERTAIN_BACKSLASH, '/').replace('\\', '/');
    }

    static boolean hasCertainBackslash(ZipArchiveEntry entry) {
        return !new String(entry.getRawName(), SHOWN).contains("/") && of(entry).matches("(?s).*[/\\\\].*");
    }

    /** macOS and Linux seldom mark their UTF-8. */
    static boolean isInCodePage(ZipArchiveEntry entry) {
        if (entry.getNameSource() != ZipArchiveEntry.NameSource.NAME) return false;
        String asUtf8 = new String(entry.getRawName(), UTF_8);
        boolean isOfWindows = entry.getPlatform() == ZipArchiveEntry.PLATFORM_FAT;
        return isOfWindows ? !asUtf8.matches("\\p{ASCII}*+") : asUtf8.contains("\ufffd");
    }

    static byte[] inCodePage(String name) {
        return name.replace(UNCERTAIN_BACKSLASH, '\\')
                .replace(UNCERTAIN_TILDE, '~')
                .getBytes(SHOWN);
    }
}
