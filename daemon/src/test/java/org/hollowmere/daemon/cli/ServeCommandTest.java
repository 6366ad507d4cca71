package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.daemon.serve.Service;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command that {@code serve} suggests must be one that can reach the site. */
class ServeCommandTest {
    private final DataDirectory directory;

    ServeCommandTest(@TempDir Path root) {
        directory = new DataDirectory(root);
    }

    @Test
    void aVisitorIsToldThePort() throws Exception {
        assertThat(howToVisit("wiki")).startsWith("curl").endsWith(" http://a.hollow/");
        assertThat(howToVisit("wiki:8443")).endsWith(" http://a.hollow:8443/");
    }

    @Test
    void andThatAPrivateSiteNeedsAnInvitation() throws Exception {
        directory.readers("wiki").invite("ada", false, new SodiumCrypto());

        assertThat(howToVisit("wiki:8443")).isEqualTo("hollowmere browse --invitation FILE http://a.hollow:8443/");
    }

    private String howToVisit(String name) throws Problem {
        return ServeCommand.howToVisit("a.hollow", Service.parse(name, "127.0.0.1:8080"), directory);
    }
}
