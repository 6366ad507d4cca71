package org.hollowmere.daemon.sam;

import java.util.HashMap;
import java.util.Map;
import org.hollowmere.daemon.bytes.ByteDestination;
import org.hollowmere.daemon.bytes.StreamHeader;

/** One session's datagrams that wait for a name to be looked up. */
final class UnaddressedDatagrams {
    /** Another that has to wait is dropped. */
    private static final int MAX_WAITING = 128;

    private final Map<Object, byte[]> waiting = new HashMap<>();

    void send(String to, StreamHeader header, byte[] payload, ByteDestination from) {
        var ticket = new Object();
        waiting.put(ticket, payload);
        Names.find(
                to,
                from,
                peer -> {
                    byte[] kept = waiting.remove(ticket);
                    if (kept != null) from.sendDatagram(peer, header, kept);
                },
                _ -> waiting.remove(ticket));
        if (waiting.size() > MAX_WAITING) waiting.remove(ticket);
    }
}
