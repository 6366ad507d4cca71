package org.hollowmere.newsroom.format;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.store.wire.Suite;

/**
 * The label under which a source finds an {@link Item} again. It looks random to hosts. For letters and notes it is a
 * public key that must have signed the item, so a host that learns a box cannot fill it with junk at the other hosts.
 */
public final class MailboxTag extends Id implements Comparable<MailboxTag> {
    public MailboxTag(byte[] bytes) {
        super(bytes);
    }

    static MailboxTag of(Seed boxKey) {
        return new MailboxTag(Suite.publicKey(boxKey));
    }

    /** Where items that nothing signs for are listed, so that they cannot be put among those that are signed. */
    MailboxTag unsigned() {
        return new MailboxTag(Suite.hash("unsigned box", reveal()));
    }

    @Override
    public int compareTo(MailboxTag other) {
        return compareBytes(other);
    }
}
