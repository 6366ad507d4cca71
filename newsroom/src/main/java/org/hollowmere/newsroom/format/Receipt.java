package org.hollowmere.newsroom.format;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.wire.Suite;

/** A host's signed word that it has all of an item on its disk, synced, and will keep it until it expires. */
public record Receipt(byte[] signature) {
    public static Receipt sign(Seed host, ItemId item) {
        return new Receipt(Suite.sign(host, "receipt", item.reveal()));
    }

    public void verify(Address host, ItemId item) throws Malformed {
        Suite.verify(host.reveal(), signature, "receipt", item.reveal());
    }
}
