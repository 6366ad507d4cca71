package org.hollowmere.mail.file;

import static org.hollowmere.mail.file.ScratchSpace.SLOT_BYTES;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * A file of slots of one size. It is open only while some are in use, and never grows into the room that acks need on its disk. It is not
 * synced, since nothing in it is read after a restart. For one thread at a time.
 */
final class SlotFile {
    /** It grows by so many slots at a time. */
    private static final int STEP = 32;

    /** It shrinks once it has so many slots too many. */
    private static final int SLACK = 4 * STEP;

    /** A slot that is in use. Its number changes when the file shrinks. */
    final class Taken implements ScratchSpace.Slot {
        private int number;

        byte[] read() throws IOException {
            var bytes = new byte[SLOT_BYTES];
            RandomAccessFile in = open();
            in.seek((long) number * SLOT_BYTES);
            in.readFully(bytes);
            return bytes;
        }

        void free() {
            vacate(number);
            closeIfUnused();
        }
    }

    private final Path folder;
    /** Null for a temporary one, which has a new name each time, and none while it is open if the system allows that. */
    private final @Nullable Path name;

    private final BitSet used = new BitSet();
    private final Map<Integer, Taken> taken = new HashMap<>();
    private int lowestFree;
    private @Nullable RandomAccessFile file;
    private @Nullable Path leftover;
    private long slots;

    private SlotFile(Path folder, @Nullable Path name) {
        this.folder = folder;
        this.name = name;
    }

    static SlotFile named(Path name) {
        return new SlotFile(name.toAbsolutePath().resolveSibling(""), name);
    }

    static SlotFile temporary(Path folder) {
        return new SlotFile(folder, null);
    }

    long usedBytes() {
        return (long) taken.size() * SLOT_BYTES;
    }

    /** In its free slots, and in those that it could add. */
    long roomBytes() {
        return length() - usedBytes() + Math.max(0, spareOnDisk());
    }

    /** Makes it about so long, but no shorter than its slots in use need. False if it stays shorter. */
    boolean resize(long bytes) {
        long wanted = STEP * Math.ceilDiv(Math.max(bytes, usedBytes()), STEP * SLOT_BYTES);
        long length = length() / SLOT_BYTES;
        if (wanted <= length && length <= wanted + (wanted == 0 ? 0 : SLACK)) return true;

        try {
            if (wanted > length) return growTo(wanted);

            while (used.length() > wanted) {
                int last = used.length() - 1;
                Taken slot = Objects.requireNonNull(taken.get(last));
                putInLowestFree(slot, slot.read());
                vacate(last);
            }
            open().setLength(wanted * SLOT_BYTES);
            slots = wanted;
            return true;
        } catch (IOException _) {
            return wanted <= length;
        } finally {
            closeIfUnused();
        }
    }

    /** Null if there is no room, or the disk fails. */
    @Nullable
    Taken write(byte[] bytes) {
        try {
            lowestFree = used.nextClearBit(lowestFree);
            if (lowestFree >= length() / SLOT_BYTES && !growTo(lowestFree + STEP)) return null;

            var slot = new Taken();
            putInLowestFree(slot, bytes);
            return slot;
        } catch (IOException _) {
            return null;
        } finally {
            closeIfUnused();
        }
    }

    private void putInLowestFree(Taken slot, byte[] bytes) throws IOException {
        lowestFree = used.nextClearBit(lowestFree);
        RandomAccessFile out = open();
        out.seek((long) lowestFree * SLOT_BYTES);
        out.write(bytes);
        slot.number = lowestFree;
        used.set(lowestFree);
        taken.put(lowestFree, slot);
    }

    private void vacate(int number) {
        used.clear(number);
        taken.remove(number);
        lowestFree = Math.min(lowestFree, number);
    }

    private long length() {
        return file != null
                ? slots * SLOT_BYTES
                : name == null ? 0 : name.toFile().length();
    }

    private long spareOnDisk() {
        try {
            return Platform.current().disk().freeSpace(folder) - OneCopyStorage.KEPT_FREE_BYTES;
        } catch (IOException _) {
            return 0;
        }
    }

    private boolean growTo(long wanted) throws IOException {
        if (wanted * SLOT_BYTES - length() > spareOnDisk()) return false;

        RandomAccessFile out = open();
        var zeros = new byte[SLOT_BYTES];
        for (out.seek(slots * SLOT_BYTES); slots < wanted; slots++) out.write(zeros);
        return true;
    }

    private RandomAccessFile open() throws IOException {
        if (file != null) return file;

        Path path = name != null ? name : Files.createTempFile(folder, "hollowmere-index", "");
        if (name != null && Files.notExists(name)) PrivateFiles.createAnywhere(name, new byte[0]);
        var opened = new RandomAccessFile(path.toFile(), "rw");
        file = opened;
        leftover = name != null || path.toFile().delete() ? null : path;
        slots = opened.length() / SLOT_BYTES;
        return opened;
    }

    private void closeIfUnused() {
        if (file == null || !taken.isEmpty()) return;

        try {
            file.close();
            if (name != null && slots == 0) Files.deleteIfExists(name);
            if (leftover != null) Files.deleteIfExists(leftover);
        } catch (IOException _) {
            // Nothing in it can be read without the key.
        }
        file = null;
    }
}
