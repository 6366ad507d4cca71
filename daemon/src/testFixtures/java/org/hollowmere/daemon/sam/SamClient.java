package org.hollowmere.daemon.sam;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Objects;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.bytes.Bench;
import org.hollowmere.daemon.bytes.I2pKeys;
import org.hollowmere.daemon.bytes.TcpApp;
import org.hollowmere.daemon.fixture.FreePorts;

/** A bridge on the fake network, and the steps that every client takes. */
final class SamClient {
    final int port = FreePorts.next();
    private final Bench bench;

    SamClient(Bench bench) throws IOException {
        this.bench = bench;
        SamBridge.start(port, bench.ports, bench.byteDestinations, bench.network.crypto);
    }

    record Created(TcpApp control, String privateKey, String destination) {
        String name() throws Malformed {
            return Base32.encode(I2pKeys.aliasOf(I2pKeys.parseDestination(destination))
                            .reveal()) + ".b32.i2p";
        }
    }

    static String field(String reply, String key) {
        return Objects.requireNonNull(new Command(reply).option(key), reply);
    }

    TcpApp hello(String version) throws IOException {
        TcpApp app = bench.connect(port);
        assertThat(app.ask("HELLO VERSION MIN=" + version + " MAX=" + version))
                .isEqualTo("HELLO REPLY RESULT=OK VERSION=" + version);
        return app;
    }

    TcpApp hello() throws IOException {
        return hello("3.3");
    }

    Created create(String options) throws IOException {
        TcpApp control = hello();
        String key = field(control.ask("SESSION CREATE DESTINATION=TRANSIENT " + options), "DESTINATION");
        return new Created(control, key, field(control.ask("NAMING LOOKUP NAME=ME"), "VALUE"));
    }
}
