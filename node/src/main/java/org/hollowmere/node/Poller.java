package org.hollowmere.node;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import org.hollowmere.core.link.CoreUse;

/** Where a router's thread waits. Closing it closes every registered channel. */
public interface Poller extends Closeable {
    /**
     * Waits for at most so long, which may be zero or less. It serves each ready channel, after running {@code first}. But if
     * only the socket of {@link #expectPacketsAt} is ready, it may return true instead.
     */
    boolean poll(long millis, Runnable first) throws IOException;

    /** Names a registered socket that ends most waits, and is always watched for reading. */
    default void expectPacketsAt(SelectableChannel socket, int descriptor) {}

    /** Ends the present or the next wait. Any thread may call it. */
    void wake();

    /** As {@link Reactor#register}. */
    SelectionKey register(SelectableChannel channel, int interest, RouterLoop.Handler handler) throws IOException;

    /** That of the calling thread, since the last call. */
    default CoreUse takeCoreUse() {
        return CoreUse.UNKNOWN;
    }

    /** Sleeps for so long, whatever becomes ready meanwhile. It is called only where threads have had to wait for a core. */
    default void rest(long millis) {}
}
