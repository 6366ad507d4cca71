package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Test;

class VerifiedRouterInfosTest {
    private final Crypto crypto = new SodiumCrypto();
    private final RouterInfo card = RouterInfo.introduction(new Seed(new byte[32]), Endpoint.ipv4(1, 1), crypto);
    private int checks;
    private final VerifiedRouterInfos reader = new VerifiedRouterInfos(new Timers(0), bytes -> {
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
            reader.read(RouterInfo.introduction(new Seed(new byte[32]), at, crypto).toBytes());
        }

        assertThat(checks).isEqualTo(relays);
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
}
