package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Test;

class VerifiedRouterInfosTest {
    private final Crypto crypto = new SodiumCrypto();
    private final RouterInfo card = RouterInfo.introduction(new Seed(new byte[32]), Endpoint.ipv4(1, 1), crypto);
    private final FloodfillTable table = new FloodfillTable(Internet.TESTNET);
    private final Timers timers = new Timers(0);
    private int checks;
    private final VerifiedRouterInfos reader = new VerifiedRouterInfos(timers, table, bytes -> {
        checks++;
        return RouterInfo.read(bytes, crypto);
    });

    @Test
    void theSameBytesAreCheckedOnce() throws Malformed {
        for (int i = 0; i < 3; i++)
            assertThat(reader.read(card.toBytes().clone())).isEqualTo(card);

        assertThat(checks).isOne();
    }

    @Test
    void soAreThoseOfSeveralFullLists() throws Malformed {
        int relays = 4 * MembershipSync.MAX_RELAYS;
        for (int i = 0; i < 2 * relays; i++) {
            Endpoint at = Endpoint.ipv4(1 + i % relays, 1);
            reader.read(
                    RouterInfo.introduction(new Seed(new byte[32]), at, crypto).toBytes());
        }

        assertThat(checks).isEqualTo(relays);
    }

    @Test
    void soAreThoseOfAFullTableHoweverSlowTheVote() throws Malformed {
        List<RouterInfo> floodfills =
                IntStream.range(1, 2_401).mapToObj(this::floodfill).toList();
        for (int voter = 0; voter < 3; voter++) {
            for (RouterInfo floodfill : floodfills)
                reader.read(floodfill.toBytes().clone());
            timers.advance(timers.now() + 60_000);
        }

        assertThat(checks).isEqualTo(floodfills.size());
    }

    @Test
    void oneThatIsInTheTableIsNotCheckedUnlessItDiffers() throws Malformed {
        RouterInfo held = floodfill(1);
        table.put(held);
        byte[] bytes = held.toBytes().clone();

        assertThat(reader.read(bytes)).isSameAs(held);
        assertThat(checks).isZero();
        bytes[bytes.length - 1] ^= 1;
        assertThatThrownBy(() -> reader.read(bytes)).isInstanceOf(Malformed.class);
    }

    @Test
    void norIsOneThatHasLatelyLeftIt() throws Malformed {
        RouterInfo held = floodfill(1);
        table.put(held);
        table.remove(held);
        timers.advance(60_000);
        assertThat(reader.read(held.toBytes().clone())).isSameAs(held);
        assertThat(checks).isZero();
    }

    @Test
    void aChangeToAnyByteOfAKnownOneIsRefused() throws Malformed {
        reader.read(card.toBytes().clone());

        for (int at = 0; at < card.toBytes().length; at++) {
            byte[] changed = card.toBytes().clone();
            changed[at] ^= 1;
            assertThatThrownBy(() -> reader.read(changed)).isInstanceOf(Malformed.class);
        }
    }

    private RouterInfo floodfill(int port) {
        Crypto.Signer signer = crypto.signer(new byte[32]);
        var contact = new Contact(new RouterId(signer.publicKey()), Endpoint.ipv4(1, port), null);
        return RouterInfo.issue(signer, contact, FloodfillPolicy.of(true), 8_000, 0, crypto);
    }
}
