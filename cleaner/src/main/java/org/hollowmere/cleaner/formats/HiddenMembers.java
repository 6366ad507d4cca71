package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The members of an archive or a folder that a file manager does not show, so that their owner sends them unawares.
 *
 * <p>A {@code path} has a slash after each folder. {@code marked} are the files and folders that have the hidden attribute,
 * without a last slash. {@code start} is a member's first {@link Format#PREFIX_LENGTH} bytes.
 */
public final class HiddenMembers {
    /** GNOME and KDE hide the names that a file of this name lists. */
    public static final String LIST = ".hidden";

    private static final String UNCERTAIN = String.valueOf(ZipNames.UNCERTAIN_BACKSLASH);

    /** The locks of editors, and what Windows and macOS keep in folders. */
    private static final String OF_A_PROGRAM = "\\.(~lock\\.|_).*|\\.(DS_Store|git|svn|hg)|~\\$.*"
            + "|(eh)?thumbs(_vista)?\\.db(:.*)?|desktop\\.ini|\\$RECYCLE\\.BIN|System Volume Information"
            + "|.*\\WZone\\.Identifier|__MACOSX|Icon\\r|@eaDir";

    /** After what may be half of a letter, a dot may begin a visible file's ending. */
    private static final Pattern HIDDEN_STEP =
            Pattern.compile("(?is)\\.(?!\\.?$).*|(.*%1$s)?(%2$s)(%1$s.*)?".formatted(UNCERTAIN, OF_A_PROGRAM));

    private static final String ENDINGS =
            "txt|csv|tsv|pdf|rtf|html?|xml|zip|(doc|xls|ppt)x?|od[tspg]|jpe?g|png|gif|tiff?|bmp|mp[34]|wav|mov";

    /** No folder is one. */
    private static final Pattern BACKUP =
            Pattern.compile("(?is)(.*[/\\\\])?([^/\\\\]*~|#[^/\\\\]*#|(~|lu)[^/\\\\]*\\.tmp)");

    /** Where Word's lock file, and Excel's, have the length of the name in UTF-16. */
    private static final int[] WIDE_NAME_AT = {54, 55};

    private HiddenMembers() {}

    /** By its path alone. A folder's ends in a slash. */
    public static boolean includes(String path, Set<String> marked) {
        int end = -1;
        for (String step : path.split("[/\\\\]", -1)) {
            end += step.length() + 1;
            if (HIDDEN_STEP.matcher(step).matches() || marked.contains(path.substring(0, end))) return true;
        }
        return BACKUP.matcher(path).matches()
                || marked.stream().anyMatch(folder -> folder.endsWith(UNCERTAIN) && path.startsWith(folder));
    }

    public static boolean includes(String path, Set<String> marked, byte[] start) {
        return includes(path, marked) || Format.of(start).family() == Format.Family.FINDER_NOTES;
    }

    /** The paths that a folder's {@link #LIST} marks. The folder's own ends in a slash, or is empty. */
    public static List<String> listedIn(String folder, byte[] list) {
        return new String(list, UTF_8)
                .lines()
                .filter(name -> !name.isEmpty())
                .map(folder::concat)
                .toList();
    }

    /** Whether it is hidden if its name is in one code page, and not in another. A document's ending is no dot file. */
    static boolean mayInclude(String path, Set<String> marked) {
        return includes(
                ZipNames.ifLettersAreBytes(path.replaceFirst(UNCERTAIN + "(?=\\.(?i:" + ENDINGS + ")$)", "_")), marked);
    }

    /** Whom a member's folders name, and its content if it is hidden. What is sent is searched for them. */
    public static List<Finding> namedBy(String path, Set<String> marked, byte[] start) {
        var names = new ArrayList<>(NameSearch.logins("/" + path.substring(0, path.lastIndexOf('/') + 1))
                .toList());
        if (includes(path, marked, start)) {
            String name =
                    path.substring(Math.max(path.lastIndexOf('/'), path.lastIndexOf(ZipNames.UNCERTAIN_BACKSLASH)) + 1);
            String text = TextFormats.decode(start);
            // LibreOffice writes the full name, the login and the computer first.
            if (name.startsWith(".~lock."))
                Arrays.stream(text.split(",", -1)).limit(3).forEach(names::add);
            if (name.startsWith("~$") && start.length > 0) addOwnerOfOfficeLock(start, names);
            NameSearch.logins(text).forEach(names::add);
        }
        return names.stream()
                .filter(name -> !name.isBlank())
                .map(name -> Finding.of("author", name.strip()))
                .toList();
    }

    private static void addOwnerOfOfficeLock(byte[] lock, List<String> names) {
        int length = Math.min(Byte.toUnsignedInt(lock[0]), lock.length - 1);
        names.add(new String(lock, 1, length, ISO_8859_1));
        for (int at : WIDE_NAME_AT) {
            if (at + 2 + 2 * length <= lock.length && lock[at] == lock[0] && lock[at + 1] == 0)
                names.add(new String(lock, at + 2, 2 * length, UTF_16LE));
        }
    }
}
