package org.hollowmere.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.core.wire.Internet.PUBLIC;
import static org.hollowmere.core.wire.Internet.TESTNET;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InternetTest {
    @ParameterizedTest
    @ValueSource(strings = {"1.1.1.1", "172.32.0.1", "100.128.0.1", "223.255.255.1", "2a00:1450::1"})
    void globalAddressesMayBeDialledAndSurviveTheWire(String address) throws Malformed {
        Endpoint endpoint = endpoint(address, 65_000);
        assertThat(PUBLIC.mayDial(endpoint)).isTrue();
        assertThat(PUBLIC.mayDial(endpoint(address, 0))).isFalse();
        assertThat(Endpoint.read(new WireReader(endpoint.write(new WireWriter()).toBytes())))
                .isEqualTo(endpoint);
        assertThat(endpoint.revealAddress())
                .isEqualTo(InetAddress.ofLiteral(address).getAddress());
        assertThat(endpoint).hasToString("Endpoint[hidden]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "127.0.0.1",
                "10.9.8.7",
                "172.31.0.1",
                "192.168.1.1",
                "169.254.169.254",
                "100.64.0.1",
                "224.0.0.1",
                "255.255.255.255",
                "::1",
                "fe80::1",
                "fd00::1",
                "2002:7f00:1::",
                "2001:db8::1"
            })
    void otherAddressesAreOnlyForTestnets(String address) {
        assertThat(PUBLIC.mayDial(endpoint(address, 1))).isFalse();
        assertThat(TESTNET.mayDial(endpoint(address, 1))).isTrue();
    }

    @Test
    void aSubnetIsASlash16OrASlash32ButOnATestnetOneSocket() {
        assertThat(PUBLIC.subnet(endpoint("8.8.1.1", 1)))
                .isEqualTo(PUBLIC.subnet(endpoint("8.8.200.2", 2)))
                .isNotEqualTo(PUBLIC.subnet(endpoint("8.9.1.1", 1)));
        assertThat(PUBLIC.subnet(endpoint("2a00:1:1::1", 1)))
                .isEqualTo(PUBLIC.subnet(endpoint("2a00:1:2::2", 2)))
                .isNotEqualTo(PUBLIC.subnet(endpoint("2a00:2:1::1", 1)));
        assertThat(TESTNET.subnet(endpoint("127.0.0.1", 1))).isNotEqualTo(TESTNET.subnet(endpoint("127.0.0.1", 2)));
    }

    private static Endpoint endpoint(String address, int port) {
        return Endpoint.of(InetAddress.ofLiteral(address).getAddress(), port);
    }
}
