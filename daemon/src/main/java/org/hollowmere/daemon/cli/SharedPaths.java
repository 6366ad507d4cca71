package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.DosFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.hollowmere.attachment.FileNames;
import org.hollowmere.cleaner.formats.Finding;
import org.hollowmere.cleaner.formats.Format;
import org.hollowmere.cleaner.formats.HiddenMembers;
import org.hollowmere.daemon.share.Manifest;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/**
 * The files that {@code share} was given, with those in its folders. A folder follows the rules of an archive: its
 * {@link HiddenMembers} are left out, and the rest are in the order in which people count.
 *
 * @param namesLeftOut whom the hidden members name
 */
record SharedPaths(List<Found> files, List<Finding> namesLeftOut) {
    /** Of the files inside a folder's hidden folders, so many are searched for names. */
    private static final int MAX_SEARCHED = 1_000;

    /** A file, and the folders before its name, each with a slash. */
    record Found(Path file, String folders) {}

    /** @param tell is told what is left out */
    static SharedPaths of(List<Path> paths, Consumer<String> tell) throws Problem {
        var files = new ArrayList<Found>();
        var names = new LinkedHashSet<Finding>();
        for (Path path : paths) {
            if (Files.isDirectory(path)) files.addAll(filesBelow(path, names, tell));
            else files.add(new Found(path, ""));
        }
        if (files.isEmpty())
            throw new Problem("There is no file to share.", "To send a hidden file or a link's, name it by itself.");
        if (files.size() > Manifest.MAX_FILES)
            throw new Problem(
                    "A share has 1 to " + Manifest.MAX_FILES + " files.", "To send more, pack them into an archive.");
        return new SharedPaths(List.copyOf(files), List.copyOf(names));
    }

    List<Path> paths() {
        return files.stream().map(Found::file).toList();
    }

    private static List<Found> filesBelow(Path named, Set<Finding> names, Consumer<String> tell) throws Problem {
        try {
            var walk = new Walk(named, named.toRealPath(), names, tell);
            Files.walkFileTree(walk.top, walk);
            // It is called what its owner typed, even if that is a link to a folder of another name.
            Path name = named.toAbsolutePath().normalize().getFileName();
            String first = name == null ? "" : name + "/";
            return walk.shown.stream()
                    .sorted(Comparator.comparing(walk::pathOf, FileNames::compare)
                            .thenComparing(Comparator.naturalOrder()))
                    .map(file -> new Found(file, first + walk.pathOf(file).replaceFirst("[^/]*+\\z", "")))
                    .toList();
        } catch (IOException e) {
            throw Problem.cannot("read all of " + named, e, "Name only what you can read.");
        }
    }

    private static final class Walk extends SimpleFileVisitor<Path> {
        private final Path named;
        private final Path top;
        private final Set<Finding> names;
        private final Consumer<String> tell;
        private final Set<String> marked = new HashSet<>();
        private final List<Path> shown = new ArrayList<>();
        private int searched;

        Walk(Path named, Path top, Set<Finding> names, Consumer<String> tell) {
            this.named = named;
            this.top = top;
            this.names = names;
            this.tell = tell;
        }

        @Override
        public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) throws IOException {
            if (folder.equals(top)) return noteList(folder);
            if (isInHiddenFolder(folder)) return nextInHiddenFolder();
            noteMark(folder);
            if (HiddenMembers.includes(pathOf(folder) + "/", marked)) return leaveOut(folder, "hidden");
            return noteList(folder);
        }

        @Override
        public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
            if (isInHiddenFolder(file)) {
                if (attributes.isRegularFile()) search(file);
                return nextInHiddenFolder();
            }
            // A link may lead to what its owner does not mean to send.
            if (!attributes.isRegularFile()) return leaveOut(file, "a link or no plain file");
            noteMark(file);
            if (HiddenMembers.includes(pathOf(file), marked, search(file))) return leaveOut(file, "hidden");
            shown.add(file);
            return shown.size() > Manifest.MAX_FILES ? FileVisitResult.TERMINATE : FileVisitResult.CONTINUE;
        }

        @Override
        public FileVisitResult visitFileFailed(Path entry, IOException failure) throws IOException {
            if (entry.equals(top)) throw failure;
            if (isInHiddenFolder(entry)) return FileVisitResult.CONTINUE;
            if (HiddenMembers.includes(pathOf(entry), marked)) return leaveOut(entry, "hidden");
            throw failure;
        }

        String pathOf(Path entry) {
            return top.relativize(entry).toString();
        }

        private boolean isInHiddenFolder(Path entry) {
            return HiddenMembers.includes(pathOf(entry.resolveSibling("")) + "/", marked);
        }

        private FileVisitResult nextInHiddenFolder() {
            return ++searched > MAX_SEARCHED ? FileVisitResult.SKIP_SIBLINGS : FileVisitResult.CONTINUE;
        }

        private FileVisitResult leaveOut(Path entry, String kind) {
            tell.accept("Left out, since it is " + kind + ": " + Text.printable(named + "/" + pathOf(entry)));
            return FileVisitResult.CONTINUE;
        }

        /** Returns the file's start. */
        private byte[] search(Path file) throws IOException {
            try (InputStream content = Files.newInputStream(file)) {
                byte[] start = content.readNBytes(Format.PREFIX_LENGTH);
                names.addAll(HiddenMembers.namedBy(pathOf(file), marked, start));
                return start;
            } catch (IOException e) {
                if (HiddenMembers.includes(pathOf(file), marked)) return new byte[0];
                throw e;
            }
        }

        private FileVisitResult noteList(Path folder) throws IOException {
            Path list = folder.resolve(HiddenMembers.LIST);
            if (Files.isRegularFile(list))
                marked.addAll(HiddenMembers.listedIn(folder.equals(top) ? "" : pathOf(folder) + "/", search(list)));
            return FileVisitResult.CONTINUE;
        }

        private void noteMark(Path entry) {
            try {
                if (Files.readAttributes(entry, DosFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
                        .isHidden()) marked.add(pathOf(entry));
            } catch (IOException | UnsupportedOperationException _) {
                // This disk has no such marks.
            }
        }
    }
}
