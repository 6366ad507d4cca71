package org.hollowmere.core.link;

import java.util.stream.IntStream;
import org.hollowmere.core.backup.PeerBackups;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.netdb.client.Aliases;
import org.hollowmere.core.netdb.client.LookupClient;
import org.hollowmere.core.netdb.record.Alias;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.fuzz.Echo;
import org.hollowmere.fuzz.InProcessNetwork;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.jspecify.annotations.Nullable;

/**
 * A working network in which any frame may be altered. The fuzzer names a type of frame, and changes the next one that crosses
 * any link, at whichever layer its bytes fall. So owners of tunnels, readers of records and both ends of a stream are
 * reached.
 */
public final class NetworkTarget implements Target {
    private static final Integer[] FRAME_TYPES = IntStream.concat(
                    IntStream.rangeClosed(0, NetDbFrame.SIGNED_CALL),
                    IntStream.rangeClosed(PeerBackups.FIRST_FRAME, PeerBackups.LAST_FRAME))
            .boxed()
            .toArray(Integer[]::new);

    private record Lie(int at, byte[] change, int type) {}

    private final InProcessNetwork network = new InProcessNetwork();
    private final Destination journalist = network.host(network.routers.size() - 1);
    private final Alias alias = new Alias(new byte[Id.SIZE]);
    private final @Nullable Lie[] lies = new Lie[Byte.MAX_VALUE];
    private Destination source = network.host(network.routers.size() - 2);
    private Stream stream = source.connect(journalist.address());
    private int inputs;

    public NetworkTarget() throws Refused {
        journalist.aliases().publish(alias, () -> {});
        network.tap = packet -> tamperWith(packet.bytes());
    }

    @Override
    public int inputsPerInstance() {
        return 5_000;
    }

    @Override
    public void run(Input in) throws Refused {
        int type = in.oneOf(FRAME_TYPES);
        lies[type] = new Lie(in.u16(), in.chunk(48), in.below(8) == 7 ? in.oneOf(FRAME_TYPES) : type);
        if (++inputs % 500 == 0) {
            source.close();
            source = network.routers.get(in.below(4)).open(Seed.generate(network.random), in.flag(), new Echo());
            source.aliases().lookUp(alias, journalist.address()::equals, new Aliases.Answer() {
                @Override
                public void onFound(Address address) {}

                @Override
                public void onFailed(LookupClient.Failure failure) {}
            });
        }
        if (inputs % 20 == 0) talk(in.below(2_000));
        network.step();
    }

    private void talk(int length) {
        try {
            if (inputs % 100 == 0) {
                stream.close();
                stream = source.connect(journalist.address());
            }
            stream.send(new Message(new byte[length]));
        } catch (Refused _) {
            // The altered frames have had their effect.
        }
    }

    private void tamperWith(byte[] packet) {
        int start = packet[0] == Packets.INITIATION
                ? Packets.INITIATION_SIZE
                : packet[0] == Packets.RESPONSE ? Packets.RESPONSE_SIZE : 0;
        if (packet.length - start < Packets.MIN_TRANSPORT_SIZE || !Packets.isTransport(packet[start])) return;
        int flags = packet[start + Packets.CLEAR_SIZE];
        if ((flags & Packets.CLOCK) == 0) return; // It has no frames.
        int at = start + Packets.CLEAR_SIZE + 1 + Packets.CLOCK_SIZE;
        if ((flags & Packets.ACK) != 0) at += Packets.ackSize(packet, at);
        while (at < packet.length - Crypto.TAG) {
            int length = Bytes.u16(packet, at + Short.BYTES);
            at += Packets.FRAME_HEADER_SIZE;
            tamperWith(packet, at, length);
            at += length;
        }
    }

    private void tamperWith(byte[] packet, int frameAt, int length) {
        Lie lie = lies[packet[frameAt]];
        if (lie == null) return;
        lies[packet[frameAt]] = null;
        for (int i = 0; i < lie.change.length; i++) packet[frameAt + (lie.at + i) % length] ^= lie.change[i];
        packet[frameAt] = (byte) lie.type;
    }
}
