package org.hollowmere.cleaner.formats;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Cleans a ZIP archive member by member, each as if it had been attached by itself. Its folders keep their shape, and its
 * {@link HiddenMembers} are left out.
 */
final class Archives {
    private static final int MAX_DIGITS = 20;
    private static final Pattern NUMBER = Pattern.compile("\\d{1," + MAX_DIGITS + "}");

    private final Map<String, Zip.Packed> neutral = new LinkedHashMap<>();
    private final Map<String, Zip.Packed> named = new LinkedHashMap<>();
    private final Map<String, String> folders = new HashMap<>();

    private Archives() {}

    static Copy clean(byte[] archive, Cleaning cleaning) throws IOException {
        cleaning.note("file_archive");
        var copy = new Archives();
        Map<String, byte[]> members = Zip.read(archive, cleaning);
        boolean hasMembers = !members.isEmpty();
        Set<String> marked = Zip.markedHidden(archive);
        // Only the first few that are left out are named, so those that nobody would miss come last.
        Comparator<String> order = Comparator.comparing(
                        (String name) -> name.contains("__MACOSX/") || name.endsWith(".DS_Store"))
                .thenComparing(name -> HiddenMembers.includes(name, marked) ? "" : asPeopleCount(name));
        for (String name : members.keySet().stream().sorted(order).toList()) {
            var member = Original.of(requireNonNull(members.remove(name)));
            NameSearch.logins("/" + name.substring(0, name.lastIndexOf('/') + 1))
                    .forEach(login -> cleaning.add("author", login));
            if (HiddenMembers.includes(name, marked) || member.format.family() == Format.Family.FINDER_NOTES) {
                HiddenMembers.inspect(name, member.start, cleaning);
                cleaning.note("file_hidden_members", name);
                continue;
            }
            if (member.format.family() == Format.Family.TEXT) cleaning.note("file_text_members", name);
            copy.add(name, member, cleaning.searchLater(name, cleaning.cleanMember(name, member)));
        }
        if (hasMembers && copy.neutral.isEmpty()) throw new HeldBack(Verdict.ALL_HIDDEN);
        byte[] bytes = Zip.write(copy.neutral);
        return new Copy("zip", bytes.length, new ByteArrayInputStream(bytes), Copy.of("zip", Zip.write(copy.named)));
    }

    /** The new numbers are all that is left of the members' order, so page-2 must come before page-10. */
    private static String asPeopleCount(String name) {
        return NUMBER.matcher(name.toLowerCase(Locale.ROOT))
                .replaceAll(number -> "0".repeat(MAX_DIGITS - number.group().length()) + number.group());
    }

    private void add(String name, Original member, Copy cleaned) throws IOException {
        var packed =
                Zip.Packed.of(cleaned.bytes(), member.format.verdictAsItIs().isPresent());
        neutral.put(folderOf(name) + "file-" + (neutral.size() + 1) + "." + cleaned.ending(), packed);
        String own = cleaned.ending().equals(member.ending()) ? name : name + "." + cleaned.ending();
        Copy inner = cleaned.withOwnNames();
        if (named.put(own, inner == null ? packed : Zip.Packed.of(inner.bytes(), false)) != null) {
            throw new IOException("two members would have one name");
        }
    }

    private String folderOf(String name) {
        int end = name.lastIndexOf('/');
        if (end <= 0) return "";
        String folder = name.substring(0, end);
        String parent = folderOf(folder);
        int number = folders.size() + 1;
        return folders.computeIfAbsent(folder, _ -> parent + "folder-" + number + "/");
    }
}
