package org.hollowmere.core.netdb.membership.relays;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.link.ZeroRttKey;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.path.RelayList.Entry;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Test;

class CorroboratedRelaysTest {
    private final VirtualNetwork network = new VirtualNetwork(0, 0);
    private final FloodfillTable table = new FloodfillTable(Internet.PUBLIC);
    private final CorroboratedRelays relays = new CorroboratedRelays(table);
    private final Crypto.Signer signer = network.crypto.signer(randomKey());
    private final Contact relay =
            new Contact(new RouterId(signer.publicKey()), network.newSubnet(), new ZeroRttKey(randomKey()));

    @Test
    void aMarkNeitherCountsNorHidesWhatTwoOthersSay() {
        Endpoint at = relay.endpoint();
        list(network.newSubnet(), new Contact(relay.id(), new Endpoint(at.high(), at.low(), 1), null), 1_000);
        list(network.newSubnet(), relay, 1_000);
        assertThat(drawn()).isEmpty();
        list(network.newSubnet(), relay, 1_000);
        assertThat(drawn()).containsExactly(new Entry(relay, 1_000));
    }

    @Test
    void aZeroRttKeyOrACapacityThatOneListGivesIsNotUsed() {
        list(network.newSubnet(), new Contact(relay.id(), relay.endpoint(), new ZeroRttKey(randomKey())), 100_000);
        list(network.newSubnet(), relay, 1);
        assertThat(drawn()).containsExactly(new Entry(relay.withoutZeroRttKey(), 1));
    }

    @Test
    void aFloodfillHasNoVoteOnItsOwnSubnet() {
        list(Endpoint.ipv4((int) relay.endpoint().low() + 256, 7117), relay, 1_000);
        list(network.newSubnet(), relay, 1_000);
        assertThat(drawn()).isEmpty();
    }

    private void list(Endpoint floodfill, Contact named, int upKbit) {
        relays.add(
                new Contact(new RouterId(randomKey()), floodfill, null),
                List.of(RouterInfo.issue(signer, named, FloodfillPolicy.NEVER, upKbit, 0, network.crypto)));
    }

    private Collection<Entry> drawn() {
        return relays.membersOf(table.subnet(relay.endpoint())).values();
    }

    private byte[] randomKey() {
        byte[] key = new byte[32];
        network.random.nextBytes(key);
        return key;
    }
}
