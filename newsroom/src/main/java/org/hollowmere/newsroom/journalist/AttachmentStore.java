package org.hollowmere.newsroom.journalist;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.attachment.EncryptedFiles;
import org.hollowmere.newsroom.format.FilesLink;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.rpc.HostClient;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.text.Problem;

/**
 * The files of a journalist's letters, encrypted as their sources sent them. The keys are in the letters. A letter's files
 * are joined in one, which is partial, whole or damaged. A damaged one is fetched again, and is kept until then, since its
 * sound chunks may be the last copy.
 */
public final class AttachmentStore {
    private static final String PARTIAL = ".part";
    private static final String DAMAGED = ".damaged";
    private static final String DRAFT = ".draft";

    static final Pattern NAMES = Pattern.compile("[0-9a-f]{64}(\\" + PARTIAL + "|\\" + DAMAGED + ")?");

    /** With drafts. People may keep files of their own in the folder, and no other is erased. */
    private static final Pattern OWN_NAMES = Pattern.compile(NAMES + "(\\" + DRAFT + ")?");

    /** Downloads leave this much of the disk free, so that a stranger's files cannot crowd out letters. */
    private static final long DISK_TO_SPARE = 256 << 20;

    /** A read error may pass, and a backup must not have zeros for a chunk that is sound. */
    private static final int READ_TRIES = 3;

    /** A chunk is as its sender uploaded it, and does not decrypt. No other host has a better one. */
    static final class Undecryptable extends IOException {
        private static final long serialVersionUID = 1;

        Undecryptable(Malformed cause) {
            super(cause);
        }
    }

    /** It cannot be read. The desk's other files can. */
    static final class Damaged extends IOException {
        private static final long serialVersionUID = 1;

        Damaged() {
            super("the attachment is damaged");
        }
    }

    @FunctionalInterface
    private interface DiskAccess<T> {
        T run() throws IOException;
    }

    private final Path folder;
    private final Vault vault;
    private final NewsroomId newsroom;
    private final StoredWarnings warnings;
    private boolean closed;

    AttachmentStore(Path folder, Vault vault, NewsroomId newsroom, StoredWarnings warnings) throws IOException {
        this.folder = folder;
        this.vault = vault;
        this.newsroom = newsroom;
        this.warnings = warnings;
        PrivateFiles.createDirectories(folder);
    }

    public boolean has(FilesLink files) {
        return Files.exists(fileOf(files));
    }

    /** Whether attachment {@code number} has arrived, which it may have before the letter's larger files. */
    public boolean has(Letter letter, int number) throws IOException {
        FilesLink files = requireNonNull(letter.files());
        // An empty file needs no bytes, but cannot be read before there is a file to read it from.
        return has(files)
                || Files.exists(damagedOf(files))
                || bytesFetched(files) >= Math.max(1, letter.offsetOf(number + 1));
    }

    /** How much of a letter's joined files can be read. */
    long bytesFetched(FilesLink files) throws IOException {
        try {
            long wholeChunks = Files.size(partOf(files)) / Manifest.SEALED_CHUNK;
            return Math.min(files.key().length(), wholeChunks * Manifest.CHUNK);
        } catch (NoSuchFileException _) {
            return has(files) ? files.key().length() : 0;
        }
    }

    /** Decrypts an attachment that it {@link #has(Letter, int)}. */
    public void copy(Letter letter, int number, OutputStream out) throws IOException {
        FilesLink files = requireNonNull(letter.files());
        copy(letter.thread().id(), files, letter.offsetOf(number), letter.offsetOf(number + 1), out);
    }

    /** Reads all that has arrived of a letter's files, so that damage is noticed. */
    void verify(ThreadId thread, FilesLink files) throws IOException {
        long length = Files.exists(damagedOf(files)) ? files.key().length() : bytesFetched(files);
        try {
            copy(thread, files, 0, length, OutputStream.nullOutputStream());
        } catch (Damaged _) {
            // The journalist has been warned, if fetching it again can help.
        }
    }

