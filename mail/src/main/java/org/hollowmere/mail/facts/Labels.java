package org.hollowmere.mail.facts;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * What the labels that were last used on one connection mean, for the router's thread, which cannot wait for {@link Progress}. That
 * keeps a label to one stream. Any thread may use it.
 */
public final class Labels {
    private final int remembered = Platform.current().bound("labels", 32_768, 2);

    /**
     * @param stream null until an answer has come
     * @param isOwn whether this connection opened it
     */
    record Meaning(@Nullable Long stream, boolean isOwn) {}

    private final SequencedMap<String, Meaning> meanings = new LinkedHashMap<>();

    /**
     * Those of other connections' streams that the application has yet to be shown. None is forgotten, or the application could
     * open that label, and take the stream for its own answer.
     */
    private final Map<String, Meaning> unshown = new HashMap<>();

    /** Any label may then be one that the connection is using, so no other connection's stream gets its own. */
    private boolean hasForgottenOwn;

    /** Before the connection opens a stream. False if stored mail has taken that label. */
    public synchronized boolean open(String label) {
        Meaning meaning = meaningOf(label);
        if (meaning == null) put(label, new Meaning(null, true));
        return meaning == null || meaning.isOwn;
    }

    /** The application has been shown a message under that label. */
    public synchronized void onShown(String label) {
        Meaning meaning = unshown.remove(label);
        if (meaning != null) put(label, meaning);
    }

    synchronized @Nullable Meaning meaningOf(String label) {
        return unshown.getOrDefault(label, meanings.get(label));
    }

    /**
     * Whether that stream is shown under the label that its reader chose.
     *
     * @param isOnlyUser whether no other stream has lately had the label
     */
    synchronized boolean claim(String label, long stream, boolean isOwn, boolean isOnlyUser) {
        Meaning meaning = meaningOf(label);
        boolean holds = meaning == null
                ? isOwn || (isOnlyUser && !hasForgottenOwn && unshown.size() < remembered)
                : meaning.stream == null ? isOwn : meaning.stream.longValue() == stream;
        if (!holds) return false;

        if (isOwn || meanings.containsKey(label)) put(label, new Meaning(stream, isOwn));
        else unshown.put(label, new Meaning(stream, false));
        return true;
    }

    private void put(String label, Meaning meaning) {
        meanings.putLast(label, meaning);
        if (meanings.size() > remembered)
            hasForgottenOwn |= meanings.pollFirstEntry().getValue().isOwn;
    }
}
