package org.hollowmere.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.hollowmere.core.wire.Endpoint;

/**
 * The system calls that the JDK does not offer. All go through syscall(2), so that a turn runs one piece of glue code and not
 * one for each call, and a start links one. They may be used only if they are {@link #AVAILABLE}.
 */
final class Libc {
    static final boolean X86 = System.getProperty("os.arch").equals("amd64");

    /** On Linux, with one of the two tables of system calls below. These processors are little-endian, with 64 bits. */
    static final boolean AVAILABLE = System.getProperty("os.name").equals("Linux")
            && switch (System.getProperty("os.arch")) {
                case "amd64", "aarch64", "riscv64", "loongarch64" -> true;
                default -> false;
            };

    // From asm/unistd_64.h for x86, and asm-generic/unistd.h for the others.
    private static final int NANOSLEEP = X86 ? 35 : 101;
    private static final int GETSOCKNAME = X86 ? 51 : 204;
    private static final int SETSOCKOPT = X86 ? 54 : 208;
    private static final int GETSOCKOPT = X86 ? 55 : 209;
    private static final int EPOLL_CTL = X86 ? 233 : 21;
    private static final int EPOLL_PWAIT = X86 ? 281 : 22;
    private static final int RECVMMSG = X86 ? 299 : 243;
    private static final int SENDMMSG = X86 ? 307 : 269;

    private static final int SOL_SOCKET = 1;
    private static final int UDP_CORK = 1;
    private static final int EPOLL_CTL_MOD = 3;

    /** Apart, so that it is linked only where it is used. */
    private static final class Syscall {
        @SuppressWarnings("restricted")
        static final MethodHandle HANDLE = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                        FunctionDescriptor.of(
                                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
    }

    private Libc() {}

    /** The JDK does not tell its descriptors, so they have to be looked for among all that this process has open. */
    static IntStream descriptors() {
        return Arrays.stream(Objects.requireNonNullElse(new File("/proc/self/fd").list(), new String[0]))
                .mapToInt(Integer::parseInt);
    }

    /** Our UDP sockets that are bound to {@code own}. */
    static IntStream udpSocketsAt(Endpoint own, MmsghdrArray scratch) {
        return descriptors()
                .filter(descriptor -> isUdp(descriptor, scratch.addressPointer(0))
                        && scratch.sender(0).equals(own));
    }

    /** Fills messages with what is waiting, and returns how many it has filled, or -1 if nothing was. */
    static int receive(int descriptor, long firstMessage, int count) {
        return call(RECVMMSG, descriptor, firstMessage, count, 0, 0);
    }

    /** Returns how many messages were sent, or -1 if the first was refused. */
    static int send(int descriptor, long firstMessage, int count) {
        return call(SENDMMSG, descriptor, firstMessage, count, 0, 0);
    }

    /** Returns how many events there are, or -1 if a signal has ended the wait. */
    static int epollWait(int epoll, long firstEvent, int count, int millis) {
        return call(EPOLL_PWAIT, epoll, firstEvent, count, millis, 0);
    }

    /** False, and without effect, unless {@code epoll} is an epoll instance that watches the descriptor already. */
    static boolean epollModify(int epoll, int descriptor, long event) {
        return call(EPOLL_CTL, epoll, EPOLL_CTL_MOD, descriptor, event, 0) == 0;
    }

    /** A signal may end the sleep early. */
    static void sleep(long timespec) {
        call(NANOSLEEP, timespec, 0, 0, 0, 0);
    }

    static boolean hasUdpOption(int descriptor, int option) {
        try (Arena arena = Arena.ofConfined()) {
            long value = arena.allocate(JAVA_INT).address();
            long size = arena.allocateFrom(JAVA_INT, Integer.BYTES).address();
            return call(GETSOCKOPT, descriptor, SegmentedMmsghdrArray.IPPROTO_UDP, option, value, size) == 0;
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
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment copy = arena.allocate(value.byteSize(), Long.BYTES).copyFrom(value);
            return call(SETSOCKOPT, descriptor, level, option, copy.address(), copy.byteSize()) == 0;
        }
    }

    static MemorySegment intValue(int value) {
        return MemorySegment.ofArray(new int[] {value});
    }

    /** If it is, its address is written to {@code name}. Only a UDP socket has UDP's options. */
    private static boolean isUdp(int descriptor, long name) {
        try (Arena arena = Arena.ofConfined()) {
            long size = arena.allocateFrom(JAVA_INT, MmsghdrArray.ADDRESS_SIZE).address();
            return hasUdpOption(descriptor, UDP_CORK) && call(GETSOCKNAME, descriptor, name, size, 0, 0) == 0;
        }
    }

    private static int call(long number, long first, long second, long third, long fourth, long fifth) {
        try {
            return (int) (long) Syscall.HANDLE.invokeExact(number, first, second, third, fourth, fifth);
        } catch (Throwable cause) {
            throw cause instanceof Error error ? error : new LinkageError("a call into libc failed", cause);
        }
    }
}
