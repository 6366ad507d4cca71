package org.hollowmere.store.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.disk.Policy;
import org.hollowmere.store.disk.Reads;
import org.hollowmere.store.disk.Shelf;
import org.hollowmere.store.disk.Writer;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.sql.Database;

/**
 * A store on one disk, with no network and no keys. Its results are at best {@link Assurance#ONE_HOST}, and credentials mean
 * nothing. Nobody else has a copy, so damage is thrown as {@link Database.Damaged}, and the files are left as they are.
 */
public final class LocalStore implements Store {
    private static final GroupId NO_GROUP = new GroupId(new byte[Id.SIZE]);
    private static final Address HERE = new Address(new byte[Id.SIZE]);
    private static final Quorum ITSELF = new Quorum(
            Map.of(HERE, new Standing(View.empty(NO_GROUP), Standing.State.SERVING, 0, false, true, 0)), Map.of());

    private final Policy policy;
    private final Shelf shelf;
    private final Writer writer;
    private final Reads reads;

    private LocalStore(Path folder, Policy policy, boolean salvaging) throws IOException {
        this.policy = policy;
        shelf = new Shelf(folder, NO_GROUP, HERE, policy, Long.MAX_VALUE, () -> {});
        shelf.open(salvaging);
        writer = new Writer(shelf, () -> {});
        reads = new Reads(shelf);
        try {
            writer.eraseBelowFloors();
        } catch (IOException _) {
            // A full disk must not keep it from being read. Damage is thrown by the first use.
        }
    }

    /** Checks the whole folder, so call it where waiting does no harm. Nothing in it expires. */
    public static LocalStore open(Path folder, Policy policy) throws IOException {
        return new LocalStore(folder, policy, false);
    }

    /** Opens it with whatever is intact, and gives up the rest for good. */
    public static LocalStore salvage(Path folder, Policy policy) throws IOException {
        return new LocalStore(folder, policy, true);
    }

    @Override
    public Receipts write(List<Entry> entries, byte[] credential, Patience patience) throws IOException {
        int day = Days.of(Platform.current().wallClock());
        List<Writer.Offer> offers = entries.stream()
                .map(entry -> new Writer.Offer(entry, policy.admit(entry, credential, new Today(day, day))))
                .toList();
        checkUndamaged();
        return new Receipts(ITSELF, Map.of(HERE, writer.store(offers)));
    }

    @Override
    public Receipts check(List<RecordId> ids, Patience patience) throws IOException {
        checkUndamaged();
        return new Receipts(ITSELF, Map.of(HERE, reads.check(ids)));
    }

    @Override
    public Slice scan(Tag box, Optional<RecordId> after, byte[] credential, Patience patience) throws IOException {
        checkUndamaged();
        try {
            return Slice.merge(List.of(Slice.Part.of(reads.scan(box, after), policy, box, after)), ITSELF);
        } catch (Malformed e) {
            throw new Database.Damaged(e.getMessage());
        }
    }

    /** Runs under the disk's lock. */
    public <T> T read(Shelf.Reader<T> reader) throws IOException {
        checkUndamaged();
        return shelf.read(reader);
    }

    @Override
    public void close() throws IOException {
        shelf.close();
    }

    private void checkUndamaged() throws Database.Damaged {
        if (!shelf.isOpen() && shelf.hasFoundDamage()) throw new Database.Damaged("the disk has damaged it");
    }
}
