package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.wire.Pasted;
import org.hollowmere.daemon.browse.Chromium;
import org.hollowmere.daemon.browse.LoginProxy;
import org.hollowmere.daemon.browse.ProxyCheck;
import org.hollowmere.daemon.bytes.HostName;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "browse",
        description = {
            "Visit .hollow sites in a Chromium that can reach nothing else, and keeps nothing.",
            "A router with --socks must be running."
        })
final class BrowseCommand implements Callable<Integer> {
    private static final Pattern URL = Pattern.compile("(?i)(https?://)?([a-z0-9.-]+)([:/?#].*)?");

    @Parameters(
            arity = "0..1",
            paramLabel = "ADDRESS",
            description =
                    "An address or a link to begin with. A name in the data directory's file `names` may stand for the address.")
    private String address = "";

    @Option(
            names = "--socks",
            paramLabel = "PORT",
            converter = AppOptions.Port.class,
            description = "The port of the router's proxy (default: ${DEFAULT-VALUE}).")
    private int socks = 7480;

    /** For its names, and its {@code --config}, which may name the port. */
    @Mixin
    DataOption data = new DataOption();

    @Mixin
    private InvitationOption invitation = new InvitationOption();

    @Override
    public Integer call() throws Problem, InterruptedException {
        Optional<SiteInvitation> invited = invitation.read();
        String start =
                address.isEmpty() && invited.isPresent() ? invited.get().site().revealText() : address;
        String url = start.isEmpty() ? "about:blank" : urlOf(withAddress(start));
        if (invited.isPresent()) InvitationOption.requireFor(invited.get(), url);
        ProxyCheck.require(socks);
        if (invited.isEmpty()) return browse(socks, url);
        try (LoginProxy proxy = LoginProxy.start(socks, invited.get().revealText())) {
            return browse(proxy.port(), url);
        } catch (IOException e) {
            throw Problem.cannot(
                    "open a port for the browser", e, "Other programs take the invitation as the SOCKS password.");
        }
    }

    /** The browser never sees the name, so no site learns it. */
    private String withAddress(String link) throws Problem {
        Matcher url = URL.matcher(link);
        if (!url.matches()) return link;
        return link.substring(0, url.start(2)) + data.resolve(url.group(2)) + link.substring(url.end(2));
    }

    private static int browse(int proxyPort, String url) throws Problem, InterruptedException {
        try (Chromium browser = Chromium.start(proxyPort, url, List.of())) {
            Runtime.getRuntime().addShutdownHook(new Thread(browser::close));
            browser.await();
        }
        return 0;
    }

    /** A link that is whole as it stands is not trimmed, since its path may end in punctuation. */
    static String urlOf(String text) throws Problem {
        Matcher url = URL.matcher(text);
        if (!url.matches()) url = URL.matcher(Pasted.token(text));
        if (!url.matches() || !HostName.isInside(url.group(2))) {
            throw new Problem(
                    "That is not an address or a link in this network.", "Its name ends in .hollow or .b32.i2p.");
        }
        return url.group(1) == null ? "http://" + url.group() : url.group();
    }
}
