package org.hollowmere.node.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HexFormat;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.bridge.VirtualBridges.Datagram;
import org.hollowmere.node.bridge.VirtualBridges.Site;
import org.hollowmere.node.bridge.VirtualBridges.User;
import org.hollowmere.node.bridge.VirtualBridges.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BridgeClientTest {
    /** After so long a silence, a link to a guard fails. */
    private static final long LINK_FAILS_MILLIS = 3_000;

    private final VirtualBridges network = new VirtualBridges();
    private final Contact relay = network.relay();
    private final Site first = network.new Site();
    private final Site second = network.new Site();
    private final User user = network.new User(first, second);

    BridgeClientTest() throws Malformed {}

    @Test
    void whileTheFirstBridgeWorksNoOtherSeesTheClient() throws Malformed {
        assertThat(user.reach(relay)).isLessThan(1_000);
        user.send(new Parcel(relay.endpoint(), null, new byte[] {0x16})); // As a last ack, it gets no answer.
        network.run(600_000);

        assertThat(user.reach(relay)).isLessThan(200);
        assertThat(first.wires).hasSize(BridgeClient.LANES);
        assertThat(second.wires).isEmpty();
    }

    /** That leaves a restarted server 20 s of its 45. */
    @Test
    void theLastOfSixteenBridgesIsReachedWithin25SecondsIfTheOthersAreBlocked() throws Malformed {
        var sites = new Site[16];
        for (int i = 0; i < sites.length; i++) {
            sites[i] = network.new Site();
            sites[i].frozen = i < sites.length - 1;
        }
        User censored = network.new User(sites);

        network.run(25_000);

        assertThat(censored.client.isConnected()).isTrue();
    }

    @Test
    void aSleepingDeviceHasNoConnectionAndComesBackAsAStranger() throws Malformed {
        user.reach(relay);

        user.client.sleep();
        network.run(1_000);
        int wires = first.wires.size();
        network.run(600_000);
        assertThat(first.openWires()).isEmpty();
        assertThat(first.wires).hasSize(wires);
        assertThat(user.client.trouble()).isNull();

        user.client.wake();
        assertThat(user.reach(relay)).isLessThan(1_000);
        assertThat(network.sent.stream().map(Datagram::from).distinct()).hasSize(2);
        assertThat(second.wires).isEmpty();
    }

    @Test
    void whoeverInspectsTlsSeesNeitherPacketsNorRelays() throws Malformed {
        network.run(1_000);
        Parcel parcel = network.initiation(relay);
        for (int i = 0; i < 30; i++) user.send(parcel);

        var seen = first.wires.stream().flatMap(wire -> wire.seen.stream()).toList();
        HexFormat hex = HexFormat.of();
        assertThat(seen.stream().map(hex::formatHex))
                .noneMatch(record -> record.contains(hex.formatHex(parcel.packet(), 0, 9)))
                .noneMatch(record -> record.contains(hex.formatHex(relay.id().reveal())))
                .noneMatch(
                        record -> record.contains(hex.formatHex(relay.endpoint().revealAddress())));
        assertThat(seen.stream().map(record -> record.length).distinct()).hasSizeGreaterThan(15);
    }

    @Test
    void afterAResetOrTheBridgesRestartRelaysSeeTheSamePort() throws Malformed {
        user.reach(relay);
        first.resetConnections();
        assertThat(user.reach(relay)).isLessThan(1_000);
        first.kill();
        first.start();
        assertThat(user.reach(relay)).isLessThan(1_000);

        assertThat(network.sent.stream().map(Datagram::from).distinct()).hasSize(1);
    }

    @Test
    void aResetOfIdleConnectionsIsNoTrouble() throws Malformed {
        user.reach(relay);
        for (int idle = 3_000; idle < 9_000; idle += 500) {
            network.run(idle);
            first.resetConnections();
            network.run(100);
            assertThat(user.client.trouble()).isNull();
        }
    }

    @Test
    void itMovesToTheNextBridgeBeforeItsLinksFail() throws Malformed {
        user.reach(relay);
        network.run(1_000);
        first.kill();

        assertThat(user.reach(relay)).isLessThan(LINK_FAILS_MILLIS / 2);
        assertThat(second.openWires()).isNotEmpty();
    }

    @Test
    void alsoIfTheFirstOnlyFallsSilent() throws Malformed {
        user.reach(relay);
        network.run(1_000);
        first.frozen = true;
        first.wires.forEach(wire -> wire.stalledUntil = 1_000_000);

        assertThat(user.reach(relay)).isLessThan(LINK_FAILS_MILLIS);
        assertThat(first.openWires()).isEmpty();
    }

    @Test
    void orTakesPacketsAndPassesNoneOn() throws Malformed {
        first.cutOff = true;

        assertThat(user.reach(relay)).isLessThan(8_000);
    }

    /** The useless ones were dialled again, opened first, and cancelled the dial to the good one. */
    @ParameterizedTest
    @ValueSource(ints = {1_000, 4_000})
    void bridgesThatPassNothingOnDoNotOutrunOneThatIsFurtherAway(int distanceMillis) throws Malformed {
        user.client.close();
        first.cutOff = second.cutOff = true;
        Site far = network.new Site();
        far.distanceMillis = distanceMillis;

        assertThat(network.new User(first, far).reach(relay)).isLessThan(8_000 + distanceMillis);
        assertThat(network.new User(first, second, far).reach(relay)).isLessThan(15_000 + distanceMillis);
    }

    @Test
    void oneThatWasLeftIsUsedAgainIfNoOtherAnswers() throws Malformed {
        first.cutOff = second.frozen = true;
        user.reach(relay);
        first.cutOff = false;

        assertThat(user.reach(relay)).isLessThan(20_000);
    }

    @Test
    void aResendOvertakesWhatIsStuckBehindALostSegment() throws Malformed {
        user.reach(relay);
        network.run(1_000);
        for (Wire wire : first.wires) {
            wire.stalledUntil = network.timers.now() + 900;
            assertThat(user.reach(relay)).isLessThan(450);
            network.run(1_000);
        }
    }

    @Test
    void withNoBridgeItSaysSoAndTriesOnlyNowAndThen() throws Malformed {
        first.kill();
        second.kill();
        network.run(600_000);
        assertThat(user.client.trouble()).isNotNull();
        assertThat(first.wires).hasSizeLessThan(250);

        second.start();
        assertThat(user.reach(relay)).isLessThan(5_500);
        assertThat(user.client.trouble()).isNull();
    }

    @Test
    void whatTheBridgeHasNotAcknowledgedUsesUpTheRoom() {
        network.run(1_000);
        var full = new Parcel(relay.endpoint(), null, new byte[1_200]);
        user.client.send(Collections.nCopies(user.client.room() / 1_200 + 1, full));
        assertThat(user.client.room()).isNegative();

        network.run(200);
        assertThat(user.client.room()).isPositive();
    }

    /** Each burst once counted as a full line that had carried little, until messages of 20 KB timed out. */
    @Test
    void shortBurstsDoNotLowerTheRate() throws Malformed {
        user.reach(relay);
        int before = user.client.kbit();
        var full = new Parcel(relay.endpoint(), null, new byte[1_200]);
        for (int burst = 0; burst < 50; burst++) {
            user.client.send(Collections.nCopies(user.client.room() / 1_200 + 1, full));
            network.run(150);
            user.reach(relay);
            network.run(150);
        }

        assertThat(user.client.kbit()).isGreaterThanOrEqualTo(before);
    }

    @Test
    void keysAreReplacedWithoutLosingARecord() throws Malformed {
        user.client.close();
        User alone = network.new User(first);
        alone.reach(relay);
        int wires = first.wires.size();
        var small = new Parcel(relay.endpoint(), null, new byte[] {0x16});
        for (int i = 0; i < 20_000; i++) {
            alone.send(small);
            network.run(1);
        }

        network.run(100);

        assertThat(network.sent.stream()
                        .filter(datagram -> datagram.bytes().length == 1)
                        .count())
                .isEqualTo(20_000);
        assertThat(first.wires).hasSize(wires);
    }
}
