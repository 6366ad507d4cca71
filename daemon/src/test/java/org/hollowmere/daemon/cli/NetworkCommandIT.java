package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.networkfile.Draft;
import org.hollowmere.core.networkfile.Listing;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.daemon.testnet.Testnet;
import org.hollowmere.node.network.NetworkFiles;
import org.hollowmere.node.store.DataDirectory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The keepers' commands, and what other commands make of a bad network file. The testnet is planned, and never started. */
class NetworkCommandIT {
    @TempDir
    Path work;

    @BeforeEach
    void plan() throws Exception {
        Testnet.plan(work, Testnet.MIN_ROUTERS);
    }

    @Test
    void nothingIsOverwrittenAndOnlyKeepersSign() throws Exception {
        assertThat(shell("""
                hollowmere network init a --plain; hollowmere network init b --plain; cp a a.copy
                fails hollowmere network init a --plain; cmp a a.copy
                fails hollowmere network draft network --after network
                fails hollowmere network draft next --keeper a.pub --cards bootstrap
                fails hollowmere network draft next --keeper a.pub --keeper b --cards bootstrap
                fails hollowmere network draft next --keeper a.pub --keeper b.pub --cards <(head -2 bootstrap)
                hollowmere network draft next --keeper a.pub --keeper "$(cat b.pub)" --cards bootstrap
                fails hollowmere network sign next --key keeper.key
                hollowmere network sign next --key a
                fails hollowmere tip open --testnet --network next"""))
                .containsSubsequence(
                        "a exists already",
                        "another file is in the way",
                        "needs several keepers",
                        "b is not a keeper's public key",
                        "three different subnets",
                        "not one of its keepers",
                        "Signed. 1 more of its keepers must sign it.",
                        "refused: 1 more of its keepers");
    }

    @Test
    void newKeepersNeverLowerTheThresholdUnasked() throws Exception {
        assertThat(shell("""
                for key in a b c d; do hollowmere network init $key --plain; done
                hollowmere network draft first --cards bootstrap --keeper a.pub --keeper b.pub --keeper c.pub --threshold 3
                for key in a b c; do hollowmere network sign first --key $key >/dev/null 2>&1; done
                hollowmere network draft second --after first --keeper a.pub --keeper b.pub --keeper d.pub
                fails hollowmere network draft third --after first --keeper a.pub --keeper b.pub
                hollowmere network draft third --after first --keeper a.pub --keeper b.pub --threshold 2"""))
                .containsSubsequence(
                        "3 of these keepers. THIS CHANGES THE KEEPERS, from 3 of 3",
                        "3 keepers had to sign until now",
                        "2 of these keepers. THIS CHANGES THE KEEPERS, from 3 of 3");
    }

    @Test
    void onlyAListedDownloadPassesAndAProxyIsNeverPublished() throws Exception {
        assertThat(shell("""
                echo genuine > a.deb; echo forged > b.deb
                hollowmere bridge card https://127.0.0.1:8443 --data bridge > bridges
                echo 'proxy socks5://user:secret@127.0.0.1:1080' >> bridges
                hollowmere network draft second --after network --download a.deb --bridges bridges
                hollowmere network sign second --key keeper.key
                hollowmere network draft third --after second --without bridges
                hollowmere network sign third --key keeper.key
                cp a.deb renamed; hollowmere network check renamed --network third --fingerprint "$ours"
                fails hollowmere network check renamed --network third
                fails hollowmere network check renamed --network third --fingerprint "${ours%?}"
                fails hollowmere network check b.deb --network third --fingerprint "$ours"
                fails hollowmere tip open --network second --bridge second --use-mirror"""))
                .containsSubsequence(
                        "hollowmere-bridge:",
                        "renamed is a.deb",
                        "not a forger's",
                        "another fingerprint",
                        "does not list b.deb",
                        "never asked while a bridge")
                .doesNotContain("secret");
        assertThat(NetworkFiles.read(work.resolve("third")).listing().bridges()).isEmpty();
    }

    @Test
    void anExpiredFileStopsAPersonButNotAService() throws Exception {
        Crypto crypto = new SodiumCrypto();
        NetworkFile first = NetworkFiles.read(work.resolve("network"));
        var listing = new Listing(2, 0, "", first.listing().cards(), List.of(), List.of(), List.of());
        Draft expired = Draft.after(first, first.signed().keepers(), listing, crypto)
                .signedBy(crypto.signer(new DataDirectory(work).keeperKey().reveal()));
        Path file = Files.writeString(work.resolve("expired"), expired.toText());

        assertThat(
                        shell(
                                "fails hollowmere tip open --testnet --network expired; fails hollowmere network check expired --network expired --fingerprint $ours"))
                .containsSubsequence("refused: it expired on 1970-01-01", "--bootstrap", "vouches for nothing");
        try (Run router = Run.start(
                "router",
                "--testnet",
                "--network",
                file,
                "--data",
                work.resolve("router"),
                "--listen",
                "127.0.0.1:" + FreePorts.next())) {
            router.awaitLine("Started on UDP port");
        }
    }

    /** All that it prints. */
    private String shell(String script) throws Exception {
        String start = """
                set -e; cd "$0"; exec 2>&1; launcher=$1
                hollowmere() { "$launcher" "$@"; }
                ours=$(hollowmere network show network | sed -n 's/^Network *//p')
                fails() { if "$@"; then exit 1; fi; }
                """;
        try (Run bash = Run.program(
                "bash", "-c", start + script, work, LocalRouter.launcher().toAbsolutePath())) {
            return bash.finish().succeeded();
        }
    }
}
