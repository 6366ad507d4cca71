package org.hollowmere.newsroom;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.type;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.WitnessStore;
import org.hollowmere.newsroom.source.SourcePages;
import org.hollowmere.newsroom.web.LocalSite;
import org.hollowmere.node.KernelKey;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What one router of a source or a desk leaves for the next. */
@Tag("slow")
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class ClientRouterTest {
    private static final byte[] NO_PEERS = new byte[0];
    private static final String NO_SAFE_WAY = "no safe way";

    private final Path root;
    private final Invitation invitation;

    ClientRouterTest(@TempDir Path root) throws Exception {
        this.root = root;
        try (var newsroom = new FakeNewsroom(root, 2)) {
            invitation = newsroom.invitation;
        }
    }

    /** A desk saves its guards after a refusal only if its router has joined. */
    @Test
    void aRouterThatHasBuiltTunnelsHasJoinedThoughRelaysAreTooFewToBeReady() throws Exception {
        try (var relays = new LoopbackRelays(5);
                var router = ClientRouter.start(relays.cards(0, 3, 4), NO_PEERS, seenBy(relays.endpoint(3)))) {
            assertThat(router.hasJoined()).isFalse();
            assertThatThrownBy(() -> router.reach(invitation)).hasMessageContaining(NO_SAFE_WAY);

            RouterLoop loop = assertThat(router)
                    .extracting("loop", type(RouterLoop.class))
                    .actual();
            assertThat(loop.submit(() -> loop.router().status().ready()).get()).isFalse();
            assertThat(router.hasJoined()).isTrue();
        }
    }

    @Test
    void aRouterThatHasFailedIsNotTakenForALostConnection() throws Exception {
        try (var relays = new LoopbackRelays(5);
                var router = ClientRouter.start(relays.cards(0, 3, 4), NO_PEERS)) {
            var hosts = new HostGroup(router.openPatientTransport(), invitation);
            RouterLoop loop = assertThat(router)
                    .extracting("loop", type(RouterLoop.class))
                    .actual();
            loop.execute(() -> {
                throw new IllegalStateException("a bug");
            });
            assertThat(Futures.completesWithin(loop.stopped(), Duration.ofMinutes(1)))
                    .isTrue();

            assertThatThrownBy(() -> hosts.viewDirectory(1))
                    .hasMessage(Text.problem("router_stopped").getMessage());
        }
    }

    @Test
    void deadCardsAreNotBlamedOnAFirewallAlone() throws Exception {
        BootstrapOptions dead;
        try (var relays = new LoopbackRelays(5)) {
            dead = relays.cards(0, 1, 2);
        }
        try (var router = ClientRouter.start(dead, NO_PEERS)) {
            assertThatThrownBy(() -> router.reach(invitation)).isInstanceOfSatisfying(Problem.class, problem -> {
                assertThat(problem.what()).containsSubsequence("list of routers is out of date", "UDP");
                assertThat(Text.hintForPage(problem)).containsSubsequence("a newer one", "bridge");
            });
        }
    }

    @Test
    void aFarEndThatSawOneRouterStartDoesNotSeeTheNextCall() throws Exception {
        WitnessStore witnesses = WitnessStore.inMemory();
        try (var relays = new LoopbackRelays(8)) {
            try (var first = ClientRouter.start(relays.cards(5, 6, 7), NO_PEERS, witnesses)) {
                while (!first.hasJoined()) Futures.sleep(Duration.ofMillis(100));
            }
            try (var next = ClientRouter.start(relays.cards(0, 1, 2), NO_PEERS, witnesses);
                    var elsewhere = ClientRouter.start(relays.cards(0, 1, 2), NO_PEERS)) {
                assertThatThrownBy(() -> next.reach(invitation)).hasMessageContaining(NO_SAFE_WAY);
                assertThatCode(() -> elsewhere.reach(invitation)).doesNotThrowAnyException();
            }
        }
    }

    /** Two runs of a program share nothing but the name of the kernel's key. */
    @Test
    void norThatOfTheProgramsNextRun() throws Exception {
        String name = UUID.randomUUID().toString();
        assumeTrue(
                KernelKey.named("probe-" + name)
                        .filter(key -> key.write(new byte[1], Duration.ofSeconds(1)))
                        .isPresent(),
                "no keyring");
        try (var relays = new LoopbackRelays(8)) {
            try (var first = ClientRouter.start(relays.cards(5, 6, 7), NO_PEERS, WitnessStore.inKernel(name))) {
                assertThatThrownBy(() -> first.reach(invitation)).hasMessageContaining(NO_SAFE_WAY);
            }
            try (var next = ClientRouter.start(relays.cards(0, 1, 2), NO_PEERS, WitnessStore.inKernel(name))) {
                assertThatThrownBy(() -> next.reach(invitation)).hasMessageContaining(NO_SAFE_WAY);
            }
        }
    }

    /** Here an invitation's routers are the only list, so that each try can have another. */
    @Test
    void norThatOfTheNextTryOnASourcesPages() throws Exception {
        var noList = new BootstrapOptions(List.of(), true, 10_000);
        try (var relays = new LoopbackRelays(8);
                var site = new LocalSite(0, new SourcePages(noList, ""))) {
            assertThat(tryBy(relays.cards(5, 6, 7), site)).contains(NO_SAFE_WAY);
            assertThat(tryBy(relays.cards(0, 1, 2), site)).contains(NO_SAFE_WAY);
        }
    }

    /** Its second start has guards, and dials no card. */
    @Test
    void norThatOfADeskThatIsOpenedAgain() throws Exception {
        Path folder = root.resolve("desk");
        try (var relays = new LoopbackRelays(8)) {
            JournalistStore.create(folder, FakeNewsroom.PASSPHRASE, "Ada", invitation, relays.cards(5, 6, 7));
            for (int start = 0; start < 2; start++) {
                try (var desk = JournalistStore.unlock(folder, FakeNewsroom.PASSPHRASE, new NewFormatsOnly());
                        var router = desk.startRouter()) {
                    assertThatThrownBy(() -> desk.connect(router)).hasMessageContaining(NO_SAFE_WAY);
                }
            }
        }
    }

    @Test
    void aRouterThatHasHeardNobodyLeavesNoWitnesses() throws Exception {
        WitnessStore witnesses = WitnessStore.inMemory();
        var relays = new LoopbackRelays(5);
        relays.close();
        try (var _ = ClientRouter.start(relays.cards(0, 3, 4), NO_PEERS, witnesses)) {
            Futures.sleep(Duration.ofSeconds(1));
        }

        assertThat(witnesses.load()).isEmpty();
    }

    /** Or it would hear somebody once the line came up, and leave all whom it had tried. */
    @Test
    void andStopsWhenItGivesUp() throws Exception {
        var relays = new LoopbackRelays(5);
        relays.close();
        try (var router = ClientRouter.start(relays.cards(0, 3, 4), NO_PEERS)) {
            assertThatThrownBy(() -> router.reach(invitation)).hasMessageContaining("network cannot be reached");

            assertThat(router.isRunning()).isFalse();
        }
    }

    private static WitnessStore seenBy(Endpoint relay) {
        WitnessStore witnesses = WitnessStore.inMemory();
        witnesses.save(
                relay.write(new WireWriter()).i64(System.currentTimeMillis()).toBytes());
        return witnesses;
    }

    private String tryBy(BootstrapOptions routers, LocalSite site) throws Exception {
        String link = new Invitation(invitation.newsroom(), invitation.hosts(), routers.cards()).link();
        Process curl = new ProcessBuilder(
                        "curl",
                        "-s",
                        "--noproxy",
                        "*",
                        site.revealUrl() + "invitation",
                        "-d",
                        "use-its-routers=yes&invitation=" + link)
                .start();
        return new String(curl.getInputStream().readAllBytes(), UTF_8);
    }
}
