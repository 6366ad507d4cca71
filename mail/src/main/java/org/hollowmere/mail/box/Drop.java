package org.hollowmere.mail.box;

import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Message;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.jspecify.annotations.Nullable;

/**
 * The part of a mailbox that senders write to themselves, at its hosts. Each letter there is read as a {@link Parcel}, whose
 * position {@link Position#isInDrop is in the drop}, and is acknowledged through the {@link Storage} like any other.
 */
public interface Drop {
    /**
     * The messages of one letter.
     *
     * @param replyTo the address of the sender's own drop
     * @param followsGap whether the stream's messages before these have expired unread, or are lost
     * @param isNew whether it was sent after this walk began, so that no earlier reader has been shown it
     */
    record Delivery(
            Position position,
            String label,
            Address from,
            @Nullable String replyTo,
            long first,
            List<Message> messages,
            boolean followsGap,
            boolean isNew) {}

    interface Sink {
        /** Whether it has taken that letter, or has seen it acknowledged within the last minutes. */
        boolean has(Position letter) throws StorageFailure;

        void take(Delivery delivery) throws StorageFailure;
    }

    /** One way through the letters: each that is not acknowledged, once, and after its stream's earlier ones. */
    interface Walk extends AutoCloseable {
        /** For one thread at a time. False if there was nothing to do. */
        boolean step(Sink sink) throws StorageFailure;

        /** Has the next step ask the hosts for what has come since. Any thread may call it. */
        void poll();

        /** From now on hosts push letters. The action is run, on any thread, whenever another step is due. */
        void follow(Runnable onNews);

        /** Whether it has met all that was stored before it began. */
        boolean hasReachedEnd();

        @Override
        void close();
    }

    /** Returns once senders can write to it, or the hosts have refused that. It is quick when it is repeated. */
    void open() throws StorageFailure;

    /** The same, but one that takes letters already stays under the token that it has, which may be another router's. */
    void openIfShut() throws StorageFailure;

    /** Returns once the hosts refuse letters. */
    void shut() throws StorageFailure;

    /** When the oldest letter was sent, if that is before this time. */
    long oldestOr(long networkTime) throws StorageFailure;

    /** The time at which that letter expires. */
    long keepsUntil(Position letter);

    /** Whether letters wait behind one that two hosts have confirmed, and that none of those which answer shows. */
    boolean lacksLetter();

    Walk walk();
}
