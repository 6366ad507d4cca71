package org.hollowmere.core.stream.schedule;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Streams that wait to send one short thing, such as an ACK. Peers take turns, however many streams each has. */
final class AnswerQueue {
    private final LinkedHashMap<PeerKey, SequencedSet<Sender>> byPeer = new LinkedHashMap<>(2);

    boolean isEmpty() {
        return byPeer.isEmpty();
    }

    /** One that is already queued keeps its position. */
    void add(Sender stream) {
        streamsTo(stream.peer()).add(stream);
    }

    /** Ahead of its peer's other streams, but not of other peers. One that is already queued keeps its position. */
    void addAheadOfSiblings(Sender stream) {
        SequencedSet<Sender> streams = streamsTo(stream.peer());
        if (!streams.contains(stream)) streams.addFirst(stream);
    }

    /** Gives a stream back the turn that it could not use. */
    void addFirst(Sender stream) {
        SequencedSet<Sender> streams = streamsTo(stream.peer());
        streams.addFirst(stream);
        byPeer.putFirst(stream.peer(), streams);
    }

    Sender removeFirst() {
        SequencedSet<Sender> streams = byPeer.pollFirstEntry().getValue();
        Sender next = streams.removeFirst();
        if (!streams.isEmpty()) byPeer.put(next.peer(), streams);
        return next;
    }

    void remove(Sender stream) {
        SequencedSet<Sender> streams = byPeer.get(stream.peer());
        if (streams != null && streams.remove(stream) && streams.isEmpty()) byPeer.remove(stream.peer());
    }

    private SequencedSet<Sender> streamsTo(PeerKey peer) {
        return byPeer.computeIfAbsent(peer, _ -> new LinkedHashSet<>(2));
    }
}
