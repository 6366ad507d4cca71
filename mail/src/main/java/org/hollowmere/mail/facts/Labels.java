package org.hollowmere.mail.facts;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * What the labels that were last used on one connection mean, for the router's thread, which cannot wait for {@link Progress}. That
 * keeps a label to one stream.  Any thread may use it.
 */
public final class Labels {
    private final int remembered = Platform.current().bound("labels", 32_768, 2);

    /**
     * @param stream null until an answer has come
     * @param isOwn whether this connection opened it
     */
    record Meaning(@Nullable Long stream, boolean isOwn) {}

    private final SequencedMap<String, Meaning> meanings = new LinkedHashMap<>();

    /** Any label may then be one that the connection is using, so no other connection's stream gets its own. */
    private boolean hasForgottenOwn;

    /** Before the connection opens a stream. False if stored mail has taken that label. */
    public synchronized boolean open(String label) {
        Meaning meaning = meanings.get(label);
        if (meaning == null) put(label, new Meaning(null, true));
        return meaning == null || meaning.isOwn;
    }

    synchronized @Nullable Meaning meaningOf(String label) {
        return meanings.get(label);
    }

    /**
     * Whether that stream is shown under the label that its reader chose.
     *
     * @param isOnlyUser whether no other stream has lately had the label
     */
    synchronized boolean claim(String label, long stream, boolean isOwn, boolean isOnlyUser) {
        Meaning meaning = meanings.get(label);
        boolean holds = meaning == null
                ? isOwn || (isOnlyUser && !hasForgottenOwn)
                : meaning.stream == null ? isOwn : meaning.stream.longValue() == stream;
        if (holds) put(label, new Meaning(stream, isOwn));
        return holds;
    }

    private void put(String label, Meaning meaning) {
        meanings.putLast(label, meaning);
        if (meanings.size() > remembered)
            hasForgottenOwn |= meanings.pollFirstEntry().getValue().isOwn;
    }
}
