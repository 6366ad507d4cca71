package org.hollowmere.daemon.mail.box;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.stream.Receipt;
import org.hollowmere.node.Deadline;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * A mail file that is still being checked. New mail goes to a second file meanwhile, the <i>spool</i>. All reading waits until the
 * spool has been emptied into the first and deleted, so that can be repeated after any crash.
 */
public final class SpoolingStorage implements Storage {
    private static final int QUOTA_PER_SPOOL = 16;

    /** Its mail must fit the disk a second time, with a journal. */
    private static final int FREE_PER_SPOOL = 4;

    private final CompletableFuture<OneCopyStorage> opening;
    private final OneCopyStorage spool;
    private final long quotaBytes;
    private final Turns turns = new Turns();
    private volatile @Nullable OneCopyStorage whole;
    private volatile @Nullable StorageFailure failure;

    private SpoolingStorage(CompletableFuture<OneCopyStorage> opening, OneCopyStorage spool, long quotaBytes) {

        this.opening = opening;
        this.spool = spool;
        this.quotaBytes = quotaBytes;
    }

    public static Path spoolOf(Path file) {
        return Path.of(file + "-incoming");
    }

    /** Returns the file's own storage if it opens within that time, or if no spool can be had. */
    public static Storage open(Path file, long quotaBytes, Duration patience, Background.Call<OneCopyStorage> opener)
            throws StorageFailure {
        CompletableFuture<OneCopyStorage> opening = Background.start(opener);
        try {
            if (!Futures.completesWithin(opening, patience)) {
                long free = Platform.current()
                        .disk()
                        .freeSpace(file.toAbsolutePath().resolveSibling(""));
                long room = Math.min(quotaBytes / QUOTA_PER_SPOOL, free / FREE_PER_SPOOL);
                return new SpoolingStorage(opening, OneCopyStorage.open(spoolOf(file), room, false), quotaBytes);
            }
        } catch (IOException | StorageFailure _) {
            // Senders wait for the file then.
        }
        return withLeftSpool(file, Background.await(opening));
    }

    /** Adds what an earlier run has left in a spool. If that fails, it closes the storage. */
    public static OneCopyStorage withLeftSpool(Path file, OneCopyStorage opened) throws StorageFailure {
        try {
            if (Files.exists(spoolOf(file))) opened.takeIn(OneCopyStorage.open(spoolOf(file), 0, false));
            return opened;
        } catch (StorageFailure e) {
            opened.close();
            throw e;
        }
    }

    @Override
    public Receipt receipt() {
        return Receipt.HELD;
    }

    @Override
    public boolean isRemote() {
        return false;
    }

    /** It is known once anything has been read. */
    @Override
    public Continuity continuity() {
        OneCopyStorage known = whole;
        return known == null ? Stamp.NONE.continuity() : known.continuity();
    }

    @Override
    public long quotaBytes() {
        return quotaBytes;
    }

    @Override
    public long newestEpoch() {
        OneCopyStorage known = whole;
        return (known == null ? spool : known).newestEpoch();
    }

    @Override
    public boolean hasFailed() {
        return failure != null;
    }

    @Override
    public Map<Position, StorageFailure> append(List<Item> items, Map<Position, Deadline> deadlines, long networkTime)
            throws StorageFailure {
        try (var _ = turns.take()) {
            return forNewMail().append(items, deadlines, networkTime);
        }
    }

    @Override
    public void retract(List<Name> names) throws StorageFailure {
        try (var _ = turns.take()) {
            forNewMail().retract(names);
        }
    }

    @Override
    public void write(List<Item> items) throws StorageFailure {
        awaitWhole().write(items);
    }

    @Override
    public void erase(List<Name> names) throws StorageFailure {
        awaitWhole().erase(names);
    }

    @Override
    public boolean holds(Position parcel) throws StorageFailure {
        return awaitWhole().holds(parcel);
    }

    @Override
    public Page list(Section section, Position after) throws StorageFailure {
        return awaitWhole().list(section, after);
    }

    /** It waits for the check, so that nobody opens the file beside it. */
    @Override
    public void close() {
        spool.close();
        try {
            Background.await(opening).close();
        } catch (StorageFailure _) {
            // It has never been open.
        }
    }

    private OneCopyStorage forNewMail() throws StorageFailure {
        StorageFailure why = failure;
        if (why != null) throw why.withNothingWritten();
        OneCopyStorage known = whole;
        return known == null ? spool : known;
    }

    private OneCopyStorage awaitWhole() throws StorageFailure {
        OneCopyStorage known = whole;
        if (known != null) return known;
        try {
            OneCopyStorage opened = Background.await(opening);
            try (var _ = turns.take()) {
                if (whole == null) opened.takeIn(forNewMail());
                whole = opened;
            }
            return opened;
        } catch (StorageFailure e) {
            failure = e;
            throw e;
        }
    }
}
