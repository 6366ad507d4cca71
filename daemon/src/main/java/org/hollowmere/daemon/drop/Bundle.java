package org.hollowmere.daemon.drop;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.daemon.problem.Problem;

/** A source's files, read as one run of bytes. Only their names and contents leave: no folder, owner or time. */
public final class Bundle {
    private final List<Path> paths;
    private final Manifest manifest;

    private Bundle(List<Path> paths, Manifest manifest) {
        this.paths = paths;
        this.manifest = manifest;
    }

    /** Reads every file through once. */
    public static Bundle of(List<Path> paths) throws Problem {
        if (paths.size() > Manifest.MAX_FILES) {
            throw new Problem("A drop takes " + Manifest.MAX_FILES + " files at a time.", "Put them in one archive.");
        }
        var entries = new ArrayList<Manifest.Entry>();
        for (Path path : paths) entries.add(describe(path));
        return new Bundle(List.copyOf(paths), new Manifest(List.copyOf(entries)));
    }

    public Manifest manifest() {
        return manifest;
    }

    /** Up to {@code most} bytes, all from one file. {@code offset} is short of the end. */
    byte[] read(long offset, int most) throws Problem {
        int index = 0;
        long within = offset;
        while (within >= sizeOf(index)) within -= sizeOf(index++);
        var bytes = ByteBuffer.allocate((int) Math.min(most, sizeOf(index) - within));
        try (var file = FileChannel.open(paths.get(index))) {
            while (bytes.hasRemaining()) {
                if (file.read(bytes, within + bytes.position()) < 0) throw new EOFException("it has shrunk");
            }
            return bytes.array();
        } catch (IOException e) {
            throw Problem.cannot("read " + paths.get(index), e, "Leave the files alone until they are sent.");
        }
    }

    private long sizeOf(int index) {
        return manifest.files().get(index).size();
    }

    private static Manifest.Entry describe(Path path) throws Problem {
        if (Files.exists(path) && !Files.isRegularFile(path)) {
            throw new Problem(path + " is not an ordinary file.", "To send a folder, make an archive of it.");
        }
        try (InputStream in = Files.newInputStream(path)) {
            long size = Files.size(path);
            if (size > Manifest.MAX_FILE_SIZE) throw new IOException("it is over a tebibyte");
            byte[] hash = Sha256.copy(in, size, OutputStream.nullOutputStream());
            return new Manifest.Entry(path.getFileName().toString(), size, hash);
        } catch (IOException e) {
            throw Problem.cannot("read " + path, e, "Check the file's name.");
        }
    }
}
