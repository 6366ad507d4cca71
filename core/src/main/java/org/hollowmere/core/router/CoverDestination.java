package org.hollowmere.core.router;

import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Stream;

/** Owns a destination that only has tunnels. Nobody knows its address, so nothing happens to it. */
public final class CoverDestination implements Destination.Listener {
    @Override
    public void onReady() {}

    @Override
    public void onPublished(long version) {}

    @Override
    public void onMessage(Stream stream, long seq, Message message, long deadline) {}

    @Override
    public void onDelivered(Stream stream, long seq) {}

    @Override
    public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {}

    @Override
    public void onRoom(Stream stream) {}

    @Override
    public void onClosed(Stream stream, Reason reason) {}
}
