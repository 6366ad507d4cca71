package org.hollowmere.daemon.drop;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.daemon.store.PrivateFiles;

/**
 * One source's files at a drop: a folder with a {@code manifest}, and the bytes so far in {@code partial}, which
 * becomes {@code content} once it is checked and synced. No name of the source's choosing is used here.
 */
public record Submission(Path folder) {
    private static final String MANIFEST = "manifest";
    private static final String PARTIAL = "partial";
    private static final String CONTENT = "content";

    public String id() {
        return folder.getFileName().toString();
    }

    public boolean isComplete() {
        return Files.exists(folder.resolve(CONTENT));
    }

    public Manifest manifest() throws IOException {
        try {
            return Manifest.read(new WireReader(Files.readAllBytes(folder.resolve(MANIFEST))));
        } catch (Malformed _) {
            throw new IOException("the list of its files is damaged");
        }
    }

    public long received() {
        return bytes().toFile().length();
    }

    public Instant lastChanged() {
        return Instant.ofEpochMilli(
                (Files.exists(bytes()) ? bytes() : folder).toFile().lastModified());
    }

    /** Writes the files into a new folder, under harmless names, and checks them on the way. */
    public List<Path> copyTo(Path target) throws IOException {
        Manifest manifest = manifest();
        List<String> names = manifest.harmlessNames();
        Path draft = target.resolveSibling(target.getFileName() + ".unfinished");
        erase(draft);
        PrivateFiles.createDirectories(draft);
        var options = Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        try (InputStream in = Files.newInputStream(folder.resolve(CONTENT))) {
            for (int i = 0; i < names.size(); i++) {
                try (var out = FileChannel.open(draft.resolve(names.get(i)), options, PrivateFiles.OWNER_ONLY)) {
                    if (!copies(manifest.files().get(i), in, Channels.newOutputStream(out))) {
                        throw new IOException("it has been damaged since it arrived");
                    }
                    out.force(true);
                }
            }
        }
        PrivateFiles.publish(draft, target);
        return names.stream().map(target::resolve).toList();
    }

    /** The content goes first, so that a crash cannot leave something that looks complete and has no manifest. */
    public void remove() throws IOException {
        Files.deleteIfExists(folder.resolve(CONTENT));
        erase(folder);
    }

    boolean isBegun() {
        return Files.exists(folder.resolve(MANIFEST)) && Files.exists(bytes());
    }

    void begin(Manifest manifest) throws IOException {
        PrivateFiles.replace(folder.resolve(PARTIAL), new byte[0]);
        PrivateFiles.replace(folder.resolve(MANIFEST), manifest.toBytes());
    }

    /** Not synced: the source still has these bytes, and {@link #finish} finds any that a power cut spoiled. */
    void append(ByteBuffer bytes) throws IOException {
        try (var out = FileChannel.open(folder.resolve(PARTIAL), StandardOpenOption.APPEND)) {
            while (bytes.hasRemaining()) out.write(bytes);
        }
    }

    /** False if a file is not what the manifest says. */
    boolean finish() throws IOException {
        try (InputStream in = Files.newInputStream(folder.resolve(PARTIAL))) {
            for (Manifest.Entry file : manifest().files()) {
                if (!copies(file, in, OutputStream.nullOutputStream())) return false;
            }
        }
        PrivateFiles.publish(folder.resolve(PARTIAL), folder.resolve(CONTENT));
        return true;
    }

    /** A crash may have come between {@link #finish}'s rename and its last sync, and a receipt must not. */
    void makeDurable() throws IOException {
        try (var channel = FileChannel.open(folder, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    private Path bytes() {
        return folder.resolve(isComplete() ? CONTENT : PARTIAL);
    }

    private static boolean copies(Manifest.Entry file, InputStream in, OutputStream out) throws IOException {
        return Arrays.equals(Sha256.copy(in, file.size(), out), file.sha256());
    }

    private static void erase(Path folder) throws IOException {
        if (!Files.isDirectory(folder, LinkOption.NOFOLLOW_LINKS)) return;
        try (var files = Files.list(folder)) {
            for (Path file : files.toList()) Files.delete(file);
        }
        Files.delete(folder);
    }
}
