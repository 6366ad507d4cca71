package org.hollowmere.cleaner.formats;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.hollowmere.attachment.FileNames;

/**
 * Cleans a ZIP archive member by member, each as if it had been attached by itself. Its folders keep their shape, and its
 * {@link HiddenMembers} are left out.
 */
final class Archives {
    private final Map<String, ZipWriter.Packed> neutral = new LinkedHashMap<>();
    private final Map<String, ZipWriter.Packed> named = new LinkedHashMap<>();
    private final Map<String, String> folders = new HashMap<>();
    private final Set<String> inCodePage;
    private final boolean usesBackslashes;

    private Archives(byte[] archive) throws IOException {
        inCodePage = new HashSet<>(Zip.namedInCodePage(archive));
        usesBackslashes = Zip.usesBackslashes(archive);
    }

    static Copy clean(byte[] archive, Cleaning cleaning) throws IOException {
        cleaning.note("file_archive");
        var copy = new Archives(archive);
        Map<String, byte[]> members = Zip.read(archive, cleaning);
        boolean hasMembers = !members.isEmpty();
        Set<String> marked = new HashSet<>(Zip.markedHidden(archive));
        members.forEach((name, content) -> {
            String folder = name.substring(0, name.lastIndexOf('/') + 1);
            if (name.equals(folder + HiddenMembers.LIST)) marked.addAll(HiddenMembers.listedIn(folder, content));
        });
        // The new numbers are all that is left of the members' order, so page-2 must come before page-10. Only the
        // first few
        // that are left out are named, so those that nobody would miss come last.
        Comparator<String> order = Comparator.comparing(
                        (String name) -> name.contains("__MACOSX/") || name.endsWith(".DS_Store"))
                .thenComparing(name -> HiddenMembers.includes(name, marked) ? "" : name, FileNames::compare);
        for (String name : members.keySet().stream().sorted(order).toList()) {
            var member = Original.of(name, requireNonNull(members.remove(name)));
            HiddenMembers.namedBy(name, marked, member.start).forEach(cleaning::add);
            if (HiddenMembers.includes(name, marked, member.start)) {
                cleaning.note("file_hidden_members", name);
                continue;
            }
            if (HiddenMembers.mayInclude(name, marked)) cleaning.ask(Hidden.UNCERTAIN_MEMBERS, name);
            if (member.format.family() == Format.Family.TEXT) cleaning.note("file_text_members", name);
            copy.add(name, member, cleaning.searchLater(name, cleaning.cleanMember(name, member)));
        }
        if (hasMembers && copy.neutral.isEmpty()) throw new HeldBack(Verdict.ALL_HIDDEN);
        byte[] bytes = ZipWriter.write(copy.neutral, Set.of());
        return new Copy(
                "zip",
                bytes.length,
                new ByteArrayInputStream(bytes),
                Copy.of("zip", ZipWriter.write(copy.named, copy.inCodePage)));
    }

    private void add(String name, Original member, Copy cleaned) throws IOException {
        var packed = ZipWriter.Packed.of(
                cleaned.bytes(), member.format.verdictAsItIs().isPresent());
        neutral.put(
                folderOf(usesBackslashes ? ZipNames.ifLettersAreBytes(name) : name) + "file-" + (neutral.size() + 1)
                        + "." + cleaned.ending(),
                packed);
        String own = cleaned.ending().equals(member.ending()) ? name : name + "." + cleaned.ending();
        if (inCodePage.contains(name)) inCodePage.add(own);
        Copy inner = cleaned.withOwnNames();
        if (named.put(own, inner == null ? packed : ZipWriter.Packed.of(inner.bytes(), false)) != null) {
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
