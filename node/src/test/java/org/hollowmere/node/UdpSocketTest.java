package org.hollowmere.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;
import static org.assertj.core.api.InstanceOfAssertFactories.LONG;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.lang.reflect.Field;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.link.Deferrable;
import org.hollowmere.core.link.DialBack;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
@Timeout(20)
class UdpSocketTest {
    private static final int INITIATION = 0x11;
    private static final int FROM_RESPONDER = 0x14;
    private static final int SO_NO_CHECK = 11;

    private record Packet(Endpoint from, int length, int sum) {}

    @ParameterizedTest
    @CsvSource({"127.0.0.1, 127.0.0.1", "::1, ::1", "::, 127.0.0.1", "0.0.0.0, 127.0.0.1"})
    void batchesCarryTheSamePacketsAsTheJdkDoes(String listen, String peer) throws IOException {
        try (UdpSocket plain = bind(peer);
                UdpSocket batching = bind(listen)) {
            assertThat(batching.startBatching()).isTrue();
            exchange(batching, endpoint(batching, peer), plain, endpoint(plain, peer));
            exchange(plain, endpoint(plain, peer), batching, endpoint(batching, peer));
            assertThat(batching.unsent()).isZero();
        }
    }

    @Test
    void aBatchKeepsNoAddress() throws Exception {
        try (UdpSocket plain = bind("127.0.0.1");
                UdpSocket batching = bind("127.0.0.1")) {
            assertThat(batching.startBatching()).isTrue();
            exchange(batching, endpoint(batching, "127.0.0.1"), plain, endpoint(plain, "127.0.0.1"));
            exchange(plain, endpoint(plain, "127.0.0.1"), batching, endpoint(batching, "127.0.0.1"));

            for (String direction : List.of("in", "out")) {
                var array = (MmsghdrArray) field(field(batching, "batches"), direction);
                assertThat((long[]) field(array, "recipients")).containsOnly(0);
                for (int index = 0; index < array.count(); index++)
                    assertThat(array.sender(index)).isEqualTo(Endpoint.ipv4(0, 0));
            }
        }
    }

    private static Object field(Object of, String name) throws ReflectiveOperationException {
        Field field = of.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(of);
    }

    @Test
    void aSocketOfOneFamilyHasNoRouteToTheOther() throws Exception {
        try (UdpSocket socket = UdpSocket.bindForClient(0, false)) {
            assertThat(socket.hasRouteTo(Endpoint.ipv4(0x7f000001, 9))).isTrue();
            assertThat(socket.hasRouteTo(new Endpoint(0, 1, 9))).isFalse();
        }
    }

