package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.util.Map;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.store.client.Cursor;

/** Gives a desk's records the form that earlier versions wrote. */
public final class EarlierDesk {
    private EarlierDesk() {}

    /** They stored no generation until the first check. */
    public static void forgetGeneration(JournalistStore desk) throws IOException {
        desk.vault().delete(Vault.Kind.GENERATION, null);
    }

    /** They did not say which version of the reader had passed over an item, or had read the logs. */
    public static void forgetReader(JournalistStore desk) throws IOException {
        desk.vault().forEach(Vault.Kind.SEEN, record -> {
            ItemId id = ItemId.read(record);
            byte[] rest = record.bytes(2 * Integer.BYTES + 1);
            desk.vault().put(Vault.Kind.SEEN, id, out -> out.bytes(id.reveal()).bytes(rest));
        });
        desk.vault().forEach(Vault.Kind.LOG_CURSOR, record -> {
            long roster = record.u32();
            Cursor cursor = Cursor.read(record);
            desk.vault().put(Vault.Kind.LOG_CURSOR, null, out -> cursor.write(out.u32(roster)));
        });
    }

    /** As if it could not read the letter. */
    public static void passOver(JournalistStore desk, Item letter) throws IOException {
        desk.inbox().seen().put(Map.of(letter.id(), SeenItems.Seen.of(letter.header(), SeenItems.State.UNOPENED)));
    }

    /** They did not say whether an item had opened. It shows at the next unlock. */
    public static void forgetWhatOpened(JournalistStore desk) throws IOException {
        desk.vault().forEach(Vault.Kind.SEEN, record -> {
            ItemId id = ItemId.read(record);
            byte[] numbers = record.bytes(2 * Integer.BYTES);
            desk.vault().put(Vault.Kind.SEEN, id, out -> out.bytes(id.reveal()).bytes(numbers));
        });
    }
}
