package org.hollowmere.mail.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.OwnRecords;
import org.hollowmere.mail.box.Parcel;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.node.sqlite.RollbackJournal;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.disk.LocalStore;
import org.hollowmere.store.record.Entry;
import org.jspecify.annotations.Nullable;

/** Makes a new mail file beside one that it is to replace. Until then that one is not touched. It has notes and keys, as
 * 4498513b wrote them, which become facts when it is opened. */
public final class Import implements Closeable {
    private static final int KEYS_PER_RECORD = 4096;
    private static final int BYTES_PER_COMMIT = 4 << 20;

    private final Path file;
    private final Path draft;
    private final LocalStore store;
    private final OwnRecords positions = new OwnRecords();
    private final List<Entry> unwritten = new ArrayList<>();
    private WireWriter keys = new WireWriter();
    private long keyCount;
    private @Nullable Parcel parcel;
    private long unwrittenBytes;

    public Import(Path file) throws IOException {
        this.file = file;
        draft = file.resolveSibling(file.getFileName() + "-converting");
        deleteDraft();
        store = LocalStore.open(draft, LocalRecords::verify, _ -> 0);
    }

    /** In the order in which they are to be shown. */
    public void add(StoredMessage message) throws IOException {
        boolean continues = parcel != null
                && parcel.label().equals(message.label())
                && parcel.from().equals(message.from())
                && parcel.letters().getLast().seq() < message.seq()
                && parcel.hasRoomOnDiskFor(message);
        if (parcel == null || !continues) {
            endParcel();
            parcel = new Parcel(nextPosition(), message.label(), message.from(), Parcel.UNDATED);
        }
        parcel.letters().add(new Parcel.Letter(message.seq(), new byte[0], message.data()));
    }

    public void addKey(byte[] digest, long storedAt) throws IOException {
        keys.bytes(digest).i64(storedAt);
        if (++keyCount == KEYS_PER_RECORD) endKeys();
    }

    /** The old file must be closed, and have no journal or log. */
    public void replaceFile(Stamp stamp) throws IOException {
        endParcel();
        endKeys();
        add(stamp.toItem());
        store.commit(unwritten, List.of());
        store.close();
        Files.deleteIfExists(RollbackJournal.of(draft));
        PrivateFiles.publish(draft, file);
    }

    @Override
    public void close() throws IOException {
        store.close();
        deleteDraft();
    }

    private Position nextPosition() {
        return positions.next(0, Parcel.EPOCH_OF_IMPORTS - 1);
    }

    private void endParcel() throws IOException {
        if (parcel == null) return;
        byte[] label = parcel.label().toString().getBytes(StandardCharsets.UTF_8);
        if (parcel.hasReadersLabel()) add(new Item(new Name(Section.NOTES, parcel.position()), 0, label));
        add(parcel.toItem());
    }

    private void endKeys() throws IOException {
        if (keyCount > 0) add(new Item(new Name(Section.KEYS, nextPosition()), 0, keys.toBytes()));
        keys = new WireWriter();
        keyCount = 0;
    }

    private void add(Item item) throws IOException {
        unwritten.add(LocalRecords.entry(item));
        unwrittenBytes += unwritten.getLast().size();
        if (unwrittenBytes < BYTES_PER_COMMIT) return;
        store.commit(unwritten, List.of());
        unwritten.clear();
        unwrittenBytes = 0;
    }

    private void deleteDraft() throws IOException {
        Files.deleteIfExists(draft);
        Files.deleteIfExists(RollbackJournal.of(draft));
    }
}
