package org.hollowmere.mail;

import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.StorageFailure;
import org.jspecify.annotations.Nullable;

/** The application that reads a mailbox. Like a destination's listener, but it is given stored messages. */
public interface Reader {
    /** If not, it calls {@link MailboxCursor#proceed} when that changes. */
    boolean wantsMessages();

    /** False if it cannot take the message now. It then calls {@link MailboxCursor#proceed} later. The same goes after
     * {@code putBack}, with which it gives up the newest message that it has taken and not begun to pass on.
     */
    boolean onStoredMessage(StoredMessage stored, boolean again, Runnable putBack);

    /** The mail is damaged, or cannot be read, so the reader must leave. */
    void onStopped(StorageFailure why);

    /** While its {@code open} waits, nothing reads its socket, so it may have hung up unnoticed. */
    default void leaveIfGone() {}

    /** The reader's own label, if the stream is one that it opened. */
    @Nullable
    Object labelOf(Stream stream);

    /** The mailbox is published, or a peer has reached it. May be called more than once. */
    void onReady();

    void onPublished(long version);

    void onDelivered(Stream stream, long seq);

    void onFailed(Stream stream, long seq, Outcome outcome, Reason reason);

    void onRoom(Stream stream);

    void onClosed(Stream stream, Reason reason);

    /** Its sender, who cannot be called, has begun another stream with the same keyed message. */
    default void onRepeated(Stream earlier) {}
}
