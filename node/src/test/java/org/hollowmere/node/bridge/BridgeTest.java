package org.hollowmere.node.bridge;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.NoiseChannel;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.node.bridge.BridgeStatus.Counter;
import org.hollowmere.node.bridge.BridgeStatus.Warning;
import org.hollowmere.node.bridge.VirtualBridges.Datagram;
import org.hollowmere.node.bridge.VirtualBridges.Site;
import org.hollowmere.node.bridge.VirtualBridges.User;
import org.junit.jupiter.api.Test;

/** What a bridge lets its clients, and strangers, do. */
class BridgeTest {
    private static final BridgeLimits USUAL = BridgeLimits.of(1);
    private static final int OFFER = 0x18;
    private static final int REQUEST = 0x19;
    private static final int BACKUP = 0x1a;

    private final VirtualBridges network = new VirtualBridges();
    private final Contact relay = network.relay();
    private final Site site = network.new Site();

    BridgeTest() throws Malformed {}

    @Test
    void noByteOfTheClientsChoiceReachesWhatIsNotARelay() throws Malformed {
        User user = connected();
        Endpoint bystander = network.newEndpoint();
        int paid = 0;
        for (int type = 0; type < 256; type++) {
            byte[] packet = new byte[30];
            Arrays.fill(packet, (byte) 0x5a);
            packet[0] = (byte) type;
            for (Parcel parcel :
                    List.of(new Parcel(bystander, null, packet), new Parcel(bystander, relay.id(), packet)))
                user.send(parcel);
            paid += packet.length + 42;
            network.run(20);
        }
        network.run(1_000);

        List<Datagram> probes = network.sentTo(bystander);
        assertThat(probes).isNotEmpty().allMatch(probe -> probe.bytes().length == 89 && probe.bytes()[0] == 0x11);
        assertThat(probes.size() * (89 + 28)).isLessThan(paid);
    }

    @Test
    void anEchoOrAnotherRoutersKeyProvesNothing() throws Malformed {
        User user = connected();
        Contact other = network.relay();
        Parcel misnamed = network.initiation(new Contact(relay.id(), other.endpoint(), null));
        user.send(misnamed);
        network.run(100);
        Datagram probe = network.sent.getLast();
        byte[] forged = probe.bytes().clone();
        forged[0] = 0x12;
        network.deliver(probe.to(), probe.from(), probe.bytes());
        network.deliver(probe.to(), probe.from(), forged);
        network.run(100);
        user.send(misnamed);
        network.run(100);

        assertThat(network.sent).noneMatch(datagram -> Arrays.equals(datagram.bytes(), misnamed.packet()));
        assertThat(user.received).isEmpty();
    }

    @Test
    void privateAddressesGetNothingAtAll() throws Malformed {
        User user = connected();
        for (int address : new int[] {0x7f000001, 0x0a000001, 0xc0a80001, 0xe0000001})
            user.send(network.initiation(new Contact(relay.id(), Endpoint.ipv4(address, 7470), null)));
        network.run(1_000);

        assertThat(network.sent).isEmpty();
    }

    @Test
    void aStrangerCannotSendToAClient() throws Malformed {
        User user = connected();
        user.reach(relay);
        network.run(100);
        user.received.clear();
        network.deliver(network.newEndpoint(), network.sent.getLast().from(), new byte[100]);
        network.run(100);

        assertThat(user.received).isEmpty();
    }

    @Test
    void aRelayThatAnotherClientUsesAnswersNoSooner() throws Malformed {
        long first = connected().reach(relay);

        assertThat(connected().reach(relay)).isEqualTo(first);
    }

    @Test
    void aHelloMustBeEncryptedToTheBridgesKey() throws Malformed {
        byte[] payload = new Hello(new byte[Hello.TOKEN], new byte[Hello.TOKEN]).toBytes();
        byte[] otherKey = network.new Site().route.card().key();

        assertThat(bridge().admit(
                                new NoiseChannel.Dial(network.crypto, network.random, otherKey, payload).message(),
                                null))
                .isEmpty();
        for (int length = 0; length < 100; length++)
            assertThat(bridge().admit(Bytes.random(network.random, length), null))
                    .isEmpty();
    }

