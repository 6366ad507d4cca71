package org.hollowmere.node;

import org.jspecify.annotations.Nullable;

/**
 * Waits on the epoll instance of the JDK's selector, without the selector. Most waits end for a timer or for the router's UDP
 * socket, and the selector's locks and tables would add a twentieth to such a turn. Its events are level-triggered, so it
 * still finds any that is seen here. Only where {@link Libc#AVAILABLE}.
 */
final class EpollShortcut {
    private static final int EPOLLIN = 1;

    /** Room for two {@code epoll_event}s, which is enough to tell whether the socket is the only one. */
    private static final int EVENTS = 2;

    private static final int TIMESPEC = 32;

    enum Ready {
        NOTHING,
        ONLY_THE_SOCKET,
        OTHERS
    }

    private final NativeMemory memory;
    private final int epoll;
    private final int socket;

    private EpollShortcut(NativeMemory memory, int epoll, int socket) {
        this.memory = memory;
        this.epoll = epoll;
        this.socket = socket;
    }

    /** For the one selector that is watching this socket for packets. Null if it does not use epoll. */
    static @Nullable EpollShortcut find(int socket) {
        var memory = new NativeMemory(TIMESPEC + 2 * Long.BYTES);
        // The event that the JDK has set. Its data is the descriptor, which follows the flags without padding only on
        // x86.
        memory.put(0, NativeMemory.pair(EPOLLIN, Libc.X86 ? socket : 0));
        memory.put(Long.BYTES, Libc.X86 ? 0 : socket);
        int epoll = Libc.descriptors()
                .filter(descriptor -> Libc.epollModify(descriptor, socket, memory.pointer(0)))
                .findFirst()
                .orElse(-1);
        return epoll < 0 ? null : new EpollShortcut(memory, epoll, socket);
    }

    /** Waits for at most so long, which may be zero or less. */
    Ready await(long millis) {
        int timeout = millis <= 0 ? 0 : millis > Integer.MAX_VALUE ? Integer.MAX_VALUE : (int) millis;
        int events = Libc.epollWait(epoll, memory.pointer(0), EVENTS, timeout);
        if (events == 0) return Ready.NOTHING;
        int first = Libc.X86 ? NativeMemory.second(memory.get(0)) : (int) memory.get(Long.BYTES);
        return events == 1 && first == socket ? Ready.ONLY_THE_SOCKET : Ready.OTHERS;
    }

    void sleep(long millis) {
        memory.put(TIMESPEC, millis / 1000);
        memory.put(TIMESPEC + Long.BYTES, millis % 1000 * 1_000_000);
        Libc.sleep(memory.pointer(TIMESPEC));
    }
}
