package org.hollowmere.chat;

import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.hollowmere.client.Event;
import org.jspecify.annotations.Nullable;

/** One connection's mail: what is filed, and what must stay at the hosts. The next connection is given that again. */
final class Inbox {
    private final ChatFile file;
    private final Receiver receiver;
    private final StrangerQuota strangers;
    private final PendingAcks acks;

    /** The streams of which a message has found no room on the disk. The drop's quota bounds their number. */
    private final Set<String> stalled = new HashSet<>();

    /** On the disk, less what this batch has taken. */
    private long room;

    Inbox(ChatFile file, long quota) {
        acks = new PendingAcks(quota);
        this.file = file;
        receiver = new Receiver(file);
        strangers = new StrangerQuota(file.book);
    }

    void beginBatch() throws IOException {
        room = file.room.measure();
        strangers.beginBatch();
    }

    /** Within a transaction. Returns the file that has begun to come with this message, if any. */
    Optional<History.Message> receive(Event.Message message, @Nullable String replyTo, boolean followsGap)
            throws IOException {
        Optional<History.Message> filed = Optional.empty();
        if (strangers.admits(message.from()) && takesRoom(message))
            filed = receiver.receive(message, replyTo, followsGap);
        else receiver.heedRemovals(message);
        if (strangers.hasDeferred(message.from()) || stalled.contains(message.stream())) return Optional.empty();
        if (filed.isPresent() && mayYetBeWhole(filed.get(), message))
            return acks.hold(message, filed.get().id()) ? filed : Optional.empty();
        filed.ifPresent(ended -> acks.release(ended.id()));
        acks.add(message);
        return Optional.empty();
    }

    /** A short text passes a file that has to wait. It comes again behind that file, and is then known by its id. */
    private boolean takesRoom(Event.Message message) throws IOException {
        int bytes = message.data().length;
        boolean mayPass = bytes <= DiskRoom.SHORT_BYTES && Post.of(message).parts() == 1;
        if (DiskRoom.fits(bytes, room) && (mayPass || !stalled.contains(message.stream()))) {
            room -= bytes + AddressBook.ROW_BYTES / 2;
            return true;
        }
        if (!receiver.needsNoRoom(message)) stalled.add(message.stream());
        return !stalled.contains(message.stream());
    }

    private boolean mayYetBeWhole(History.Message filed, Event.Message part) throws IOException {
        return !filed.whole() && (!file.losses.isWithin(Post.of(part)) || file.history.hasPart(filed, 0));
    }

    boolean lacksRoom() {
        return !stalled.isEmpty();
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