    @Test
    void aReplayedHelloGetsNoPacketsAndDisturbsNobody() throws Malformed {
        User user = connected();
        var replays = new ArrayList<VirtualBridges.Wire>();
        for (int i = 0; i < 20; i++) {
            replays.add(network.new Wire(site.wires.getFirst().hello));
            bridge().admit(replays.getLast().hello, null).ifPresent(visit -> {
                var _ = visit.apply(replays.getLast().server);
            });
        }

        assertThat(user.reach(relay)).isLessThan(200);
        network.run(11_000);
        assertThat(replays).noneMatch(wire -> wire.server.isWritable());
        assertThat(site.wires).hasSize(BridgeClient.LANES);
    }

    @Test
    void aFloodOfReplaysHoldsOnlySoManyConnections() {
        connected();
        byte[] hello = site.wires.getFirst().hello;
        var replays = new ArrayList<VirtualBridges.Wire>();
        for (int i = 0; i < 1_500; i++, network.run(5)) {
            bridge().admit(hello, null).ifPresent(visit -> {
                replays.add(network.new Wire(hello));
                var _ = visit.apply(replays.getLast().server);
            });
        }

        assertThat(replays.stream().filter(wire -> wire.server.isWritable()).count())
                .isEqualTo(USUAL.unconfirmed());
    }

    @Test
    void oneAddressHasOnlySoManySessions() throws Malformed {
        Endpoint office = network.newEndpoint();
        for (int i = 0; i < 2 * USUAL.sessionsPerAddress(); i++) connected(office, Bytes.random(network.random, 32));

        assertThat(bridge().status().sessions()).isEqualTo(USUAL.sessionsPerAddress());
        assertThat(connected().reach(relay)).isLessThan(200);
    }

    @Test
    void aSessionThatIsResumedCountsForItsNewAddress() {
        var users = new ArrayList<User>();
        while (users.size() < 2 * USUAL.sessionsPerAddress()) users.add(connected());
        Endpoint office = network.newEndpoint();
        users.forEach(user -> user.address = office);
        site.resetConnections();
        network.run(5_000);

        assertThat(bridge().status().sessions()).isEqualTo(USUAL.sessionsPerAddress());
    }

    @Test
    void aFullBridgeRefusesNewcomersUntilSomeoneLeaves() throws Malformed {
        var users = new ArrayList<User>();
        while (users.size() < USUAL.sessions()) users.add(connected());
        User late = connected();
        assertThat(late.client.isConnected()).isFalse();

        users.getFirst().client.close();
        assertThat(late.reach(relay)).isLessThan(5_000);
    }

    @Test
    void aClientThatFloodsGetsItsQuotaAndLeavesRoomForOthers() throws Malformed {
        site.limitKbit = 10_000;
        site.start();
        User flooder = connected();
        User other = connected();
        flooder.reach(relay);
        network.sent.clear();
        var junk = new Parcel(relay.endpoint(), null, new byte[] {0x16});
        for (int millis = 0; millis < 4_000; millis++)
            network.timers.after(millis, () -> flooder.client.send(Collections.nCopies(10, junk)));
        network.run(2_000);

        assertThat(other.reach(relay)).isLessThan(200);
        network.run(3_000);
        assertThat(network.sent).hasSizeBetween(3_500, 4_700);
        assertThat(bridge().status().warnings()).contains(Warning.AT_LIMIT);
        network.run(BridgeMeter.LASTS_MILLIS);
        assertThat(bridge().status().warnings()).isEmpty();
    }

    @Test
    void aServerThatHasLostItsDiskIsOfferedItsBackupAtItsOldPort() throws Malformed {
        Endpoint machine = network.newEndpoint();
        byte[] secret = Bytes.random(network.random, 32);
        User before = connected(machine, secret);
        before.reach(relay);
        Endpoint port = network.sent.getLast().from();
        before.client.close();
        site.kill();
        site.start();
        User after = connected(machine, secret);
        network.sent.clear();

        after.send(new Parcel(relay.endpoint(), null, backupPacket(REQUEST, 7)));
        network.run(100);
        network.deliver(relay.endpoint(), port, backupPacket(OFFER, 7));
        network.run(100);
        for (long token : new long[] {8, 7, 7})
            after.send(new Parcel(relay.endpoint(), null, backupPacket(REQUEST, token)));
        network.run(100);
        network.deliver(relay.endpoint(), port, backupPacket(BACKUP, 0));
        network.run(100);

        assertThat(network.sent)
                .singleElement()
                .matches(request -> Arrays.equals(request.bytes(), backupPacket(REQUEST, 7)));
        assertThat(after.received)
                .extracting(parcel -> (int) parcel.packet()[0])
                .containsExactly(OFFER, BACKUP);
    }

