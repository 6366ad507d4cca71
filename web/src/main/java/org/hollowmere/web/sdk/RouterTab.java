package org.hollowmere.web.sdk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Map;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.node.RouterBuilder;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.bridge.BridgeTransport;
import org.hollowmere.node.bridge.Bridges;
import org.hollowmere.text.Problem;
import org.hollowmere.web.browser.Fields;
import org.hollowmere.web.browser.Inbox;

/** What an application's web worker runs. */
public final class RouterTab {
    private RouterTab() {}

    public static void main(String[] arguments) throws IOException, Malformed {
        Fields settings = Inbox.settings();
        try {
            RouterLoop loop = loopFor(new BootstrapOptions(
                    settings.text("routers")
                            .lines()
                            .map(String::strip)
                            .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                            .toList(),
                    settings.flag("testnet"),
                    RouterConfig.NO_LIMIT,
                    Bridges.parse(settings.text("bridges"), "the option bridges")));
            var address = new TabAddress(loop);
            loop.execute(() -> address.open(settings.flag("publish")));
            Inbox.serve(request -> loop.execute(() -> address.serve(request)));
            var _ = loop.stopped().whenComplete((_, _) -> stop("The router has stopped."));
            loop.start();
        } catch (Problem e) {
            stop(e.what());
        }
    }

    static void stop(String why) {
        Inbox.post(Fields.of(Map.of("event", "stopped", "why", why)));
    }

    private static RouterLoop loopFor(BootstrapOptions joining) throws Problem, IOException, Malformed {
        ClientRouter.checkCards(joining);
        var crypto = new SodiumCrypto();
        var cards = new ArrayList<RouterInfo>();
        for (String card : joining.cards()) cards.add(RouterInfo.parse(card, crypto));
        RouterBuilder builder = new RouterBuilder(crypto).joinThrough(cards, new byte[0]);
        Internet internet = joining.testnet() ? Internet.TESTNET : Internet.PUBLIC;
        return builder.build(
                BridgeTransport.open(joining.bridges(), builder.needsIpv6()),
                endpoint ->
                        RouterConfig.client(endpoint, internet, joining.upKbit(), RouterConfig.DEFAULT_MAX_TUNNELS));
    }
}