    /** Also those whose letter is damaged. */
    List<Path> list() throws IOException {
        try (var all = Files.list(folder)) {
            return all.filter(file ->
                            NAMES.matcher(String.valueOf(file.getFileName())).matches())
                    .sorted()
                    .toList();
        }
    }

    /** Copies one of those as it is stored. False if the disk could not read it all, and zeros stand for some chunks. */
    static boolean copyStored(Path file, OutputStream out) throws IOException {
        boolean whole = true;
        try (var channel = FileChannel.open(file)) {
            long size = channel.size();
            for (int index = 0; (long) index * Manifest.SEALED_CHUNK < size; index++) {
                int length = (int) Math.min(Manifest.SEALED_CHUNK, size - (long) index * Manifest.SEALED_CHUNK);
                Optional<byte[]> chunk = tryReadChunk(channel, index);
                whole &= chunk.isPresent();
                out.write(chunk.orElseGet(() -> new byte[length]));
            }
        }
        return whole;
    }

    /** Warns if one of the {@code unsound} is a copy of these files, and has them fetched again. */
    void onUnsound(ThreadId thread, FilesLink files, Set<Path> unsound) throws IOException {
        if (copiesOf(files).stream().noneMatch(unsound::contains)) return;
        warnings.raiseIfPossible(StoredWarnings.Topic.FILES_DAMAGED, thread.name());
        // A partial file is checked when its download goes on.
        if (unsound.contains(fileOf(files))) setAside(files);
    }

    private void copy(ThreadId thread, FilesLink files, long start, long end, OutputStream out) throws IOException {
        for (long from = start; from < end; ) {
            byte[] chunk = openChunk(thread, files, (int) (from / Manifest.CHUNK));
            int offset = (int) (from % Manifest.CHUNK);
            int count = (int) Math.min(chunk.length - offset, end - from);
            if (count <= 0) throw new Damaged();
            out.write(chunk, offset, count);
            from += count;
        }
    }

    /** From any copy in which it is sound. They are tried in the order in which one is renamed to the next. */
    private byte[] openChunk(ThreadId thread, FilesLink files, int index) throws IOException {
        var unsound = new HashSet<Path>();
        for (Path copy : copiesOf(files)) {
            try (var channel = FileChannel.open(copy)) {
                return files.key().open(index, tryReadChunk(channel, index).orElse(new byte[0]));
            } catch (Malformed _) {
                unsound.add(copy);
            } catch (NoSuchFileException _) {
                // Usually there is only one.
            }
        }
        if (unsound.isEmpty()) throw new IOException("the attachment has been erased");
        onUnsound(thread, files, unsound);
        throw new Damaged();
    }

    /** Not while files are being erased, which keeps only the names that it has seen. */
    private synchronized void setAside(FilesLink files) throws IOException {
        if (!closed && has(files)) Files.move(fileOf(files), damagedOf(files), StandardCopyOption.ATOMIC_MOVE);
    }

    /** How many more bytes may be downloaded. */
    long room() throws IOException {
        return Platform.current().disk().freeSpace(folder) - DISK_TO_SPARE;
    }

