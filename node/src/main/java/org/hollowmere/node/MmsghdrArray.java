package org.hollowmere.node;

import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** An array of 64-bit Linux's {@code struct mmsghdr}, each with its one {@code iovec}, address and packet. */
final class MmsghdrArray {
    /**
     * Packets per loop iteration: enough for cells to share ACKs, and few enough not to starve timers and applications.
     */
    static final int COUNT = 128;

    static final int ADDRESS_SIZE = 28;

    static final int MAX_PACKET = 1536;

    /** Lets the kernel join equally long packets from one sender into a run (generic receive offload, Linux 5.0). */
    static final int UDP_GRO = 104;

    private static final int RUNS = 8;
    private static final int MAX_RUN_BYTES = 1 << 16;

    /** Few turns of a quiet router have more packets than this, either way. */
    private static final int FEW = 6;

    private static final int AF_INET = 2;
    private static final int AF_INET6 = 10;

    // Offsets within an {@code mmsghdr}.
    static final int NAME_LENGTH = 8;
    static final int IOV = 16;
    static final int IOV_COUNT = 24;
    static final int CONTROL = 32;
    static final int CONTROL_LENGTH = 40;
    private static final int RECEIVED = 56;
    static final int HEADER_SIZE = 64;

    // Offsets within a {@code cmsghdr}, which starts with its length.
    static final int LEVEL_AND_TYPE = 8;
    static final int DATA = 16;

    // Offsets within a slot, which starts with the iovec.
    private static final int LENGTH = 8;
    private static final int NAME = 16;
    private static final int CONTROLS = 48;

    /** Three {@code cmsghdr}s, with a {@code timeval}, a segment's size and the address that was dialled. */
    private static final int CONTROLS_SIZE = 64 + PacketInfo.MAX_SIZE;

    private static final int PACKET = CONTROLS + CONTROLS_SIZE;

    private final int count;
    private final int slotSize;

    /** The slots, last first, and then the headers. So the first of both are on one page. */
    private final NativeMemory memory;

    private final boolean ipv4;
    private final PacketInfo packetInfo;

    /** Of the packets to be sent: each recipient's address and port, in three words. */
    private final long[] recipients = new long[3 * COUNT];

    private final @Nullable Endpoint[] sources = new Endpoint[COUNT];

    // The messages that were received, and the one whose packets are being taken.
    private int filled;
    private int taken;
    private int packetAt;
    private int bytesLeft;
    private int segment;
    private int packetsTaken;
    private long timestampMillis;
    private Endpoint lastSender = new Endpoint(0, 0, 0);
    private @Nullable Endpoint lastDialled;

    MmsghdrArray(boolean ipv4) {
        this(ipv4, COUNT, MAX_PACKET);
    }

    private MmsghdrArray(boolean ipv4, int count, int messageSize) {
        this.ipv4 = ipv4;
        this.count = count;
        packetInfo = ipv4 ? PacketInfo.IPV4 : PacketInfo.IPV6;
        slotSize = PACKET + messageSize;
        memory = new NativeMemory(header(count));
        for (int i = 0; i < count; i++) {
            memory.put(header(i), addressPointer(i));
            memory.put(header(i) + NAME_LENGTH, ADDRESS_SIZE);
            memory.put(header(i) + IOV, memory.pointer(slot(i)));
            memory.put(header(i) + IOV_COUNT, 1);
            memory.put(header(i) + CONTROL, memory.pointer(slot(i) + CONTROLS));
            memory.put(header(i) + CONTROL_LENGTH, CONTROLS_SIZE);
            memory.put(slot(i), packetPointer(i));
            memory.put(slot(i) + LENGTH, messageSize);
        }
    }

    /** One to receive into: single packets, or a few runs that the kernel has joined. */
    static MmsghdrArray forReceiving(boolean ipv4, boolean runs) {
        return runs ? new MmsghdrArray(ipv4, RUNS, MAX_RUN_BYTES) : new MmsghdrArray(ipv4);
    }

    int count() {
        return count;
    }

    /**
     * Copies the socket's next packet to {@code packet}, and returns its length. It returns -1 once no more were waiting, or
     * about {@link #COUNT} have been taken. The caller must go on until then, and then call {@link #endBatch}.
     */
    int take(int descriptor, byte[] packet) {
        if (bytesLeft <= 0) {
            if (taken == filled) {
                if (filled > 0 && (filled < count || packetsTaken >= COUNT)) return -1;
                int received = Libc.receive(descriptor, pointer(0), count);
                if (received <= 0) return -1;
                filled = received;
                taken = 0;
            }
            open(taken++);
        }
        int length = Math.min(Math.min(segment, bytesLeft), MAX_PACKET);
        memory.read(packetAt, packet, length, packetsTaken++ >= FEW);
        packetAt += segment;
        bytesLeft -= segment;
        return length;
    }

    /** Returns how many packets were taken. */
    int endBatch() {
        int packets = packetsTaken;
        filled = 0;
        taken = 0;
        packetsTaken = 0;
        return packets;
    }

