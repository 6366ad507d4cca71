package org.hollowmere.lab.newsroom;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.newsroom.format.ItemId;
import org.jspecify.annotations.Nullable;

/** What really happened to one tip or reply. Its text is unique. Times are the scheduler's. */
final class Mail {
    static final long NEVER = Long.MAX_VALUE;

    final String text;
    final String author;
    final int thread;
    final boolean reply;
    final byte[] file;

    /** How many disks had been lost before it was written. */
    final int earlierDiskLosses;

    /** It is sealed again if its author tries again, and the first try was refused. */
    final List<ItemId> letters = new ArrayList<>();

    @Nullable
    ItemId files;

    /** The names that its author was told; for a reply, the journalists who were ready. */
    List<String> readers = List.of();

    int filesExpire = Integer.MAX_VALUE;
    int expires = Integer.MAX_VALUE;
    long writtenAt;
    long confirmedAt = NEVER;

    /** Its receipts, less those that a hostile host or a disk that was lost meanwhile may have given. */
    int goodReceipts;

    /** Whether two honest hosts had it when it was confirmed, whichever hosts signed. */
    boolean hadTwoCopies;

    /** If it is provisional, the journalists whose removal every honest host had had. */
    List<String> removedReaders = List.of();

    /** Whether any desk has ever asked a host for it. */
    boolean askedFor;

    boolean toldNotSent;
    boolean deletionAllowed;
    boolean deletionSent;
    long toldErasedAt = NEVER;

    /** Faults have destroyed every copy on an honest host. */
    boolean destroyed;

    long destroyedAt = NEVER;

    /** Faults have destroyed every copy of its tombstone. */
    boolean tombstoneDestroyed;

    Mail(String text, String author, int thread, boolean reply, byte[] file, int earlierDiskLosses) {
        this.text = text;
        this.author = author;
        this.thread = thread;
        this.reply = reply;
        this.file = file;
        this.earlierDiskLosses = earlierDiskLosses;
    }

    boolean isConfirmed() {
        return confirmedAt != NEVER;
    }

    /** The items that its receipt is for. */
    List<ItemId> items() {
        return Stream.concat(letters.stream().skip(Math.max(0, letters.size() - 1)), Stream.ofNullable(files))
                .toList();
    }

    @Override
    public String toString() {
        return "\"" + text + "\"";
    }
}
