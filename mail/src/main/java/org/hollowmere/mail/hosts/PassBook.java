package org.hollowmere.mail.hosts;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.drop.DropSecrets;
import org.hollowmere.mail.drop.Letter;
import org.hollowmere.mail.drop.Pass;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.Slice;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Tag;

/**
 * The passes that a mailbox has been given for other drops. They are kept with its hosts, so that they outlive its disk. One
 * that is lost costs only a proof of work, until the next letter brings it again. Any thread may use it.
 */
final class PassBook {
    private static final int MAX_PASSES = 4096;
    /** Anybody can send a pass. Beyond this, only those count that come from somebody whom the mailbox has written to. */
    private static final int MAX_FROM_STRANGERS = 256;

    private final HostCalls hosts;
    private final DropSecrets secrets;
    private final Map<DropKey, Pass> passes = new HashMap<>();

    PassBook(HostCalls hosts, DropSecrets secrets) {
        this.hosts = hosts;
        this.secrets = secrets;
    }

    synchronized Optional<Pass> find(DropKey drop) {
        return Optional.ofNullable(passes.get(drop));
    }

    /** The record to store, if the pass is news. */
    Optional<Entry> learn(Letter.ReplyTo offer, boolean isFromStranger) {
        var kept = new DropSecrets.KeptPass(offer.drop().key(), offer.pass());
        return add(kept, isFromStranger ? MAX_FROM_STRANGERS : MAX_PASSES)
                ? Optional.of(secrets.seal(kept))
                : Optional.empty();
    }

    boolean load(byte[] credential) throws StorageFailure {
        Tag box = secrets.key().passes();
        Optional<RecordId> after = Optional.empty();
        do {
            Slice slice = after.isEmpty() ? hosts.peek(box, credential, after) : hosts.scan(box, credential, after);
            for (Found found : slice.found())
                add(StorageFailure.unlessMalformed(() -> secrets.openPass(found.entry())), MAX_PASSES);
            after = slice.next();
        } while (after.isPresent());
        return true;
    }

    private synchronized boolean add(DropSecrets.KeptPass kept, int limit) {
        Pass known = passes.get(kept.drop());
        if (known == null
                ? passes.size() >= limit
                : known.expires() >= kept.pass().expires()) return false;
        passes.put(kept.drop(), kept.pass());
        return true;
    }
}