    @Test
    void aServerWhoseMachineWasResetTakesItsOwnPlaceOnAFullBridge() throws Malformed {
        site.start(new BridgeLimits(1_000, 1));
        byte[] secret = Bytes.random(network.random, 32);
        User before = connected(network.newEndpoint(), secret);
        before.reach(relay);
        site.wires.forEach(wire -> wire.stalledUntil = network.timers.now() + 600_000);
        before.client.close();
        network.run(3_500);

        assertThat(connected().client.isConnected()).as("a stranger").isFalse();
        assertThat(connected(network.newEndpoint(), secret).reach(relay)).isLessThan(200);
    }

    @Test
    void twoLiveServersWithOneClaimEachHaveAPort() throws Malformed {
        byte[] secret = Bytes.random(network.random, 32);
        User original = connected(network.newEndpoint(), secret);
        original.reach(relay);
        User copy = connected(network.newEndpoint(), secret);

        assertThat(copy.reach(relay)).isLessThan(200);
        assertThat(original.reach(relay)).isLessThan(200);
        assertThat(network.sent.stream().map(Datagram::from).distinct()).hasSize(2);
    }

    @Test
    void itsStatusSaysWhileNoRelayAnswers() throws Malformed {
        site.cutOff = true;
        User user = connected();
        assertThat(bridge().status().inTrouble()).isFalse();
        user.reach(relay);
        assertThat(bridge().status().warnings()).containsExactly(Warning.NO_RELAY_ANSWERS);
        assertThat(bridge().status().inTrouble()).isTrue();

        site.cutOff = false;
        user.reach(relay);
        assertThat(bridge().status().warnings()).isEmpty();
        assertThat(bridge().status().counters())
                .containsEntry(Counter.SESSIONS_OPENED, 1L)
                .containsEntry(Counter.PACKETS_TO_RELAYS, (long) network.sent.size() + network.unsent)
                .containsEntry(Counter.PACKETS_TO_USERS, (long) user.received.size());
    }

    @Test
    void theUnansweredLastPacketsOfSessionsAreNoTrouble() throws Malformed {
        User user = connected();
        user.reach(relay);
        for (int burst = 0; burst < 3; burst++) {
            user.client.send(Collections.nCopies(20, new Parcel(relay.endpoint(), null, new byte[] {0x16})));
            network.run(10_000);
        }

        assertThat(network.sent).hasSizeGreaterThan(60);
        assertThat(bridge().status().warnings()).isEmpty();
    }

    @Test
    void itsStatusTellsTheReasonsForRefusalsApart() {
        Endpoint office = network.newEndpoint();
        for (int i = 0; i <= USUAL.sessionsPerAddress(); i++) connected(office, Bytes.random(network.random, 32));
        assertThat(bridge().admit(new byte[100], null)).isEmpty();
        assertThat(bridge().status().inTrouble()).isFalse();
        assertThat(bridge().status().counters())
                .containsEntry(Counter.REFUSED_STRANGERS, 1L)
                .containsEntry(Counter.REFUSED_FULL, 0L);
        assertThat(bridge().status().counters().get(Counter.REFUSED_ADDRESS_LIMIT))
                .isPositive();

        while (bridge().status().sessions() < USUAL.sessions()) connected();
        connected();
        assertThat(bridge().status().warnings()).containsExactly(Warning.FULL);
        assertThat(bridge().status().counters().get(Counter.REFUSED_FULL)).isPositive();
    }

    private User connected() {
        return connected(network.newEndpoint(), Bytes.random(network.random, 32));
    }

    private User connected(Endpoint address, byte[] secret) {
        User user = network.new User(address, secret, site);
        network.run(1_000);
        return user;
    }

    private Bridge bridge() {
        return requireNonNull(site.bridge);
    }

    private static byte[] backupPacket(int type, long token) {
        return new WireWriter().u8(type).i64(token).zeros(16).toBytes();
    }
}
