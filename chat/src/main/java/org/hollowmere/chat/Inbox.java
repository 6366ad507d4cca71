package org.hollowmere.chat;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.client.Event;
import org.jspecify.annotations.Nullable;

/** One connection's mail: what is filed, and what must stay at the hosts. The next connection is given that again. */
final class Inbox {
    private final ChatFile file;
    private final Receiver receiver;
    private final StrangerQuota strangers;
    private final PendingAcks acks;

    Inbox(ChatFile file, long quota) {
        acks = new PendingAcks(quota);
        this.file = file;
        receiver = new Receiver(file);
        strangers = new StrangerQuota(file.book);
    }

    void beginBatch() {
        strangers.beginBatch();
    }

    /** Within a transaction. Returns the file that has begun to come with this message, if any. */
    Optional<History.Message> receive(Event.Message message, @Nullable String replyTo, boolean followsGap)
            throws IOException {
        Optional<History.Message> filed = Optional.empty();
        if (strangers.admits(message.from())) filed = receiver.receive(message, replyTo, followsGap);
        else receiver.heedRemovals(message);
        if (strangers.hasDeferred(message.from())) return Optional.empty();
        if (filed.isPresent() && !filed.get().whole())
            return acks.hold(message, filed.get().id()) ? filed : Optional.empty();
        filed.ifPresent(whole -> acks.release(whole.id()));
        acks.add(message);
        return Optional.empty();
    }

    /** Once that transaction is committed. */
    Map<String, Long> takeAcks() {
        return acks.take();
    }

    boolean hasDeferredStrangers() {
        return strangers.hasDeferred();
    }

    boolean hasUnfinishedFiles() {
        return !acks.unfinishedFiles().isEmpty();
    }

    /** After something has been erased or blocked. */
    void releaseUnwantedFiles() throws IOException {
        for (long id : acks.unfinishedFiles()) {
            Optional<History.Message> message = file.history.get(id);
            if (message.isEmpty()
                    || file.book.get(message.get().sender()).blocked()
                    || file.book.get(message.get().contact()).blocked()) acks.release(id);
        }
    }
}
