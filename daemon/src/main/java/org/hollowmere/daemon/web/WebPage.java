package org.hollowmere.daemon.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.hollowmere.client.Json;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.daemon.config.Version;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.node.bridge.BridgeCard;
import org.hollowmere.node.bridge.Bridges;
import org.hollowmere.node.network.KnownNetwork;
import org.hollowmere.text.Problem;

/** The source's page as one HTML file. The same sources, network file, routers and bridges always give the same bytes. */
public record WebPage(byte[] html) {
    private static final Path HOME = Path.of(System.getProperty("hollowmere.home", "."));
    private static final Path TEMPLATE = HOME.resolve("web/target/page.html");

    /** With no routers or no bridges, it asks its user for them as the program does. */
    public static WebPage of(List<String> cards, Optional<NetworkFile> pinned, Bridges bridges, boolean testnet)
            throws Problem {
        var known = new KnownNetwork(pinned, List.of(), Version.RELEASE, KnownNetwork.User.ABSENT);
        BootstrapOptions joining =
                new BootstrapOptions(cards, testnet, RouterConfig.NO_LIMIT, bridges, known).orPackaged();
        if (!joining.allCards().isEmpty()) ClientRouter.checkCards(joining);
        checkBridges(joining);
        String network = new String(
                Json.line(Json.object(
                        "cards", String.join("\n", joining.cards()),
                        "bridges", String.join("\n", joining.bridges().revealLines()),
                        "network", pinned.map(NetworkFile::toText).orElse(""),
                        "version", Version.RELEASE,
                        "testnet", joining.testnet())),
                UTF_8);
        try {
            return new WebPage(Files.readString(TEMPLATE)
                    .replace("@SCHEMES@", joining.testnet() ? "wss: ws:" : "wss:")
                    .replace("@NETWORK@", network.replace("<", "\\u003c"))
                    .getBytes(UTF_8));
        } catch (IOException e) {
            throw Problem.cannot(
                    "read the built page " + TEMPLATE,
                    e,
                    "Use the package hollowmere, or a source checkout with npm installed, where `web/build` builds it.");
        }
    }

    /** In a checkout it first builds the page, as the launcher would. That may take minutes, and says why it fails. */
    public static boolean isAvailable() throws IOException, InterruptedException {
        Path build = HOME.resolve("web/build");
        if (!Files.isExecutable(build) || "1".equals(System.getenv("HOLLOWMERE_NO_BUILD")))
            return Files.exists(TEMPLATE);
        return new ProcessBuilder(build.toString()).inheritIO().start().waitFor() == 0;
    }

    public void writeTo(Path file) throws Problem {
        try {
            Files.write(file, html);
        } catch (IOException e) {
            throw Problem.cannot("write " + file, e, "Choose a file in a folder that you may write to.");
        }
    }

    /** As {@code sha256sum} prints it. */
    public String sha256() {
        return HexFormat.of().formatHex(new SodiumCrypto().hash(html));
    }

    private static void checkBridges(BootstrapOptions joining) throws Problem {
        List<BridgeCard> cards = joining.bridges().cards();
        if (joining.bridges().revealLines().size() > cards.size()) {
            throw new Problem(
                    "A web page cannot use a proxy or a pluggable transport.",
                    "Take those lines out of the bridge file.");
        }
        if (joining.testnet() || cards.isEmpty()) return;
        if (!cards.stream().allMatch(BridgeCard::hasTls))
            throw new Problem("A web page cannot use a bridge without TLS.", "Take its card out of the bridge file.");
        long subnets = cards.stream()
                .map(card -> Internet.PUBLIC.subnet(card.addresses().getFirst()))
                .distinct()
                .count();
        if (subnets < 2) {
            throw new Problem(
                    "These bridges are all in one subnet, so one owner would see the address of every source.",
                    "Add the cards of bridges that other people run.");
        }
    }
}