    /**
     * Fetches from one host what is still missing of the first {@code limit} bytes, padding included. Whatever arrived is
     * kept for the next try. Only chunks that decrypt are kept, so one that fails later has been damaged here.
     *
     * @throws UncheckedIOException if the desk's disk fails, so that this is not taken for a host's failure
     */
    void download(FilesLink files, Item item, long limit, HostClient host, LongConsumer onBytes) throws IOException {
        int end = (int) Math.min(item.manifest().chunks(), limit / Manifest.CHUNK);
        var options = Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try (var channel = onDisk(() -> FileChannel.open(partOf(files), options, PrivateFiles.OWNER_ONLY))) {
            host.getChunks(item, onDisk(() -> keepSoundChunks(channel, item)), end, (index, chunk) -> {
                try {
                    var _ = files.key().open(index, chunk);
                } catch (Malformed e) {
                    throw new Undecryptable(e);
                }
                for (var rest = ByteBuffer.wrap(chunk); rest.hasRemaining(); ) {
                    var _ = onDisk(() -> channel.write(rest, (long) index * Manifest.SEALED_CHUNK + rest.position()));
                }
                onBytes.accept(Math.min(files.key().length(), (index + 1L) * Manifest.CHUNK));
            });
        }
        try {
            if (end == item.manifest().chunks()) Platform.current().disk().publish(partOf(files), fileOf(files));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Stores the files of a reply of ours, if they fit. It writes a draft, since a download may have the partial file. */
    void keep(EncryptedFiles files) throws IOException, Problem {
        FilesLink link = files.link();
        if (link.key().paddedLength() > room()) return;
        Path draft = draftOf(link);
        var options = Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        try {
            try (var out = Channels.newOutputStream(FileChannel.open(draft, options, PrivateFiles.OWNER_ONLY))) {
                for (int index = 0; index < files.item().manifest().chunks(); index++) out.write(files.chunk(index));
            }
            Platform.current().disk().publish(draft, fileOf(link));
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Returns how many there are. What follows them was damaged by a crash or the disk, and must not count as fetched. */
    static int keepSoundChunks(SeekableByteChannel channel, Item item) throws IOException {
        int have = 0;
        while (item.manifest().matches(have, tryReadChunk(channel, have).orElse(new byte[0]))) have++;
        channel.truncate((long) have * Manifest.SEALED_CHUNK);
        return have;
    }

    private static <T> T onDisk(DiskAccess<T> access) {
        try {
            return access.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A download that outlives the desk must not tidy up by an index that is no longer the folder's. */
    synchronized void close() {
        closed = true;
    }

    void deleteAllBut(List<FilesLink> kept) throws IOException {
        delete(file -> OWN_NAMES.matcher(String.valueOf(file.getFileName())).matches(), kept);
    }

    void delete(List<FilesLink> doomed, List<FilesLink> kept) throws IOException {
        var names = new HashSet<Path>();
        for (FilesLink files : doomed) names.addAll(copiesOf(files));
        delete(names::contains, kept);
    }

    private synchronized void delete(Predicate<Path> doomed, List<FilesLink> kept) throws IOException {
        if (closed) return;
        var names = new HashSet<Path>();
        for (FilesLink files : kept) names.addAll(has(files) ? List.of(fileOf(files)) : copiesOf(files));
        try (var all = Files.list(folder)) {
            for (Path file :
                    all.filter(doomed).filter(file -> !names.contains(file)).toList()) Files.deleteIfExists(file);
        }
    }

    private Path fileOf(FilesLink files) {
        return folder.resolve(HexFormat.of().formatHex(vault.tag(files.item(newsroom))));
    }

    private Path partOf(FilesLink files) {
        return Path.of(fileOf(files) + PARTIAL);
    }

    private Path damagedOf(FilesLink files) {
        return Path.of(fileOf(files) + DAMAGED);
    }

    private Path draftOf(FilesLink files) {
        return Path.of(fileOf(files) + DRAFT);
    }

    private List<Path> copiesOf(FilesLink files) {
        return List.of(draftOf(files), partOf(files), fileOf(files), damagedOf(files));
    }

    /** Empty if the disk keeps failing to read it, as for a bad sector. */
    private static Optional<byte[]> tryReadChunk(SeekableByteChannel channel, int index) throws ClosedChannelException {
        for (int tries = 0; tries < READ_TRIES; tries++) {
            try {
                return Optional.of(Channels.newInputStream(channel.position((long) index * Manifest.SEALED_CHUNK))
                        .readNBytes(Manifest.SEALED_CHUNK));
            } catch (ClosedChannelException e) {
                // The thread was interrupted, which says nothing of the disk.
                throw e;
            } catch (IOException _) {
                // The next try may succeed.
            }
        }
        return Optional.empty();
    }
}
