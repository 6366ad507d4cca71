package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import org.hollowmere.newsroom.format.ItemId;

/** Gives a desk's records the form that earlier versions wrote. */
public final class EarlierDesk {
    private EarlierDesk() {}

    /** They stored no generation until the first check. */
    public static void forgetGeneration(JournalistStore desk) throws IOException {
        desk.vault().delete(Vault.Kind.GENERATION, null);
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
