package org.hollowmere.mail.file;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.facts.Rows;
import org.hollowmere.store.wire.Suite;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the pages of one mailbox's {@link Scratch}es that do not fit their caches. A page is sealed under a key that is never stored, so
 * it can go wherever there is room: in the file that is held for it, in a temporary one, or last on the heap. Any thread may use it.
 */
public final class ScratchSpace {
    static final int SLOT_BYTES = 8192;
    static final int PAGE_BYTES = SLOT_BYTES - Long.BYTES - Crypto.TAG;
    private static final long MAX_HEAP_BYTES = 64 << 20;
    private static final int KEY_BYTES = 32;

    /** Where a page is. */
    sealed interface Slot permits SlotFile.Taken, OnHeap {}

    private record OnHeap(byte[] page) implements Slot {}

    private final byte[] key = new byte[KEY_BYTES];
    private final @Nullable SlotFile held;
    private final List<SlotFile> files = new ArrayList<>();
    private final long heapBytes;
    private long onHeap;
    private long nonce;

    /**
     * @param heldFile it keeps its room from one run to the next
     * @param folders for temporary files, in the order in which they are tried
     */
    public ScratchSpace(@Nullable Path heldFile, List<Path> folders, long heapBytes) {
        this.heapBytes = heapBytes;
        new SecureRandom().nextBytes(key);
        held = heldFile == null ? null : SlotFile.named(heldFile);
        if (held != null) files.add(held);
        for (Path folder : folders) files.add(SlotFile.temporary(folder));
    }

    /** For a mailbox with one copy. */
    public static ScratchSpace beside(Path mailFile) {
        return new ScratchSpace(heldFileOf(mailFile), temporaryFolders(), usualHeapBytes());
    }

    /** It holds no room, and tries that folder first. */
    public static ScratchSpace in(Path folder) {
        return new ScratchSpace(
                null,
                Stream.concat(Stream.of(folder), temporaryFolders().stream()).toList(),
                usualHeapBytes());
    }

    public static ScratchSpace temporary() {
        return new ScratchSpace(null, temporaryFolders(), usualHeapBytes());
    }

    static Path heldFileOf(Path mailFile) {
        return Path.of(mailFile + "-index");
    }

    boolean holdsRoom() {
        return held != null;
    }

    public Rows newRows() {
        return new Scratch(this);
    }

    /**
     * Holds room on the disk for an index of up to so many bytes, and gives up the rest. If the disk lacks it, as when the mail file has
     * grown over it, the other places may have it. False if they have not.
     *
     * @param ofUnreadMail at least their share of those bytes
     */
    synchronized boolean makeRoomFor(long bytes, long ofUnreadMail) {
        if (held == null) return true;

        long used = onHeap + files.stream().mapToLong(SlotFile::usedBytes).sum();
        // The index of mail that is gone takes room too, and reading what is stored can add half of its own.
        long needed = Math.max(bytes, used + ofUnreadMail / 2) - Scratch.CACHE_BYTES;
        return held.resize(needed) || hasRoomFor(needed - used);
    }

    /** Whether the disks are full, and so is half of the room on the heap. The rest is for acks, which make room. */
    synchronized boolean isShort() {
        return onHeap > heapBytes / 2;
    }

    /** Whether so many more bytes would leave it not {@linkplain #isShort short}. */
    synchronized boolean hasRoomFor(long bytes) {
        long onDisk = files.stream().mapToLong(SlotFile::roomBytes).max().orElse(0);
        return bytes <= onDisk + heapBytes / 2 - onHeap;
    }

    synchronized Slot write(byte[] page) throws IOException {
        byte[] sealed = new WireWriter(SLOT_BYTES)
                .i64(++nonce)
                .bytes(Suite.seal(key, nonce, page))
                .toBytes();
        for (SlotFile file : files) {
            Slot slot = file.write(sealed);
            if (slot != null) return slot;
        }
        if (onHeap + SLOT_BYTES > heapBytes) throw new IOException("no disk has room for it");

        onHeap += SLOT_BYTES;
        return new OnHeap(page.clone());
    }

    synchronized byte[] read(Slot slot) throws IOException {
        if (slot instanceof OnHeap(byte[] page)) return page.clone();

        try {
            var in = new WireReader(((SlotFile.Taken) slot).read());
            return Suite.open(key, in.i64(), in.rest());
        } catch (Malformed _) {
            throw new IOException("its file has been changed");
        }
    }

    synchronized void free(Slot slot) {
        if (slot instanceof SlotFile.Taken taken) taken.free();
        else onHeap -= SLOT_BYTES;
    }

    /** /tmp is often kept in memory. */
    private static List<Path> temporaryFolders() {
        return Stream.of(System.getenv("TMPDIR"), "/var/tmp", System.getProperty("java.io.tmpdir"))
                .filter(it -> it != null && new File(it).isDirectory())
                .limit(1)
                .map(Path::of)
                .toList();
    }

    private static long usualHeapBytes() {
        return Math.min(MAX_HEAP_BYTES, Runtime.getRuntime().maxMemory() / 4);
    }
}
