package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;

import java.util.Arrays;
import java.util.Set;
import java.util.regex.Pattern;

/** The members of an archive that a file manager does not show, so that their owner packed them unawares. */
final class HiddenMembers {
    /** Dot files, the locks of editors, and what Windows and macOS keep in folders. */
    private static final Pattern HIDDEN_STEP = Pattern.compile("(?is)\\.(?!\\.?$).*|~\\$.*"
            + "|(eh)?thumbs(_vista)?\\.db(:.*)?|desktop\\.ini|\\$RECYCLE\\.BIN|System Volume Information"
            + "|.*\\WZone\\.Identifier|__MACOSX|Icon\\r|@eaDir");

    /** No folder is one. In Windows's code pages for East Asia, a folder's last letter may end in the byte of a tilde. */
    private static final Pattern BACKUP =
            Pattern.compile("(?is)(.*[/\\\\])?([^/\\\\]*(?<=\\p{ASCII})~|#[^/\\\\]*#|(~|lu)[^/\\\\]*\\.tmp)");

    /** Where Word's lock file, and Excel's, have the length of the name in UTF-16. */
    private static final int[] WIDE_NAME_AT = {54, 55};

    private HiddenMembers() {}

    /** @param marked the files and folders that have the hidden attribute, without a last slash */
    static boolean includes(String path, Set<String> marked) {
        int end = -1;
        for (String step : path.split("[/\\\\]", -1)) {
            end += step.length() + 1;
            if (HIDDEN_STEP.matcher(step).matches() || marked.contains(path.substring(0, end))) return true;
        }
        return BACKUP.matcher(path).matches();
    }

    /** Notes whom it names, so that the other members are searched for them. */
    static void inspect(String path, byte[] member, Cleaning cleaning) {
        String name = path.substring(path.lastIndexOf('/') + 1);
        String text = TextFormats.decode(member);
        if (name.startsWith(".~lock.")) {
            // LibreOffice writes the full name, the login and the computer first.
            Arrays.stream(text.split(",", -1)).limit(3).forEach(field -> cleaning.add("author", field));
        } else if (name.startsWith("~$") && member.length > 0) {
            inspectOfficeLock(member, cleaning);
        }
        NameSearch.logins(text).forEach(login -> cleaning.add("author", login));
    }

    private static void inspectOfficeLock(byte[] lock, Cleaning cleaning) {
        int length = Math.min(Byte.toUnsignedInt(lock[0]), lock.length - 1);
        cleaning.add("author", new String(lock, 1, length, ISO_8859_1));
        for (int at : WIDE_NAME_AT) {
            if (at + 2 + 2 * length <= lock.length && lock[at] == lock[0] && lock[at + 1] == 0) {
                cleaning.add("author", new String(lock, at + 2, 2 * length, UTF_16LE));
            }
        }
    }
}
