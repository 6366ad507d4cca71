package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.PassedChecks;
import org.hollowmere.core.netdb.membership.Reachability;
import org.hollowmere.core.tunnel.path.RelayList;
import org.hollowmere.core.tunnel.path.SavedGuards;
import org.hollowmere.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

class SavedPeersTest {
    private final Contact relay =
            new VirtualNetwork(1, 0).floodfills.getFirst().contact().withoutZeroRttKey();
    private final RelayList.Entry guard = new RelayList.Entry(relay, 8_000);

    @Test
    void theGuardsOfVersionThreeAreKept() {
        var out = new WireWriter().u8(3).u8(1);
        byte[] saved = relay.write(out).u32(8_000).u8(0).u8(0).blob(new byte[0]).toBytes();
        assertThat(SavedPeers.read(saved).guards()).isEqualTo(SavedGuards.of(List.of(guard)));
    }

    @Test
    void aFileWithoutCountsOfFailuresKeepsItsGuards() {
        var out = guard.contact().write(new WireWriter().u8(4).u8(1));
        byte[] saved = out.u32(8_000)
                .u32(0)
                .u32(0)
                .u32(0)
                .u8(0)
                .u8(0)
                .blob(new byte[0])
                .toBytes();
        assertThat(SavedPeers.read(saved).guards()).isEqualTo(SavedGuards.of(List.of(guard)));
    }

    @Test
    void aFileWithoutPassedChecksKeepsItsPeers() {
        var out = new WireWriter().u8(5).u8(0).u32(0).u8(1);
        byte[] saved = relay.write(out).u8(0).blob(new byte[0]).toBytes();
        assertThat(SavedPeers.read(saved).peers()).containsExactly(relay);
    }

    @Test
    void soDoesOneWithoutTraces() {
        var out = relay.write(new WireWriter().u8(6).u8(0).u32(0).u8(1));
        byte[] saved = PassedChecks.NONE.write(out.u8(0).blob(new byte[0])).toBytes();
        assertThat(SavedPeers.read(saved).peers()).containsExactly(relay);
    }

    @Test
    void aPassedCheckCoversOnlyTheVeryBytes() {
        var network = new VirtualNetwork(3, 0);
        Machine floodfill = network.floodfills.getFirst();
        byte[] valid = floodfill.netDb().floodfills().all().getFirst().toBytes();
        PassedChecks passed = SavedPeers.read(floodfill.router().savedPeers()).passedChecks();
        assertThat(passed.has(valid, network.crypto)).isTrue();
        for (int at = 0; at < valid.length; at++) {
            byte[] changed = valid.clone();
            changed[at] ^= 1;
            assertThat(passed.has(changed, network.crypto)).isFalse();
        }
    }

    @Test
    void aFileThatEndsWithTracesStillOpens() {
        var guards = SavedGuards.of(List.of(guard));
        byte[] saved = new SavedPeers(guards, List.of(), Reachability.UNKNOWN, new byte[0]).toBytes();
        byte[] older = new WireWriter().bytes(saved).blob(new byte[40]).toBytes();
        older[0] = 7;

        assertThat(SavedPeers.read(older).guards()).isEqualTo(guards);
    }

    @Test
    void theTimesOfGuardsAreKept() {
        long now = VirtualNetwork.EPOCH;
        var guards = new SavedGuards(List.of(new SavedGuards.Member(guard, now - 5_000, now - 9_000, 3)), now + 7_000);
        byte[] saved = new SavedPeers(guards, List.of(), Reachability.UNKNOWN, new byte[0]).toBytes();
        assertThat(SavedPeers.read(saved).guards()).isEqualTo(guards);
    }
}
