package org.hollowmere.daemon.share;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.store.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * Writes a manifest's files in order, below a folder that nothing else uses. It goes on from what an earlier run has left there,
 * and trusts none of it: a file counts only once its hash is right.
 */
final class Download implements Closeable {
    private final Manifest manifest;
    private final List<Path> places;
    private final long total;
    private final MessageDigest hash = Attachment.newSha256();

    /** The file that is being written, or their number when all are whole. */
    private int index;

    private long offset;
    private long before;

    /** Whether this file has bytes of an earlier run, which a power cut may have damaged. */
    private boolean hasOldBytes;

    private @Nullable FileChannel file;

    Download(Manifest manifest, Path folder) throws IOException, Malformed {
        this.manifest = manifest;
        places = manifest.placesIn(folder);
        total = manifest.length();
        deleteUnlisted(folder);
        openNextUnfinished();
    }

    boolean isComplete() {
        return file == null;
    }

    ShareMessage.Fetch place() {
        return new ShareMessage.Fetch(index, offset);
    }

    long bytes() {
        return before + offset;
    }

    long total() {
        return total;
    }

    /**
     * False if the sender's next bytes are not the ones that it needs, so that it must be asked again from {@link #place}. Bytes
     * that all came in this run and have the wrong hash are malformed.
     */
    boolean write(byte[] bytes) throws IOException, Malformed {
        if (file == null || bytes.length == 0 || bytes.length > entry().length() - offset)
            throw new Malformed("it sent other bytes than it listed");
        for (var rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) file.write(rest);
        hash.update(bytes);
        offset += bytes.length;
        long expected = bytes();
        if (offset == entry().length() && finish(file)) openNextUnfinished();
        return bytes() == expected;
    }

    @Override
    public void close() throws IOException {
        if (file != null) file.close();
    }

    /** Another release may have chosen other places. Whatever is in the folder in the end passes for whole. */
    private void deleteUnlisted(Path folder) throws IOException {
        if (Files.notExists(folder)) return;
        try (Stream<Path> left = Files.walk(folder)) {
            for (Path entry : left.sorted(Comparator.reverseOrder()).toList()) {
                if (places.stream().noneMatch(place -> place.startsWith(entry))) Files.delete(entry);
            }
        }
    }

    private Manifest.Entry entry() {
        return manifest.files().get(index);
    }

    private void openNextUnfinished() throws IOException, Malformed {
        while (index < places.size()) {
            Path place = places.get(index);
            PrivateFiles.createDirectories(place.resolveSibling(""));
            file = FileChannel.open(
                    place, Set.of(CREATE, READ, WRITE, LinkOption.NOFOLLOW_LINKS), PrivateFiles.OWNER_ONLY);
            file.truncate(entry().length());
            for (var block = ByteBuffer.allocate(Attachment.READ_BYTES); file.read(block.clear()) > 0; )
                hash.update(block.flip());
            offset = file.position();
            hasOldBytes = offset > 0;
            if (offset < entry().length() || !finish(file)) return;
        }
    }

    /** Moves on if the file is right, and otherwise empties it. */
    private boolean finish(FileChannel whole) throws IOException, Malformed {
        offset = 0;
        if (!MessageDigest.isEqual(hash.digest(), entry().sha256())) {
            whole.truncate(0);
            if (!hasOldBytes) throw new Malformed("a file does not have the hash that it listed");
            hasOldBytes = false;
            return false;
        }
        whole.force(true);
        whole.close();
        PrivateFiles.syncName(places.get(index));
        file = null;
        before += entry().length();
        index++;
        return true;
    }
}
