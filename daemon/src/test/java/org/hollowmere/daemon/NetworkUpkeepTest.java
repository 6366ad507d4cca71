package org.hollowmere.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.daemon.config.Settings;
import org.hollowmere.daemon.testnet.Testnet;
import org.hollowmere.node.network.NetworkFiles;
import org.hollowmere.node.store.DataDirectory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Which cards a router dials, if its package has a network file. */
@Isolated("It moves the program's home.")
class NetworkUpkeepTest {
    private final Properties properties = (Properties) System.getProperties().clone();
    private final NetworkFile packaged;
    private final Path home;

    NetworkUpkeepTest(@TempDir Path home) throws Exception {
        this.home = home;
        Testnet.plan(home, Testnet.MIN_ROUTERS);
        packaged = NetworkFiles.read(home.resolve("network"));
        System.setProperty("hollowmere.home", home.toString());
    }

    @AfterEach
    void restoreHome() {
        System.setProperties(properties);
    }

    @Test
    void withAnEmptyListTheyAreThoseOfTheFile() throws Exception {
        Path list = Files.writeString(home.resolve("bootstrap"), "# Contact cards, one to a line.\n");

        assertThat(cardsWith(list)).isEqualTo(packaged.listing().cards());
        assertThat(cardsWith(null)).isEqualTo(packaged.listing().cards());
    }

    @Test
    void cardsThatItsOperatorPutInThePackagesListAreTheOnlyOnes() throws Exception {
        RouterInfo trusted = packaged.listing().cards().getFirst();
        Path list = Files.writeString(home.resolve("bootstrap"), trusted.revealText());

        assertThat(cardsWith(list)).containsExactly(trusted);
        assertThat(cardsWith(null)).containsExactly(trusted);
    }

    private List<RouterInfo> cardsWith(@Nullable Path list) throws Exception {
        Path data = home.resolve("data");
        Settings usual = Settings.testnet(data, new InetSocketAddress(0), data, false, 1_000);
        var settings = new Settings(
                data,
                usual.listen(),
                list,
                false,
                false,
                false,
                false,
                usual.floodfill(),
                usual.upKbit(),
                usual.maxTunnels(),
                usual.maxGuards(),
                usual.maxAddresses(),
                usual.mailQuotaMib(),
                usual.apps());
        try (var network = new NetworkUpkeep(settings, new DataDirectory(data))) {
            return network.cards(new SodiumCrypto());
        }
    }
}