    @Test
    void aRefusedPacketIsCountedAndDelaysNoOther() throws IOException {
        try (UdpSocket plain = bind("127.0.0.1");
                UdpSocket batching = bind("127.0.0.1")) {
            assertThat(batching.startBatching()).isTrue();
            Endpoint to = endpoint(plain, "127.0.0.1");
            batching.send(to, new byte[1], 1);
            batching.send(new Endpoint(to.high(), to.low(), 0), new byte[2], 2);
            batching.send(new Endpoint(0, 1, to.port()), new byte[3], 3);
            batching.send(to, new byte[4], 4);
            batching.flush();
            assertThat(receive(plain, 2)).extracting(Packet::length).containsExactly(1, 4);
            assertThat(batching.unsent()).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @CsvSource({"127.0.0.1, 127.0.0.1", "::1, ::1", "::, 127.0.0.1"})
    void runsOfEqualPacketsArriveSinglyAndInOrder(String listen, String peer) throws IOException {
        try (UdpSocket first = bind(peer);
                UdpSocket second = bind(peer);
                UdpSocket batching = bind(listen)) {
            assertThat(batching.startBatching()).isTrue();
            var sent = new ArrayList<Packet>();
            for (int i = 0; i < 60; i++) {
                byte[] bytes = new byte[i == 50 ? 40 : i == 55 ? 1232 : 1200];
                Arrays.fill(bytes, (byte) i);
                batching.send(endpoint(first, peer), bytes, bytes.length);
                batching.send(endpoint(second, peer), bytes, bytes.length);
                sent.add(packet(endpoint(batching, peer), bytes, bytes.length));
            }
            batching.flush();
            assertThat(receive(first, sent.size())).isEqualTo(sent);
            assertThat(receive(second, sent.size())).isEqualTo(sent);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "::1"})
    void aBusySocketTakesWholeRunsAndCutsThemUpAgain(String host) throws IOException {
        try (UdpSocket sender = bind(host);
                UdpSocket busy = bind(host)) {
            assertThat(sender.startBatching() && busy.startBatching()).isTrue();
            int burst = 70;
            for (int round = 0; round < 2 * Batches.BUSY_AFTER_PACKETS / burst; round++) {
                var sent = new ArrayList<Packet>();
                for (int i = 0; i < burst; i++) {
                    byte[] bytes = new byte[i % (2 + round % 50) == 0 ? 100 + i : 1200];
                    Arrays.fill(bytes, 1, bytes.length, (byte) (round + i));
                    sender.send(endpoint(busy, host), bytes, bytes.length);
                    sent.add(packet(endpoint(sender, host), bytes, bytes.length));
                }
                sender.flush();
                assertThat(receive(busy, burst)).isEqualTo(sent);
            }
        }
    }

    /** Otherwise each reflector would time only its own part of the train, and the line would seem that much wider. */
    @ParameterizedTest
    @ValueSource(ints = {3, 40})
    void aTrainLeavesBetweenItsPings(int padding) throws IOException {
        try (UdpSocket reflectors = bind("0.0.0.0");
                UdpSocket batching = bind("127.0.0.1")) {
            assertThat(batching.startBatching()).isTrue();
            var lengths = new ArrayList<Integer>();
            lengths.addAll(Collections.nCopies(4, 1232));
            lengths.addAll(Collections.nCopies(4, PacketSink.MAX_PING));
            lengths.addAll(Collections.nCopies(padding, 1232));
            lengths.addAll(Collections.nCopies(4, PacketSink.MAX_PING));
            for (int i = 0; i < lengths.size(); i++) {
                batching.send(endpoint(reflectors, "127.0.0." + (1 + i % 4)), new byte[1232], lengths.get(i));
            }
            batching.flush();
            assertThat(receive(reflectors, lengths.size()))
                    .extracting(Packet::length)
                    .isEqualTo(lengths);
        }
    }

    @ParameterizedTest
    @CsvSource({"127.0.0.1, 127.0.0.1", "::1, ::1", "::, 127.0.0.1", "0.0.0.0, 127.0.0.1"})
    void aDeferrablePacketIsQueuedSeparatelyWithItsAge(String listen, String peer) throws Exception {
        try (UdpSocket plain = bind(peer);
                UdpSocket batching = bind(listen)) {
            assertThat(batching.startBatching()).isTrue();
            Endpoint sender = endpoint(plain, peer);
            Thread.sleep(100); // The kernel starts to stamp packets a moment after it is asked to.
            for (int round = 0; round < 2; round++) {
                long start = System.currentTimeMillis();
                plain.send(endpoint(batching, peer), new byte[] {Deferrable.TYPE + 3, 7}, 2);
                plain.send(endpoint(batching, peer), new byte[] {0x17, 7, 7}, 3);
                assertThat(receive(batching, 1)).extracting(Packet::length).containsExactly(3);
                Thread.sleep(50);

                var ages = new ArrayList<Long>();
                batching.drainDeferred((from, _, length, ageMillis) -> {
                    assertThat(from).isEqualTo(sender);
                    assertThat(length).isEqualTo(2);
                    ages.add(ageMillis);
                });
                assertThat(ages).singleElement(LONG).isBetween(49L, System.currentTimeMillis() - start);
            }
        }
    }

    @Test
    void aDialBackLeavesFromANewPortOfTheSameAddress() throws IOException {
        try (UdpSocket dialler = bind("127.0.0.1");
                UdpSocket subject = bind("127.0.0.1")) {
            byte[] packet = DialBack.packet(7);
            dialler.send(endpoint(subject, "127.0.0.1"), packet, packet.length);
            Endpoint own = endpoint(dialler, "127.0.0.1");
            Endpoint from = receive(subject, 1).getFirst().from();
            assertThat(from.low()).isEqualTo(own.low());
            assertThat(from.port()).isNotEqualTo(own.port());
        }
    }

    /** The dialler is at 127.0.0.1, so that is the address from which the kernel would choose to answer. */
    @ParameterizedTest
    @ValueSource(strings = {"0.0.0.0", "::"})
    void eachLinkIsAnsweredFromTheAddressThatItDialled(String listen) throws IOException {
        try (UdpSocket dialler = bind("127.0.0.1");
                UdpSocket relay = bind(listen)) {
            assertThat(relay.startBatching()).isTrue();
            List<String> addresses = List.of("127.0.0.2", "127.0.0.1", "127.0.0.3");
            for (int link = 0; link < addresses.size(); link++)
                dialler.send(endpoint(relay, addresses.get(link)), linkPacket(INITIATION, link), 1200);
            receive(relay, addresses.size());

            var sources = new ArrayList<Endpoint>();
            for (int link : new int[] {0, 0, 0, 1, 2, 2, 0}) {
                relay.send(endpoint(dialler, "127.0.0.1"), linkPacket(FROM_RESPONDER, link), 1200);
                sources.add(endpoint(relay, addresses.get(link)));
            }
            relay.send(endpoint(dialler, "127.0.0.1"), linkPacket(INITIATION, 9), 1200);
            sources.add(endpoint(relay, "127.0.0.1"));
            relay.flush();
            assertThat(receive(dialler, sources.size())).map(Packet::from).isEqualTo(sources);
            assertThat(relay.unsent()).isZero();
        }
    }

    @Test
    void aSocketOfBothFamiliesAnswersEach() throws IOException {
        try (UdpSocket old = bind("127.0.0.1");
                UdpSocket modern = bind("::1");
                UdpSocket relay = bind("::")) {
            assertThat(relay.startBatching()).isTrue();
            modern.send(endpoint(relay, "::1"), linkPacket(INITIATION, 1), 200);
            old.send(endpoint(relay, "127.0.0.2"), linkPacket(INITIATION, 2), 200);
            receive(relay, 2);
            relay.send(endpoint(modern, "::1"), linkPacket(FROM_RESPONDER, 1), 200);
            relay.send(endpoint(old, "127.0.0.1"), linkPacket(FROM_RESPONDER, 2), 200);
            relay.flush();
            assertThat(receive(modern, 1)).map(Packet::from).containsExactly(endpoint(relay, "::1"));
            assertThat(receive(old, 1)).map(Packet::from).containsExactly(endpoint(relay, "127.0.0.2"));
        }
    }

    /** Without checksums the kernel refuses runs, as it does for some network cards. */
    @Test
    void whereRunsAreRefusedNoPacketIsLostAndSegmentingStops() throws IOException {
        try (UdpSocket sender = bind("127.0.0.1");
                UdpSocket receiver = bind("127.0.0.1")) {
            Batches batches = requireNonNull(Batches.of(sender.endpoint(), true, () -> fail("a packet was dropped")));
            assertThat(Libc.setSocketOption(batches.descriptor(), SO_NO_CHECK, Libc.intValue(1)))
                    .isTrue();
            for (int round = 0; round < 2 * Batches.MAX_REFUSED_RUNS; round++) {
                assertThat(batches.hasGivenUpSegmenting()).isEqualTo(round >= Batches.MAX_REFUSED_RUNS);
                for (int i = 0; i < 3; i++) batches.send(receiver.endpoint(), new byte[1200], 1200);
                batches.flush();
                assertThat(receive(receiver, 3)).hasSize(3);
            }
        }
    }

    @Test
    void aBufferThatIsTooSmallIsNamedWithItsCure() throws IOException {
        try (UdpSocket socket = bind("127.0.0.1")) {
            socket.channel().setOption(StandardSocketOptions.SO_RCVBUF, 100 << 10);
            assertThat(socket.smallBufferAdvice().orElseThrow()).contains("100 KiB", "net.core.rmem_max=4194304");
        }
    }

    @Test
    void aSecondRouterCannotShareThePort() throws IOException {
        try (UdpSocket first = UdpSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            var taken = (InetSocketAddress) first.channel().getLocalAddress();
            assertThatThrownBy(() -> UdpSocket.bind(taken)).isInstanceOf(BindException.class);
        }
    }

    /** More than one batch, and few enough for the smallest kernel buffer. */
    private static void exchange(UdpSocket sender, Endpoint from, UdpSocket receiver, Endpoint to) throws IOException {
        var sent = new ArrayList<Packet>();
        for (int i = 0; i < MmsghdrArray.COUNT + 10; i++) {
            byte[] bytes = new byte[i == 5 ? 1352 : i + 1];
            Arrays.fill(bytes, (byte) i);
            sender.send(to, bytes, bytes.length);
            sent.add(packet(from, bytes, bytes.length));
        }
        sender.flush();
        var received = new ArrayList<Packet>();
        while (received.size() < sent.size() && !Thread.interrupted()) {
            receiver.drain((source, bytes, length) -> received.add(packet(source, bytes, length)));
            receiver.drainDeferred((source, bytes, length, _) -> {
                assertThat(Deferrable.is(bytes, length))
                        .as("deferrable, with type %d", bytes[0])
                        .isTrue();
                received.add(packet(source, bytes, length));
            });
        }
        assertThat(received).containsExactlyInAnyOrderElementsOf(sent);
    }

    private static List<Packet> receive(UdpSocket socket, int count) throws IOException {
        var packets = new ArrayList<Packet>();
        while (packets.size() < count && !Thread.interrupted()) {
            socket.drain((from, bytes, length) -> packets.add(packet(from, bytes, length)));
        }
        return packets;
    }

    private static byte[] linkPacket(int type, long link) {
        return ByteBuffer.allocate(1200).put((byte) type).putLong(link).array();
    }

    private static Packet packet(Endpoint from, byte[] bytes, int length) {
        return new Packet(
                from, length, IntStream.range(0, length).map(i -> bytes[i]).sum());
    }

    private static UdpSocket bind(String host) throws IOException {
        try {
            return UdpSocket.bindWithoutBatches(new InetSocketAddress(InetAddress.ofLiteral(host), 0));
        } catch (IOException e) {
            if (host.contains(":")) abort("this machine has no IPv6");
            throw e;
        }
    }

    private static Endpoint endpoint(UdpSocket socket, String host) throws IOException {
        int port = ((InetSocketAddress) socket.channel().getLocalAddress()).getPort();
        return Endpoint.of(InetAddress.ofLiteral(host).getAddress(), port);
    }
}
