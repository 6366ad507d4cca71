package org.hollowmere.mail.file;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.disk.LocalStore;

/** Gives a closed mail file the stamp that b664abbb would have written. */
public final class OldStamps {
    private OldStamps() {}

    public static void removeTally(Path file) throws IOException, Malformed {
        try (LocalStore store = LocalStore.open(file, LocalRecords::verify, _ -> 0)) {
            Stamp it = Stamp.of(
                    LocalRecords.item(store.get(LocalRecords.id(Stamp.NAME)).orElseThrow()));
            var old = new Stamp(it.changes(), it.witness(), it.continuity(), it.newestEpoch(), it.unconfirmed());
            store.commit(List.of(LocalRecords.entry(old.toItem())), List.of());
        }
    }
}
