package org.hollowmere.node.bridge;

import org.hollowmere.core.wire.Malformed;

/** One WebSocket, which carries whole messages in order. */
public interface Connection {
    String UNREACHABLE = "it cannot be reached, or refuses connections";
    String IMPOSTOR = "what answered is not the bridge that the card names";

    String FULL = "it is full";

    /** The status of a Close frame that means {@link #FULL}: "try again later". */
    int FULL_STATUS = 1013;

    /** The longest message. */
    int MAX_BYTES = BridgeRecord.MAX_SIZE;

    interface Listener {
        /** If this throws, the connection is closed. */
        void onMessage(byte[] message) throws Malformed;

        /** Called once, unless the connection was closed at this end. {@code why} completes a sentence. */
        void onClosed(String why);
    }

    void send(byte[] message);

    /** False while the other end has left too much unread. */
    boolean isWritable();

    void close();

    /** For a bridge. The other end is told why. */
    default void closeAsFull() {
        close();
    }
}
