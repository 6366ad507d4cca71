package org.hollowmere.mail.facts;

import java.util.List;

/**
 * One way through a mailbox's letters, by address and in the drop: all that are stored, and then those that come. It judges nothing.
 * A letter may come twice, before its predecessor, or after its erasure, but each kind comes mostly in the order of its positions.
 *
 * <p>It gives a letter that any one host shows, after it has tried to write that back. It leaves out, by itself, letters that have
 * expired, that do not open, or whose move has not ended. It gives this run's own parcels once their writes have ended: at once if they
 * are confirmed, and otherwise when a host is heard that has them.
 */
public interface LetterFeed extends AutoCloseable {
    /** Up to about 1 MiB. It is empty only if it has given all that was confirmed before the feed began, or before the last poll. */
    List<StoredLetter> next() throws StorageFailure;

    /** Has the next call ask the hosts for what has come since. Any thread may call it, and it does not wait. */
    void poll();

    /** Whether, since this was last asked, it has seen that another router has acknowledged or moved mail. The facts should then be listed. */
    default boolean hasMetFacts() {
        return false;
    }

    /** From now on it listens to every host. The action is run, on any thread, whenever {@link #next} may have more. */
    void follow(Runnable onNews);

    @Override
    void close();
}
