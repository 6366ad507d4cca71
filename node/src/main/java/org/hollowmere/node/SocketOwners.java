package org.hollowmere.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.OptionalInt;

/**
 * Says which user has the other end of a socket on loopback, by Linux's sock_diag(7). That takes microseconds, where reading
 * {@code /proc/net/tcp} takes tens of milliseconds. Nothing but {@link #areKnown} may be called where that is false.
 */
public final class SocketOwners {
    private static final boolean KNOWN = System.getProperty("os.name").equals("Linux")
            && ADDRESS.byteSize() == Long.BYTES
            && Kernel.knowsOurOwnSocket();

    private SocketOwners() {}

    public static boolean areKnown() {
        return KNOWN;
    }

    public static int self() {
        return Kernel.ownUser();
    }

    /** By name or by number. */
    public static synchronized OptionalInt user(String name) {
        return name.matches("[0-9]{1,9}") ? OptionalInt.of(Integer.parseInt(name)) : Kernel.userCalled(name);
    }

    public static boolean isOurs(InetSocketAddress client, InetSocketAddress server) {
        return ofClient(client, server).equals(OptionalInt.of(self()));
    }

    /** Empty if the client has closed its socket. */
    public static OptionalInt ofClient(InetSocketAddress client, InetSocketAddress server) {
        return Kernel.ownerOf(Kernel.TCP, client, server);
    }

    /** Of a socket of ours. False once it is reset, or both ends have finished and all that we wrote is acknowledged. */
    public static boolean isConnected(InetSocketAddress local, InetSocketAddress remote) {
        return Kernel.ownerOf(Kernel.TCP, local, remote).isPresent();
    }

    /** Of the socket that an answer to a datagram would reach. Empty if the sender has closed it. */
    public static OptionalInt ofSender(InetSocketAddress sender, InetSocketAddress receiver) {
        return Kernel.ownerOf(Kernel.UDP, receiver, sender); // For UDP the kernel takes them in this order.
    }

    /** A class of its own, so that other systems never load it. */
    private static final class Kernel {
        static final byte TCP = 6;
        static final byte UDP = 17;

        private static final byte AF_INET = 2;
        private static final byte AF_INET6 = 10;
        private static final int AF_NETLINK = 16;
        private static final int SOCK_DGRAM_CLOEXEC = 2 | 0x80000;
        private static final int NETLINK_SOCK_DIAG = 4;
        private static final int MSG_DONTWAIT = 0x40;
        private static final short SOCK_DIAG_BY_FAMILY = 20;
        private static final short NLM_F_REQUEST = 1;
        private static final byte TCP_LISTEN = 10;
        private static final int ADDRESS_BYTES = 16;
        private static final int REQUEST_BYTES = 72;

        // In the answer: an nlmsghdr, and an inet_diag_msg.
        private static final int TYPE_AT = 4;
        private static final int STATE_AT = 17;
        private static final int UID_AT = 80;
        private static final int INODE_AT = 84;
        private static final int ANSWER_BYTES = 88;

        /** In a struct passwd. */
        private static final int PW_UID_AT = 16;

        private static final MethodHandle SOCKET = function("socket", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
        private static final MethodHandle SEND = function("send", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
        private static final MethodHandle RECEIVE = function("recv", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
        private static final MethodHandle CLOSE = function("close", JAVA_INT, JAVA_INT);
        private static final MethodHandle OWN_USER = function("geteuid", JAVA_INT);
        private static final MethodHandle USER_CALLED = function("getpwnam", ADDRESS, ADDRESS);

        /** A sandbox may forbid netlink, and a kernel may lack it. */
        static boolean knowsOurOwnSocket() {
            try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                    var client = new Socket(server.getInetAddress(), server.getLocalPort())) {
                return isOurs((InetSocketAddress) client.getLocalSocketAddress(), (InetSocketAddress)
                        server.getLocalSocketAddress());
            } catch (IOException _) {
                return false;
            }
        }

        static int ownUser() {
            return (int) call(OWN_USER);
        }

        @SuppressWarnings("restricted")
        static OptionalInt userCalled(String name) {
            try (Arena arena = Arena.ofConfined()) {
                var entry = (MemorySegment) call(USER_CALLED, arena.allocateFrom(name));
                if (entry.address() == 0) return OptionalInt.empty();
                return OptionalInt.of(
                        entry.reinterpret(PW_UID_AT + Integer.BYTES).get(JAVA_INT, PW_UID_AT));
            }
        }

        static OptionalInt ownerOf(byte protocol, InetSocketAddress source, InetSocketAddress destination) {
            int netlink = (int) call(SOCKET, AF_NETLINK, SOCK_DGRAM_CLOEXEC, NETLINK_SOCK_DIAG);
            if (netlink < 0) return OptionalInt.empty();
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment memory = arena.allocate(ANSWER_BYTES);
                ByteBuffer message = memory.asByteBuffer().order(ByteOrder.nativeOrder());
                writeRequest(message, protocol, source, destination);
                call(SEND, netlink, memory, (long) REQUEST_BYTES, 0);
                long length = (long) call(RECEIVE, netlink, memory, (long) ANSWER_BYTES, MSG_DONTWAIT);
                // With no such connection the kernel names a listener on that port. What is left of a closed socket has
                // no
                // inode, and is said to be root's.
                boolean found = length == ANSWER_BYTES
                        && message.getShort(TYPE_AT) == SOCK_DIAG_BY_FAMILY
                        && message.get(STATE_AT) != TCP_LISTEN
                        && message.getInt(INODE_AT) != 0;
                return found ? OptionalInt.of(message.getInt(UID_AT)) : OptionalInt.empty();
            } finally {
                call(CLOSE, netlink);
            }
        }

        /** An nlmsghdr, and an inet_diag_req_v2 for any state, interface and cookie. */
        private static void writeRequest(
                ByteBuffer out, byte protocol, InetSocketAddress source, InetSocketAddress destination) {
            out.putInt(REQUEST_BYTES)
                    .putShort(SOCK_DIAG_BY_FAMILY)
                    .putShort(NLM_F_REQUEST)
                    .putLong(0);
            out.put(source.getAddress() instanceof Inet4Address ? AF_INET : AF_INET6)
                    .put(protocol);
            out.putShort((short) 0).putInt(-1);
            out.order(ByteOrder.BIG_ENDIAN).putShort((short) source.getPort()).putShort((short) destination.getPort());
            out.put(Arrays.copyOf(source.getAddress().getAddress(), ADDRESS_BYTES));
            out.put(Arrays.copyOf(destination.getAddress().getAddress(), ADDRESS_BYTES));
            out.order(ByteOrder.nativeOrder()).putInt(0).putLong(-1);
        }

        private static Object call(MethodHandle function, Object... arguments) {
            try {
                return function.invokeWithArguments(arguments);
            } catch (Throwable cause) {
                throw new LinkageError("a call to libc failed", cause);
            }
        }

        @SuppressWarnings("restricted")
        private static MethodHandle function(String name, MemoryLayout result, MemoryLayout... arguments) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(
                    linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
        }
    }
}
