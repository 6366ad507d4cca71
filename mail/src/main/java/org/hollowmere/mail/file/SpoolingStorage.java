package org.hollowmere.mail.file;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.hollowmere.mail.box.Background;
import org.hollowmere.mail.box.Continuity;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.box.Turns;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.file.SnapshotWitness.Memories;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/**
 * A mail file that is still being checked. New mail goes to a second file meanwhile, the <i>spool</i>. All reading waits until the
 * spool has been emptied into the first and deleted, so that can be repeated after any crash.
 */
public final class SpoolingStorage implements Storage {
    private static final int QUOTA_PER_SPOOL = 16;

    /** Half is for pages that are not full. */
    private static final int ROOM_PER_MAIL = 2;

    /** For the journal, and for pages that split, however short the mail is. */
    private static final int ROOM_FOR_A_COMMIT = 256 << 10;

    private final CompletableFuture<OneCopyStorage> opening;
    private final OneCopyStorage spool;
    private final long quotaBytes;
    private final Turns turns = new Turns();

    /** Zeros that keep room on the disk for the spool's mail in the first file, and for its index. */
    private final Path ballast;

    private long ballastBytes;
    private volatile @Nullable OneCopyStorage whole;
    private volatile @Nullable StorageFailure failure;

    private SpoolingStorage(
            Path ballast, CompletableFuture<OneCopyStorage> opening, OneCopyStorage spool, long quotaBytes) {

        this.ballast = ballast;
        ballastBytes = ballast.toFile().length();
        this.opening = opening;
        this.spool = spool;
        this.quotaBytes = quotaBytes;
    }

    public static Path spoolOf(Path file) {
        return Path.of(file + "-incoming");
    }

    public static OneCopyStorage openSpool(Path file, long quotaBytes, Memories memories) throws StorageFailure {
        boolean isExpected = OneCopyStorage.isExpected(spoolOf(file), memories);
        return OneCopyStorage.open(spoolOf(file), quotaBytes, isExpected, ScratchSpace.temporary(), memories);
    }

    /** Returns the file's own storage if it opens within that time, or if no spool can be had. */
    public static Storage open(
            Path file, long quotaBytes, Memories memories, Duration patience, Background.Call<OneCopyStorage> opener)
            throws StorageFailure {
        CompletableFuture<OneCopyStorage> opening = Background.start(opener);
        try {
            if (!Futures.completesWithin(opening, patience)) {
                long room = quotaBytes / QUOTA_PER_SPOOL;
                return new SpoolingStorage(ballastOf(file), opening, openSpool(file, room, memories), quotaBytes);
            }
        } catch (IOException | StorageFailure _) {
            // Senders wait for the file then.
        }
        return withLeftSpool(file, memories, Background.await(opening));
    }

    /** Adds what an earlier run has left in a spool. If that fails, it closes the storage. */
    public static OneCopyStorage withLeftSpool(Path file, Memories memories, OneCopyStorage opened)
            throws StorageFailure {
        try {
            if (Files.exists(spoolOf(file)) || OneCopyStorage.isExpected(spoolOf(file), memories))
                takeIn(opened, openSpool(file, 0, memories), ballastOf(file));
            return opened;
        } catch (StorageFailure e) {
            opened.close();
            throw e;
        }
    }

    /** It is known once anything has been read. */
    @Override
    public Continuity continuity() {
        OneCopyStorage known = whole;
        return known == null ? Stamp.NONE.continuity() : known.continuity();
    }

    @Override
    public boolean mayLackParcels() {
        OneCopyStorage known = whole;
        return known == null || known.mayLackParcels();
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
    public void beginEpoch(long began) throws StorageFailure {
        awaitWhole().beginEpoch(began);
    }

    @Override
    public boolean hasRoomForIndex() throws StorageFailure {
        return awaitWhole().hasRoomForIndex();
    }

    @Override
    public boolean hasFailed() {
        return failure != null;
    }

    @Override
    public void append(List<Item> parcels, List<Item> labels, Collection<Deadline> deadlines, long networkTime)
            throws StorageFailure {
        try (var _ = turns.take()) {
            OneCopyStorage target = forNewMail();
            if (whole != null) {
                target.append(parcels, labels, deadlines, networkTime);
                return;
            }
            long bytes = Stream.concat(parcels.stream(), labels.stream())
                    .mapToLong(it -> ROOM_PER_MAIL * LocalRecords.entry(it).size() + IndexSize.of(it))
                    .sum();
            try {
                growBallast(bytes);
                target.append(parcels, labels, deadlines, networkTime);
            } catch (StorageFailure e) {
                growBallast(0);
                throw e;
            } finally {
                ballastBytes = ballast.toFile().length();
            }
        }
    }

    @Override
    public boolean hasUnconfirmed() {
        OneCopyStorage known = whole;
        return (known == null ? spool : known).hasUnconfirmed();
    }

    @Override
    public void retractUnconfirmed() throws StorageFailure {
        try (var _ = turns.take()) {
            forNewMail().retractUnconfirmed();
        }
    }

    @Override
    public void write(List<Item> items) throws StorageFailure {
        awaitWhole().write(items);
    }

    @Override
    public boolean writeIfThereIsRoom(List<Item> items) throws StorageFailure {
        return awaitWhole().writeIfThereIsRoom(items);
    }

    @Override
    public void erase(List<Name> names) throws StorageFailure {
        awaitWhole().erase(names);
    }

    @Override
    public Optional<Item> get(Name name) throws StorageFailure {
        return awaitWhole().get(name);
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

    /** To so much more than it was before this batch. */
    private void growBallast(long bytes) throws StorageFailure {
        try {
            if (Files.notExists(ballast)) PrivateFiles.createAnywhere(ballast, new byte[0]);
            try (var out = new RandomAccessFile(ballast.toFile(), "rw")) {
                out.setLength(ballastBytes);
                out.seek(ballastBytes);
                out.write(new byte[Math.toIntExact(Math.max(0, ROOM_FOR_A_COMMIT - ballastBytes) + bytes)]);
            }
        } catch (IOException e) {
            throw OneCopyStorage.cannotUse(ballast, Problem.describe(e));
        }
    }

    private static Path ballastOf(Path file) {
        return Path.of(file + "-incoming-room");
    }

    private static void takeIn(OneCopyStorage opened, OneCopyStorage spool, Path ballast) throws StorageFailure {
        var _ = ballast.toFile().delete();
        opened.takeIn(spool);
    }

    private OneCopyStorage forNewMail() throws StorageFailure {
        StorageFailure why = failure;
        if (why != null) throw why;
        OneCopyStorage known = whole;
        return known == null ? spool : known;
    }

    private OneCopyStorage awaitWhole() throws StorageFailure {
        OneCopyStorage known = whole;
        if (known != null) return known;
        try {
            OneCopyStorage opened = Background.await(opening);
            try (var _ = turns.take()) {
                if (whole == null) takeIn(opened, forNewMail(), ballast);
                whole = opened;
            }
            return opened;
        } catch (StorageFailure e) {
            failure = e;
            throw e;
        }
    }
}