    /** Of the packet that was taken last. */
    Endpoint lastSender() {
        return lastSender;
    }

    /** The address at which it arrived, if its socket listens on all. */
    @Nullable
    Endpoint lastDialled() {
        return lastDialled;
    }

    /** When it arrived, in Unix milliseconds, if its socket has {@code SO_TIMESTAMP}. */
    long timestampMillis() {
        return timestampMillis;
    }

    long pointer(int index) {
        return memory.pointer(header(index));
    }

    long addressPointer(int index) {
        return memory.pointer(slot(index) + NAME);
    }

    long packetPointer(int index) {
        return memory.pointer(slot(index) + PACKET);
    }

    /** Of a packet that was {@link #put}. */
    int length(int index) {
        return (int) memory.get(slot(index) + LENGTH);
    }

    boolean haveOneRecipient(int index, int other) {
        for (int i = 0; i < 3; i++) if (recipients[3 * index + i] != recipients[3 * other + i]) return false;
        return true;
    }

    /** Of a packet that was {@link #put}. Null if the kernel chooses. */
    @Nullable
    Endpoint source(int index) {
        return sources[index];
    }

    PacketInfo packetInfo() {
        return packetInfo;
    }

    /** Stores a packet for sending. False if the socket's address family cannot express {@code to}. */
    boolean put(int index, @Nullable Endpoint source, Endpoint to, byte[] packet, int length) {
        if (ipv4 && !to.isIpv4()) return false;
        sources[index] = source;
        recipients[3 * index] = to.low();
        recipients[3 * index + 1] = to.port();
        recipients[3 * index + 2] = to.high();
        int slot = slot(index);
        memory.put(
                header(index) + CONTROL_LENGTH, source == null ? 0 : packetInfo.write(memory, slot + CONTROLS, source));
        // Both kinds of address start with the family, and the port in network order. IPv4's address follows at once.
        long portAndAddress = (long) to.port() << Integer.SIZE | (ipv4 ? to.low() & 0xffffffffL : 0);
        memory.put(slot + NAME, Long.reverseBytes(portAndAddress) | (ipv4 ? AF_INET : AF_INET6));
        if (!ipv4) {
            memory.put(slot + NAME + Long.BYTES, Long.reverseBytes(to.high()));
            memory.put(slot + NAME + 2 * Long.BYTES, Long.reverseBytes(to.low()));
        }
        memory.put(slot + LENGTH, length);
        memory.write(slot + PACKET, packet, length, index >= FEW);
        return true;
    }

    /** A slot that only a burst reaches would otherwise keep a neighbour's address for good, against promise 2. */
    void forgetAddress(int index) {
        for (int word = 0; word < 3; word++) {
            recipients[3 * index + word] = 0;
            memory.put(slot(index) + NAME + word * Long.BYTES, 0);
        }
    }

    Endpoint sender(int index) {
        int name = slot(index) + NAME;
        long portAndAddress = Long.reverseBytes(memory.get(name));
        int port = NativeMemory.second(portAndAddress) & 0xffff;
        long high = ipv4 ? 0 : Long.reverseBytes(memory.get(name + Long.BYTES));
        long low = ipv4 ? mapped((int) portAndAddress) : Long.reverseBytes(memory.get(name + 2 * Long.BYTES));
        return new Endpoint(high, low, port);
    }

    /** The low half of an IPv4 address's IPv6-mapped form. */
    static long mapped(int address) {
        return 0xffffL << 32 | Integer.toUnsignedLong(address);
    }

    /** Reads a message's header and control messages. The types that we ask for differ, whatever their levels. */
    private void open(int index) {
        int slot = slot(index);
        int header = header(index);
        packetAt = slot + PACKET;
        bytesLeft = (int) memory.get(header + RECEIVED);
        segment = bytesLeft;
        lastSender = sender(index);
        forgetAddress(index);
        Endpoint dialled = null;
        int at = slot + CONTROLS;
        long end = at + memory.get(header + CONTROL_LENGTH);
        for (; at < end; at += ((int) memory.get(at) + Long.BYTES - 1) & -Long.BYTES) {
            int type = NativeMemory.second(memory.get(at + LEVEL_AND_TYPE));
            int data = at + DATA;
            if (type == DeferredSocket.SO_TIMESTAMP)
                timestampMillis = memory.get(data) * 1000 + (int) memory.get(data + Long.BYTES) / 1000;
            else if (type == UDP_GRO) segment = (int) memory.get(data);
            else if (type == packetInfo.type()) dialled = packetInfo.read(memory, data);
        }
        lastDialled = dialled;
        memory.put(header + CONTROL_LENGTH, CONTROLS_SIZE); // The kernel has overwritten it with what it used.
    }

    private int header(int index) {
        return count * slotSize + index * HEADER_SIZE;
    }

    private int slot(int index) {
        return (count - 1 - index) * slotSize;
    }
}
