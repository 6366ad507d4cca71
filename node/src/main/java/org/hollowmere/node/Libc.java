package org.hollowmere.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.hollowmere.core.wire.Endpoint;

/** The socket calls that the JDK does not offer. For 64-bit Linux only: elsewhere this class must not be loaded. */
final class Libc {
    private static final MethodHandle RECEIVE =
            function("recvmmsg", JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle SEND = function("sendmmsg", JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT);
    private static final MethodHandle NAME_OF = function("getsockname", JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle GET_OPTION =
            function("getsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
    private static final MethodHandle SET_OPTION =
            function("setsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);
    private static final int SOL_SOCKET = 1;
    private static final int UDP_CORK = 1;

    private Libc() {}

    /**
     * The JDK does not tell a channel's descriptor, so this looks for our UDP sockets that are bound to {@code own}.
     */
    static IntStream udpSocketsAt(Endpoint own, MmsghdrArray scratch) {
        return Arrays.stream(Objects.requireNonNullElse(new File("/proc/self/fd").list(), new String[0]))
                .mapToInt(Integer::parseInt)
                .filter(descriptor -> isUdp(descriptor, scratch.addressPointer(0))
                        && scratch.sender(0).equals(own));
    }

    /** Fills {@code messages} with what is waiting, and returns how many it has filled. */
    static int receive(int descriptor, MmsghdrArray messages) {
        try {
            return Math.max(0, (int) RECEIVE.invokeExact(descriptor, messages.pointer(0), messages.count(), 0, 0L));
        } catch (Throwable cause) {
            throw broken(cause);
        }
    }

    /** Returns how many messages were sent, or -1 if the first was refused. */
    static int send(int descriptor, long firstMessage, int count) {
        try {
            return (int) SEND.invokeExact(descriptor, firstMessage, count, 0);
        } catch (Throwable cause) {
            throw broken(cause);
        }
    }

    static boolean hasUdpOption(int descriptor, int option) {
        try {
            return (int) GET_OPTION.invokeExact(
                            descriptor, SegmentedMmsghdrArray.IPPROTO_UDP, option, intValue(0), intValue(Integer.BYTES))
                    == 0;
        } catch (Throwable cause) {
            throw broken(cause);
        }
    }

    /** True if the kernel accepted the option. */
    static boolean setSocketOption(int descriptor, int option, MemorySegment value) {
        return setOption(descriptor, SOL_SOCKET, option, value);
    }

    static boolean enableUdpOption(int descriptor, int option) {
        return setOption(descriptor, SegmentedMmsghdrArray.IPPROTO_UDP, option, intValue(1));
    }

    static boolean setOption(int descriptor, int level, int option, MemorySegment value) {
        try {
            return (int) SET_OPTION.invokeExact(descriptor, level, option, value, (int) value.byteSize()) == 0;
        } catch (Throwable cause) {
            throw broken(cause);
        }
    }

    static MemorySegment intValue(int value) {
        return MemorySegment.ofArray(new int[] {value});
    }

    /** If it is, its address is written to {@code name}. Only a UDP socket has UDP's options. */
    private static boolean isUdp(int descriptor, long name) {
        try {
            return hasUdpOption(descriptor, UDP_CORK)
                    && (int) NAME_OF.invokeExact(descriptor, name, intValue(MmsghdrArray.ADDRESS_SIZE)) == 0;
        } catch (Throwable cause) {
            throw broken(cause);
        }
    }

    private static Error broken(Throwable cause) {
        return cause instanceof Error error ? error : new LinkageError("a call into libc failed", cause);
    }

    /** None of these calls blocks, so they can skip the JVM's thread-state transition. */
    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(JAVA_INT, parameters),
                Linker.Option.critical(true));
    }
}
