package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.DeskPages;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.journalist.Search;
import org.hollowmere.newsroom.journalist.ThreadSummary;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.ConversationSite;
import org.hollowmere.newsroom.source.RandomDelay;
import org.hollowmere.newsroom.source.SourcePages;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.web.LocalSite;
import org.hollowmere.node.UdpSocket;
import org.hollowmere.node.bridge.BridgeCard;
import org.hollowmere.node.bridge.BridgeLimits;
import org.hollowmere.node.bridge.BridgeServer;
import org.hollowmere.store.Polling;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the pages say, as far as that needs no browser. The daemon's {@code PagesIT} has the rest. */
@Tag("slow")
class PagesTest {
    @Test
    void aSearchFindsWordsAsTheyAreTypedAndPhrasesInQuotes(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            String wanted = "Dès l’été, Łódź–Tromsø: the harbour\n  contracts, Haupt\u00adstraße, Grosse Œuvre";
            newsroom.send(newsroom.newSource(), wanted);
            newsroom.send(newsroom.newSource(), "junk: contracts at the harbour");
            newsroom.sync(ada);
            for (String query : List.of(
                    "l'été",
                    "L’ETE",
                    "lodz-tromso",
                    "hauptstrasse",
                    "große oeuvre",
                    "'lodz'",
                    "\"lodz",
                    "\"harbour contracts\"",
                    "« harbour contracts » lodz",
                    "„Harbour  Contracts“")) {
                assertThat(Search.run(ada.inbox(), query))
                        .as(query)
                        .map(ThreadSummary::preview)
                        .singleElement()
                        .asString()
                        .startsWith("Dès");
            }
            assertThat(Search.run(ada.inbox(), "harbour contracts")).hasSize(2);
            assertThat(Search.run(ada.inbox(), "\"contracts harbour\"")).isEmpty();
        }
    }

    @Test
    void aDeletionThatWasRefusedIsNotShownAsASuccess(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            String id = Encoding.hex(source.thread().id());
            try (var site = new LocalSite(0, new DeskPages(_ -> ada, Duration.ofHours(1)))) {
                ask(site, "POST", "unlock");
                String tick = id + ":" + ada.inbox().threads().getFirst().lastArrival();
                newsroom.send(source, "more");
                newsroom.sync(ada);
                assertThat(ask(site, "POST", "ask-delete?from-thread=yes&thread=" + tick))
                        .containsPattern("href=\"./thread\\?id(=|&#x3D;)" + id);
                ask(site, "POST", "delete?thread=" + tick);
                assertThat(ask(site, "GET", ""))
                        .contains(Text.of("desk_not_deleted", 1))
                        .doesNotContain("box success");
                assertThat(ask(site, "GET", "thread?id=nobody"))
                        .contains(Text.of("page_problem_no_thread_hint"))
                        .doesNotContain("desk list");
            }
        }
    }

    @Test
    void aFileThatDoesNotComeIsShownAsAwaitedAndThenAsFailed(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            var file = FakeNewsroom.InMemory.random("questions", 1000);
            newsroom.connect(ada).reply(source.thread().id(), "reply", List.of(file), Upload.ProgressListener.NONE);
            SourceSession visit = newsroom.visit(source);
            String letter = Encoding.hex(visit.read().replies().getFirst().id());
            try (var site = new LocalSite(0, new ConversationSite(visit))) {
                var stopped = new CompletableFuture<Void>();
                newsroom.network.tap = (_, _, _) -> stopped.join();
                Thread.startVirtualThread(() -> fetchInVain(site, "file?number=0&letter=" + letter));
                Polling.await(
                        "a sign of waiting", () -> ask(site, "GET", "state").contains("0 bytes of 1.0 kB"));

                newsroom.tamper(1, (_, _) -> Response.Declined.as(Refusal.Reason.NOT_ALLOWED));
                newsroom.tamper(2, (_, _) -> Response.Declined.as(Refusal.Reason.NOT_ALLOWED));
                stopped.complete(null);
                Polling.await(
                        "the failure", () -> ask(site, "GET", "state").contains(Text.of("problem_file_not_fetched")));
            }
        }
    }

    /** No host exists, so a call shows as its failure. */
    @Test
    void aSourcesPageDoesNotCallTheNewsroomUntilItsWaitIsOver() throws Exception {
        var invitation =
                new Invitation(new NewsroomId(new byte[Id.SIZE]), List.of(new Address(new byte[Id.SIZE])), List.of());
        var anHour = new RandomDelay(Duration.ofHours(1), Duration.ofHours(1));
        try (var relays = new LoopbackRelays(8);
                var site = new LocalSite(0, new SourcePages(relays.cards(0, 1, 2), "", anHour))) {
            assertThat(ask(site, "POST", "invitation?invitation=" + invitation.link()))
                    .isEmpty();
            assertThat(ask(site, "POST", "call")).isEmpty();
            assertThat(ask(site, "GET", "")).contains("Time left: 59:", Text.of("small_network_warning"));
            assertThat(ask(site, "POST", "call?now=yes")).contains(Text.of("problem_no_hosts"));
        }
    }

    /** With UDP these relays would answer too, so a bridge that has stopped shows which way was taken. */
    @Test
    void aSourcesPageTakesABridgesCardAndThenUsesNothingElse() throws Exception {
        var invitation =
                new Invitation(new NewsroomId(new byte[Id.SIZE]), List.of(new Address(new byte[Id.SIZE])), List.of());
        var anHour = new RandomDelay(Duration.ofHours(1), Duration.ofHours(1));
        var crypto = new SodiumCrypto();
        byte[] secret = new byte[Crypto.KEY];
        var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (var relays = new LoopbackRelays(8);
                var site = new LocalSite(0, new SourcePages(relays.cards(0, 1, 2), "", anHour))) {
            String connect = "invitation?invitation=" + invitation.link() + "&bridges=";
            try (var bridge = new BridgeServer(loopback, null, secret, Internet.TESTNET, BridgeLimits.of(100_000))) {
                String at = "http://127.0.0.1:" + bridge.address().getPort();
                String card = BridgeCard.of(
                                crypto.agreementPublic(secret), at, List.of(UdpSocket.endpointOf(loopback)), "")
                        .revealText(crypto);
                assertThat(ask(site, "POST", connect + card.substring(0, 60)))
                        .contains("cut short", card.substring(0, 60));
                connect += card;
                assertThat(ask(site, "POST", connect)).isEmpty();
                assertThat(ask(site, "GET", "")).contains("Time left");
            }
            assertThat(ask(site, "POST", connect))
                    .contains("connect to a bridge failed", Text.of("source_bridges_warning"));
        }
    }

    @Test
    void aBridgesCardOutlastsEveryMistakeAndEveryOlderTab() throws Exception {
        var invitation =
                new Invitation(new NewsroomId(new byte[Id.SIZE]), List.of(new Address(new byte[Id.SIZE])), List.of());
        var anHour = new RandomDelay(Duration.ofHours(1), Duration.ofHours(1));
        String card = BridgeCard.PREFIX + "cutshort";
        try (var relays = new LoopbackRelays(8);
                var site = new LocalSite(0, new SourcePages(relays.cards(0, 1, 2), "", anHour))) {
            String connect = "invitation?invitation=" + invitation.link();
            assertThat(ask(site, "POST", connect)).isEmpty();

            assertThat(ask(site, "POST", connect.replaceFirst("aaaa", "aaba") + "&bridges=" + card))
                    .contains("missing or mistyped", card + "</textarea>", "id=\"blocked\" open");
            assertThat(ask(site, "POST", "call?now=yes"))
                    .as("the direct visit has ended")
                    .isEmpty();
            for (String olderPage : List.of("&bridges=&bridges-shown=", "", "&use-its-routers=yes"))
                assertThat(ask(site, "POST", connect + olderPage)).contains("Line 1 of", card + "</textarea>");

            assertThat(ask(site, "POST", connect + "&bridges=&bridges-shown=" + card))
                    .as("a page that has shown it takes it away")
                    .isEmpty();
            assertThat(ask(site, "GET", "")).contains("Time left");
        }
    }

    @Test
    void aReplyThatTwoHostsHaveDeletedLeavesThePage(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            newsroom.connect(ada).reply(source.thread().id(), "reply", List.of(), Upload.ProgressListener.NONE);
            SourceSession visit = newsroom.visit(source);
            String letter = Encoding.hex(visit.read().replies().getFirst().id());
            try (var site = new LocalSite(0, new ConversationSite(visit))) {
                newsroom.stop(3);
                assertThat(ask(site, "GET", "replies")).contains(letter);

                assertThat(ask(site, "POST", "check?delete=" + letter)).contains(Text.of("problem_not_deleted"));

                assertThat(ask(site, "GET", "replies")).doesNotContain(letter);
                assertThat(ask(site, "GET", "state")).as("for other tabs").contains(letter);
            }
        }
    }

    private static void fetchInVain(LocalSite site, String path) {
        try {
            ask(site, "GET", path);
        } catch (IOException | InterruptedException _) {
            // It breaks off.
        }
    }

    /** A redirection is empty. */
    private static String ask(LocalSite site, String method, String path) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(URI.create(site.revealUrl() + path))
                .method(method, HttpRequest.BodyPublishers.noBody());
        try (var client = HttpClient.newHttpClient()) {
            return client.send(request.build(), HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }
}
