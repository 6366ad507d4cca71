package org.hollowmere.node.bridge;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.Pasted;
import org.hollowmere.node.network.NetworkFiles;
import org.hollowmere.node.store.SmallFiles;
import org.hollowmere.text.BadSettings;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/**
 * The bridges through which a client reaches the network: a card on each line, and perhaps one line {@code proxy URL}.
 * Blank lines, and those that start with #, are skipped.
 */
public final class Bridges {
    public static final Bridges NONE = new Bridges(List.of(), List.of(), null);

    public static final String HOW_TO_GET_ONE =
            "Ask someone who runs a bridge for its card, a line that starts with " + BridgeCard.PREFIX;

    private static final String PROXY = "proxy";
    private static final int MAX_CARDS = 16;
    private static final int MAX_BYTES = 64 << 10;

    /** NAT64's well-known prefix, 64:ff9b::/96 (RFC 6052). */
    private static final long NAT64 = 0x0064ff9bL << 32;

    private final List<String> lines;
    private final List<BridgeCard> cards;
    private final @Nullable Proxy proxy;

    private Bridges(List<String> lines, List<BridgeCard> cards, @Nullable Proxy proxy) {
        this.lines = List.copyOf(lines);
        this.cards = List.copyOf(cards);
        this.proxy = proxy;
    }

    /** A list, or a network file for its public bridges. It must name a bridge, or whoever gave it would send UDP in the belief that they do not. */
    public static Bridges read(Path file) throws Problem {
        try {
            byte[] bytes = SmallFiles.read(file, NetworkFile.MAX_TEXT_BYTES);
            if (!NetworkFile.isMeant(bytes)) {
                byte[] list = SmallFiles.read(new ByteArrayInputStream(bytes), MAX_BYTES);
                return parse(new String(list, StandardCharsets.UTF_8), "the bridge file " + file);
            }
            return parse(
                    String.join("\n", NetworkFiles.parse(bytes, file).listing().bridges()), "the network file " + file);
        } catch (IOException e) {
            throw Problem.cannot("read the bridge file " + file, e, HOW_TO_GET_ONE + ", and save it in a file.");
        }
    }

    /** {@code source} names the text in messages, as in "the bridge file x". */
    public static Bridges parse(String text, String source) throws Problem {
        if (text.length() > MAX_BYTES)
            throw new BadSettings("There is too much text in " + source + ".", HOW_TO_GET_ONE + ".");
        Crypto crypto = new SodiumCrypto();
        var lines = new ArrayList<String>();
        var cards = new ArrayList<BridgeCard>();
        Proxy proxy = null;
        int number = 0;
        for (String line : Pasted.unwrapped(text.lines().map(Bridges::cleaned).toList(), BridgeCard.PREFIX)) {
            number++;
            if (line.isEmpty() || line.startsWith("#") || lines.contains(line)) continue;
            try {
                if (!isProxyLine(line)) cards.add(BridgeCard.parse(line.toLowerCase(Locale.ROOT), crypto));
                else if (proxy == null)
                    proxy = WebSockets.linked()
                            .parseProxy(line.substring(PROXY.length()).strip());
                else throw new Malformed("there can be only one proxy");
                if (cards.size() > MAX_CARDS) throw new Malformed("there can be at most " + MAX_CARDS + " bridges");
            } catch (Malformed e) {
                throw new BadSettings(
                        Text.problem("bad_bridge_line", number, source, Text.cause(String.valueOf(e.getMessage()))));
            }
            lines.add(line);
        }
        if (cards.isEmpty()) throw new BadSettings(Text.problem("no_bridge_card", source, BridgeCard.PREFIX));
        if ((proxy == null || !proxy.socks()) && cards.stream().anyMatch(Bridges::needsTransport)) {
            throw new BadSettings(
                    "A bridge in " + source + " can be reached only through a pluggable transport, such as obfs4proxy.",
                    "Start that, and add a line with its port: proxy socks5://127.0.0.1:PORT");
        }
        return new Bridges(lines, cards, proxy);
    }

    /** Whether it could be one of {@link #revealLines}. */
    public static boolean isLine(String line) {
        return isProxyLine(line) || isCardLine(line);
    }

    public boolean isEmpty() {
        return cards.isEmpty();
    }

    /** What {@link #parse} makes these bridges of again. They may have a proxy's password. */
    public List<String> revealLines() {
        return lines;
    }

    public List<BridgeCard> cards() {
        return cards;
    }

    /** With port 0. */
    List<Endpoint> addresses() {
        return cards.stream()
                .flatMap(card -> card.addresses().stream())
                .distinct()
                .toList();
    }

    /** Every bridge's first route comes before any second one, since a dead bridge is dead by all of them. */
    List<Route> routes() {
        List<List<Route>> byCard = cards.stream().map(this::routesTo).toList();
        int most = byCard.stream().mapToInt(List::size).max().orElse(0);
        return IntStream.range(0, most)
                .boxed()
                .flatMap(turn -> byCard.stream()
                        .flatMap(routes -> routes.stream().skip(turn).limit(1)))
                .toList();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Bridges bridges && lines.equals(bridges.lines);
    }

    @Override
    public int hashCode() {
        return lines.hashCode();
    }

    private static String cleaned(String line) {
        String printable = Pasted.printable(line);
        if (isProxyLine(printable)) return PROXY + " " + printable.substring(PROXY.length());
        return Pasted.line(printable);
    }

    private static boolean isCardLine(String line) {
        return line.toLowerCase(Locale.ROOT).startsWith(BridgeCard.PREFIX);
    }

    private List<Route> routesTo(BridgeCard card) {
        var targets = new ArrayList<InetSocketAddress>();
        // Many proxies refuse a bare address.
        if (proxy != null && card.hasName() && !needsTransport(card))
            targets.add(InetSocketAddress.createUnresolved(card.site().getHost(), card.port()));
        card.addresses().forEach(address -> targets.add(socketAddress(address, card.port())));
        // A machine with only IPv6 would learn this address from DNS64.
        if (proxy == null && card.addresses().stream().allMatch(Endpoint::isIpv4)) {
            card.addresses().stream()
                    .filter(address -> Internet.PUBLIC.mayDial(new Endpoint(0, address.low(), card.port())))
                    .map(address -> new Endpoint(NAT64, address.low() & 0xffffffffL, 0))
                    .forEach(address -> targets.add(socketAddress(address, card.port())));
        }
        return targets.stream().map(target -> new Route(card, target, proxy)).toList();
    }

    private static InetSocketAddress socketAddress(Endpoint address, int port) {
        try {
            return new InetSocketAddress(InetAddress.getByAddress(address.revealAddress()), port);
        } catch (UnknownHostException e) {
            throw new AssertionError("an endpoint's address has 4 or 16 bytes", e);
        }
    }

    private static boolean needsTransport(BridgeCard card) {
        return !card.transportArguments().isEmpty();
    }

    private static boolean isProxyLine(String line) {
        return line.regionMatches(true, 0, PROXY, 0, PROXY.length());
    }
}
