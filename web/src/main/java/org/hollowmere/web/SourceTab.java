package org.hollowmere.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.WitnessStore;
import org.hollowmere.newsroom.source.RandomDelay;
import org.hollowmere.newsroom.source.SourcePages;
import org.hollowmere.newsroom.source.VisitGap;
import org.hollowmere.newsroom.web.Site;
import org.hollowmere.node.bridge.Bridges;
import org.hollowmere.node.network.KnownNetwork;
import org.hollowmere.text.Problem;
import org.hollowmere.web.browser.Fields;
import org.hollowmere.web.browser.Inbox;
import org.hollowmere.web.files.TabScreener;

/** What the page's web worker runs: the pages of {@code hollowmere tip}, for requests that the window passes to it. */
public final class SourceTab {
    private SourceTab() {}

    public static void main(String[] arguments) throws Problem, Malformed {
        Fields settings = Inbox.settings();
        var joining = new BootstrapOptions(
                settings.text("cards").lines().toList(),
                settings.flag("testnet"),
                RouterConfig.NO_LIMIT,
                inRandomOrder(settings.text("bridges")),
                pinned(settings));
        var pages = new SourcePages(
                joining,
                settings.text("invitation"),
                RandomDelay.beforeCalling(joining),
                VisitGap.beginningNow(joining, new OtherTabs(), System::nanoTime),
                WitnessStore.inMemory(),
                new TabScreener());
        var site = new Site(pages, pages::close);
        Inbox.serve(request -> answer(site, request));
    }

    /** Its router fetches later editions of that file, and so learns of a newer version. */
    private static KnownNetwork pinned(Fields settings) throws Malformed {
        String text = settings.text("network");
        if (text.isEmpty()) return KnownNetwork.NONE;
        NetworkFile file = NetworkFile.parse(text.getBytes(UTF_8), new SodiumCrypto());
        return new KnownNetwork(Optional.of(file), List.of(), settings.text("version"), KnownNetwork.User.ABSENT);
    }

    /** The first that answers is used, and no one owner is to see every source. */
    private static Bridges inRandomOrder(String cards) throws Problem {
        var lines = new ArrayList<>(cards.lines().toList());
        Collections.shuffle(lines, new SecureRandom());
        return lines.isEmpty() ? Bridges.NONE : Bridges.parse(String.join("\n", lines), "this page");
    }

    private static void answer(Site site, Fields request) {
        try (var exchange = new TabExchange(request)) {
            site.serve(exchange, request.text("path"));
        } catch (IOException _) {
            // As over a socket, the window sees an answer that is missing or cut short.
        }
    }
}
