package org.hollowmere.newsroom.host;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Set;
import java.util.stream.Collectors;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.platform.Platform;

/** The chunks of each item of files, in one file that is named by the item's id. */
record ChunkFiles(Path folder) {
    /** Returns once the chunk is synced. */
    void write(ItemId item, int index, byte[] chunk) throws IOException {
        Path file = fileOf(item);
        var options = Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try (var channel = FileChannel.open(file, options, PrivateFiles.OWNER_ONLY)) {
            channel.position((long) index * Manifest.SEALED_CHUNK);
            for (var rest = ByteBuffer.wrap(chunk); rest.hasRemaining(); ) channel.write(rest);
            Platform.current().disk().force(channel, file);
        }
        if (index == 0) Platform.current().disk().settle(file);
    }

    /** Whatever is there, which may be too short. */
    byte[] read(ItemId item, int index, int length) throws IOException {
        try (var channel = FileChannel.open(fileOf(item))) {
            return Channels.newInputStream(channel.position((long) index * Manifest.SEALED_CHUNK))
                    .readNBytes(length);
        } catch (NoSuchFileException _) {
            return new byte[0];
        }
    }

    long length(ItemId item) throws IOException {
        try {
            return Files.size(fileOf(item));
        } catch (NoSuchFileException _) {
            return 0;
        }
    }

    /** For chunks that a killed process may have written. */
    void settle(ItemId item) throws IOException {
        Platform.current().disk().settle(fileOf(item));
    }

    void delete(ItemId item) throws IOException {
        Files.deleteIfExists(fileOf(item));
    }

    void deleteAllBut(Collection<ItemId> items) throws IOException {
        Set<Path> kept = items.stream().map(this::fileOf).collect(Collectors.toSet());
        try (var files = Files.list(folder)) {
            for (Path file : files.filter(file -> !kept.contains(file)).toList()) Files.delete(file);
        }
    }

    long freeSpace() throws IOException {
        return Platform.current().disk().freeSpace(folder);
    }

    private Path fileOf(ItemId item) {
        return folder.resolve(HexFormat.of().formatHex(item.reveal()));
    }
}
