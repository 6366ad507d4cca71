package org.hollowmere.mail.box;

import java.util.Arrays;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.store.wire.Suite;

/** That by which a mailbox knows a message that is sent again. It is a hash, so that what outlives a message does not say who sent it. */
public final class MessageKey {
    public static final int DIGEST_BYTES = 16;

    private MessageKey() {}

    /** Empty for a message without a key. */
    public static byte[] digest(Address sender, byte[] key) {
        return key.length == 0 ? key : Arrays.copyOf(Suite.crypto().hash(sender.reveal(), key), DIGEST_BYTES);
    }
}
