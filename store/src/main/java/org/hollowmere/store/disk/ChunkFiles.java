package org.hollowmere.store.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Chunks;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.wire.Encoding;

/** The chunks of each record, in one file that is named by the record's id. */
record ChunkFiles(Path folder) {
    /** Returns once the chunk is synced. */
    void write(Entry entry, int index, byte[] chunk) throws IOException {
        Path file = fileOf(entry.id());
        var options = Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try (var channel = FileChannel.open(file, options, PrivateFiles.OWNER_ONLY)) {
            channel.position((long) index * entry.chunks().length(0));
            for (var rest = ByteBuffer.wrap(chunk); rest.hasRemaining(); ) channel.write(rest);
            Platform.current().disk().force(channel, file);
        }
        if (index == 0) settle(entry.id());
    }

    /** Empty unless it is intact. */
    Optional<byte[]> read(Entry entry, int index) throws IOException {
        Chunks chunks = entry.chunks();
        if (index >= chunks.count()) return Optional.empty();
        try (var channel = FileChannel.open(fileOf(entry.id()))) {
            byte[] chunk = Channels.newInputStream(channel.position((long) index * chunks.length(0)))
                    .readNBytes(chunks.length(index));
            return Optional.of(chunk).filter(it -> chunks.matches(index, it));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    /** Gives a file of chunks a second name here, or copies it if the disk has no links. */
    void adopt(RecordId id, Path source) throws IOException {
        delete(id);
        try {
            Files.createLink(fileOf(id), source);
        } catch (IOException | UnsupportedOperationException _) {
            Files.copy(source, fileOf(id));
        }
    }

    long length(RecordId id) throws IOException {
        try {
            return Files.size(fileOf(id));
        } catch (NoSuchFileException _) {
            return 0;
        }
    }

    /** For chunks that a killed process may have written. */
    void settle(RecordId id) throws IOException {
        Platform.current().disk().settle(fileOf(id));
    }

    void delete(RecordId id) throws IOException {
        Files.deleteIfExists(fileOf(id));
    }

    void deleteAllBut(Collection<RecordId> ids) throws IOException {
        Set<Path> kept = ids.stream().map(this::fileOf).collect(Collectors.toSet());
        try (var files = Files.list(folder)) {
            for (Path file : files.filter(file -> !kept.contains(file)).toList()) Files.delete(file);
        }
    }

    long freeSpace() throws IOException {
        return Platform.current().disk().freeSpace(folder);
    }

    private Path fileOf(RecordId id) {
        return folder.resolve(Encoding.hex(id));
    }
}
