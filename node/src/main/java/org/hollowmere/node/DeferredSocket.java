package org.hollowmere.node;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.DatagramChannel;
import org.hollowmere.core.link.Deferrable;
import org.jspecify.annotations.Nullable;

/**
 * A second socket on the router's port, to which the kernel steers the {@link Deferrable} packets. No selector watches
 * it, so they wake nobody. For 64-bit Linux only: see {@code SO_ATTACH_REUSEPORT_CBPF} in socket(7).
 */
final class DeferredSocket implements Closeable {
    static final int SO_TIMESTAMP = 29;
    private static final int SO_ATTACH_REUSEPORT_CBPF = 51;

    // Classic BPF, as in linux/filter.h.
    private static final int INSTRUCTION_SIZE = 8;
    private static final int LOAD_BYTE = 0x30;
    private static final int AND = 0x54;
    private static final int JUMP_IF_EQUAL = 0x15;
    private static final int RETURN = 0x06;

    private final DatagramChannel channel;
    private final int descriptor;
    private final Batches batches;

    private DeferredSocket(DatagramChannel channel, int descriptor, Batches batches) {
        this.channel = channel;
        this.descriptor = descriptor;
        this.batches = batches;
    }

    /**
     * Binds {@code second} beside {@code main}, or closes it and returns null if the kernel cannot steer packets. The
     * port is shared only after {@code main} has been bound, so that a second router still finds it taken.
     */
    static @Nullable DeferredSocket beside(DatagramChannel main, Batches batches, DatagramChannel second)
            throws IOException {
        var own = (InetSocketAddress) main.getLocalAddress();
        MmsghdrArray in = batches.receiveBuffers();
        try {
            main.setOption(StandardSocketOptions.SO_REUSEPORT, true);
            second.setOption(StandardSocketOptions.SO_REUSEPORT, true).bind(own);
        } catch (IOException | UnsupportedOperationException _) {
            second.close();
            return null;
        }
        int descriptor = Libc.udpSocketsAt(UdpSocket.endpointOf(own), in)
                .filter(found -> found != batches.descriptor())
                .findFirst()
                .orElse(-1);
        if (!Libc.setSocketOption(descriptor, SO_TIMESTAMP, Libc.intValue(1)) || !attachSteering(descriptor)) {
            second.close();
            return null;
        }
        if (own.getAddress().isAnyLocalAddress()) in.packetInfo().askFor(descriptor);
        return new DeferredSocket(second, descriptor, batches);
    }

    /** Delivers one batch of received packets, using {@code packet} as the buffer, and returns their number. */
    int drain(Transport.DeferredSink router, byte[] packet) {
        MmsghdrArray in = batches.receiveBuffers();
        long drainedAt = System.currentTimeMillis();
        for (int length; (length = batches.take(descriptor, packet)) >= 0; ) {
            // The kernel steers a run of segments by its first, so other packets can come here too.
            long ageMillis = Deferrable.is(packet, length) ? drainedAt - in.timestampMillis() : 0;
            router.receive(in.lastSender(), packet, length, ageMillis);
        }
        return in.endBatch();
    }

    /** The kernel asks either socket of the port whether to join a sender's packets, so both must agree. */
    void receiveRuns() {
        Libc.enableUdpOption(descriptor, MmsghdrArray.UDP_GRO);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** The program returns the index of the socket that is to get the packet, in the order in which they were bound. */
    private static boolean attachSteering(int descriptor) {
        try (Arena arena = Arena.ofConfined()) {
            long instructions = 5;
            MemorySegment code = arena.allocate(instructions * INSTRUCTION_SIZE, INSTRUCTION_SIZE);
            write(code, 0, LOAD_BYTE, 0, 0);
            write(code, 1, AND, 0, Deferrable.MASK);
            write(code, 2, JUMP_IF_EQUAL, 1, Deferrable.TYPE);
            write(code, 3, RETURN, 0, 0);
            write(code, 4, RETURN, 0, 1);
            MemorySegment program = MemorySegment.ofArray(new long[] {0, code.address()});
            program.set(JAVA_SHORT, 0, (short) instructions);
            return Libc.setSocketOption(descriptor, SO_ATTACH_REUSEPORT_CBPF, program);
        }
    }

    private static void write(MemorySegment code, int index, int opcode, int skipIfTrue, int operand) {
        long at = (long) index * INSTRUCTION_SIZE;
        code.set(JAVA_SHORT, at, (short) opcode);
        code.set(JAVA_BYTE, at + 2, (byte) skipIfTrue);
        code.set(JAVA_INT, at + 4, operand);
    }
}
