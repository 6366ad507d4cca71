package org.hollowmere.node;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.hollowmere.core.link.PacketSink;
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
    private static final int REMEMBERED_SENDERS = 1 << 14;
    private static final short AF_INET = 2;
    private static final short AF_INET6 = 10;

    // Offsets within an {@code mmsghdr}.
    static final int NAME_LENGTH = 8;
    static final int IOV = 16;
    static final int IOV_COUNT = 24;
    static final int CONTROL = 32;
    static final int CONTROL_LENGTH = 40;
    private static final int RECEIVED = 56;
    static final int HEADER_SIZE = 64;

    // Offsets within a slot, which starts with the iovec.
    private static final int LENGTH = 8;
    private static final int NAME = 16;
    private static final int CONTROLS = 48;

    /** Three {@code cmsghdr}s, with a {@code timeval}, a segment's size and the address that was dialled. */
    private static final int CONTROLS_SIZE = 64 + PacketInfo.MAX_SIZE;

    private static final int PACKET = CONTROLS + CONTROLS_SIZE;

    private final int count;
    private final int slotSize;
    private final ByteBuffer memory;
    private final ByteBuffer network;
    private final long base;
    private final boolean ipv4;
    private final long[] highs = new long[COUNT];
    private final long[] lows = new long[COUNT];
    private final int[] ports = new int[COUNT];
    private final @Nullable Endpoint[] sources = new Endpoint[COUNT];
    private final PacketInfo packetInfo;
    /** Caches senders' addresses, to avoid an allocation for each packet. A collision replaces the older entry. */
    private final @Nullable Endpoint[] senders = new Endpoint[REMEMBERED_SENDERS];

    private long timestampMillis;
    private Endpoint lastDialled = new Endpoint(0, 0, 0);

    MmsghdrArray(boolean ipv4) {
        this(ipv4, COUNT, MAX_PACKET);
    }

    private MmsghdrArray(boolean ipv4, int count, int messageSize) {
        this.ipv4 = ipv4;
        this.count = count;
        packetInfo = ipv4 ? PacketInfo.IPV4 : PacketInfo.IPV6;
        slotSize = PACKET + messageSize;
        memory = ByteBuffer.allocateDirect(slot(count)).order(ByteOrder.nativeOrder());
        network = memory.duplicate().order(ByteOrder.BIG_ENDIAN);
        base = MemorySegment.ofBuffer(memory).address();
        for (int i = 0; i < count; i++) {
            memory.putLong(i * HEADER_SIZE, addressPointer(i)).putInt(i * HEADER_SIZE + NAME_LENGTH, ADDRESS_SIZE);
            memory.putLong(i * HEADER_SIZE + IOV, base + slot(i)).putLong(i * HEADER_SIZE + IOV_COUNT, 1);
            memory.putLong(i * HEADER_SIZE + CONTROL, base + slot(i) + CONTROLS);
            memory.putLong(slot(i), base + slot(i) + PACKET).putLong(slot(i) + LENGTH, messageSize);
        }
    }

    /** One to receive into: single packets, or a few runs that the kernel has joined. */
    static MmsghdrArray forReceiving(boolean ipv4, boolean runs) {
        var array = runs ? new MmsghdrArray(ipv4, RUNS, MAX_RUN_BYTES) : new MmsghdrArray(ipv4);
        for (int i = 0; i < array.count; i++) array.resetControl(i);
        return array;
    }

    int count() {
        return count;
    }

    /** Delivers about {@link #COUNT} of a socket's waiting packets at most, through the buffer {@code packet}, and returns their number. */
    int drain(int descriptor, PacketSink to, byte[] packet, DialledAddresses dialled) {
        int packets = 0;
        for (int filled = count; filled == count && packets < COUNT; ) {
            filled = Libc.receive(descriptor, this);
            for (int i = 0; i < filled; i++) packets += deliver(i, to, packet, dialled);
        }
        return packets;
    }

    /** When the packet that is being delivered arrived, in Unix milliseconds, if its socket has {@code SO_TIMESTAMP}. */
    long timestampMillis() {
        return timestampMillis;
    }

    long pointer(int index) {
        return base + (long) index * HEADER_SIZE;
    }

    long addressPointer(int index) {
        return base + slot(index) + NAME;
    }

    long packetPointer(int index) {
        return base + slot(index) + PACKET;
    }

    /** Of a packet that was {@link #put}. */
    int length(int index) {
        return (int) memory.getLong(slot(index) + LENGTH);
    }

    boolean haveOneRecipient(int index, int other) {
        return ports[index] == ports[other] && lows[index] == lows[other] && highs[index] == highs[other];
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
        memory.putLong(
                index * HEADER_SIZE + CONTROL_LENGTH,
                source == null ? 0 : packetInfo.write(memory, network, slot(index) + CONTROLS, source));
        highs[index] = to.high();
        lows[index] = to.low();
        ports[index] = to.port();
        int name = slot(index) + NAME;
        memory.putShort(name, ipv4 ? AF_INET : AF_INET6);
        network.putShort(name + 2, (short) to.port());
        if (ipv4) network.putInt(name + 4, (int) to.low());
        else network.putLong(name + 8, to.high()).putLong(name + 16, to.low());
        memory.putLong(slot(index) + LENGTH, length).put(slot(index) + PACKET, packet, 0, length);
        return true;
    }

    private int deliver(int index, PacketSink to, byte[] packet, DialledAddresses dialled) {
        int left = memory.getInt(index * HEADER_SIZE + RECEIVED);
        int segmentAt = controlData(index, UDP_GRO);
        int segment = segmentAt < 0 ? left : memory.getInt(segmentAt);
        int timeval = controlData(index, DeferredSocket.SO_TIMESTAMP);
        if (timeval >= 0)
            timestampMillis = memory.getLong(timeval) * 1000 + memory.getLong(timeval + Long.BYTES) / 1000;
        int own = controlData(index, packetInfo.type());
        if (own >= 0) lastDialled = packetInfo.read(network, own, lastDialled);
        resetControl(index);
        Endpoint from = sender(index);
        int packets = 0;
        do {
            int length = Math.min(Math.min(segment, left), MAX_PACKET);
            memory.get(slot(index) + PACKET + packets++ * segment, packet, 0, length);
            if (own >= 0) dialled.onReceived(packet, length, lastDialled);
            to.send(from, packet, length);
            left -= segment;
        } while (left > 0);
        return packets;
    }

    Endpoint sender(int index) {
        int name = slot(index) + NAME;
        int port = Short.toUnsignedInt(network.getShort(name + 2));
        long high = ipv4 ? 0 : network.getLong(name + 8);
        long low = ipv4 ? mapped(network.getInt(name + 4)) : network.getLong(name + 16);
        long mixed = ((high * 31 + low) * 65_537 + port) * 0x9e3779b97f4a7c15L;
        int place = (int) (mixed >>> 33) % REMEMBERED_SENDERS;
        Endpoint known = senders[place];
        if (known != null && known.high() == high && known.low() == low && known.port() == port) return known;
        var sender = new Endpoint(high, low, port);
        senders[place] = sender;
        return sender;
    }

    /** The low half of an IPv4 address's IPv6-mapped form. */
    static long mapped(int address) {
        return 0xffffL << 32 | Integer.toUnsignedLong(address);
    }

    /** Where the data of the control message of this type is, or -1. The types that we ask for differ. */
    private int controlData(int index, int type) {
        int at = slot(index) + CONTROLS;
        long end = at + memory.getLong(index * HEADER_SIZE + CONTROL_LENGTH);
        for (; at < end; at += Math.ceilDiv((int) memory.getLong(at), Long.BYTES) * Long.BYTES) {
            if (memory.getInt(at + SegmentedMmsghdrArray.TYPE) == type) return at + SegmentedMmsghdrArray.DATA;
        }
        return -1;
    }

    /** The kernel overwrites the room for control messages with what it has used. */
    private void resetControl(int index) {
        memory.putLong(index * HEADER_SIZE + CONTROL_LENGTH, CONTROLS_SIZE);
    }

    private int slot(int index) {
        return count * HEADER_SIZE + index * slotSize;
    }
}
