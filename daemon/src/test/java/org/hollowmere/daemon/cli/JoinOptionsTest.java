package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.node.UdpSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junitpioneer.jupiter.RestoreSystemProperties;

@Isolated
class JoinOptionsTest {
    private static final String OLD = card(1);
    private static final String NEW = card(2);

    @Test
    @RestoreSystemProperties
    void aDeskUsesTheListOfTheProgramThatIsInstalledNow(@TempDir Path home) throws Exception {
        System.setProperty("hollowmere.home", home.toString());
        Files.writeString(home.resolve("bootstrap"), OLD);
        var options = new JoinOptions();
        BootstrapOptions kept = options.over(options.toKeep(), Optional.empty());
        assertThat(kept.orPackaged().cards()).contains(OLD);

        Files.writeString(home.resolve("bootstrap"), NEW);
        assertThat(options.over(kept, Optional.empty()).orPackaged().cards())
                .contains(NEW)
                .doesNotContain(OLD);
    }

    private static String card(int host) {
        var endpoint = UdpSocket.endpointOf(new InetSocketAddress("192.0.2." + host, 7470));
        return RouterInfo.introduction(Seed.generate(new SecureRandom()), endpoint, new SodiumCrypto())
                .revealText();
    }
}
