package org.hollowmere.node.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import org.hollowmere.node.system.OperatingSystem;

/** Files that only their owner can read, and that a power cut leaves either whole or as they were. */
public final class PrivateFiles {
    private static final OperatingSystem SYSTEM = OperatingSystem.current();

    public static final FileAttribute<?> OWNER_ONLY = SYSTEM.ownerOnlyFile();

    private PrivateFiles() {}

    /** A folder with all that is in it, if it exists. Links are not followed. */
    public static void deleteTree(Path folder) throws IOException {
        if (Files.notExists(folder)) return;
        try (var files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) Files.deleteIfExists(file);
        } catch (UncheckedIOException e) {
            throw new IOException(e);
        }
    }

    public static void createDirectories(Path directory) throws IOException {
        if (Files.isDirectory(directory)) return;
        createDirectories(parentOf(directory));
        Files.createDirectories(directory, SYSTEM.ownerOnlyFolder());
        SYSTEM.syncFolder(parentOf(directory));
    }

    /** Fails if the file exists, even if another process made it a moment ago. */
    public static void create(Path file, byte[] content) throws IOException {
        createDirectories(parentOf(file));
        Path draft = Files.createTempFile(parentOf(file), ".", ".draft", OWNER_ONLY);
        try {
            fill(draft, content);
            Files.createLink(file, draft);
        } finally {
            Files.delete(draft);
        }
        SYSTEM.syncFolder(parentOf(file));
    }

    /** Like {@link #create}, but also on a disk that has no hard links, at the price that a crash may leave a part. */
    public static void createAnywhere(Path file, byte[] content) throws IOException {
        Files.createFile(file, OWNER_ONLY);
        try {
            fill(file, content);
        } catch (IOException e) {
            Files.deleteIfExists(file); // It would be in the way of the next try.
            throw e;
        }
        SYSTEM.syncFolder(parentOf(file));
    }

    /** For a file that has one writer. */
    public static void replace(Path file, byte[] content) throws IOException {
        Path draft = newDraft(file);
        fill(draft, content);
        publish(draft, file);
    }

    /** Creates an empty temporary file beside {@code file}, replacing any that a crash left. */
    public static Path newDraft(Path file) throws IOException {
        createDirectories(parentOf(file));
        Path draft = draftOf(file);
        Files.deleteIfExists(draft);
        return Files.createFile(draft, OWNER_ONLY);
    }

    public static Path draftOf(Path file) {
        return file.resolveSibling(file.getFileName() + ".draft");
    }

    public static void publish(Path draft, Path file) throws IOException {
        SYSTEM.syncFile(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        SYSTEM.syncFolder(parentOf(file));
    }

    /** Deletes durably: the file does not come back after a power cut. */
    public static void delete(Path file) throws IOException {
        Files.delete(file);
        SYSTEM.syncFolder(parentOf(file));
    }

    /**
     * Overwrites a small secret before deleting it. Flash memory and some file systems keep a copy regardless. If the
     * file has another name, which may be a backup's, only this one is removed, and the result is false.
     */
    static boolean erase(Path file) throws IOException {
        deleteLinkedDrafts(file);
        boolean onlyName = !Files.isSymbolicLink(file) && !SYSTEM.hasOtherName(file);
        if (onlyName) fill(file, new byte[Math.toIntExact(Files.size(file))]);
        delete(file);
        return onlyName;
    }

    /** A crash in {@link #create} can leave the draft as a second name of the file. */
    private static void deleteLinkedDrafts(Path file) throws IOException {
        try (var drafts = Files.newDirectoryStream(parentOf(file), ".*.draft")) {
            for (Path draft : drafts) {
                if (Files.exists(file) && Files.isSameFile(draft, file)) Files.delete(draft);
            }
        }
    }

    private static void fill(Path file, byte[] content) throws IOException {
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            for (var rest = ByteBuffer.wrap(content); rest.hasRemaining(); ) channel.write(rest);
            channel.force(true);
        }
    }

    /** Syncs an existing file. What a killed process wrote is readable at once, but may not be on the disk yet. */
    public static void settle(Path file) throws IOException {
        SYSTEM.syncFile(file);
        syncName(file);
    }

    /** Syncs the file's folder, and so any renaming in it. */
    public static void syncName(Path file) throws IOException {
        SYSTEM.syncFolder(parentOf(file));
    }

    /**
     * What a rename keeps and a copy cannot: the inode and the time of creation. Both, since file systems reuse inodes, and not
     * all keep the time. The device's number can change at a boot.
     */
    public static String identityOf(Path file) throws IOException {
        boolean hasInodes = file.getFileSystem().supportedFileAttributeViews().contains("unix");
        Map<String, Object> attributes =
                Files.readAttributes(file, hasInodes ? "unix:ino,creationTime" : "creationTime");
        return attributes.get("ino") + " " + attributes.get("creationTime");
    }

    private static Path parentOf(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }
}
