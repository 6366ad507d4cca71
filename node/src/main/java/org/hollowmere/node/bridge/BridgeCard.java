package org.hollowmere.node.bridge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * What it takes to use a bridge. It is a secret of the bridge's users: without the key, nobody can tell the site from
 * any other.
 *
 * @param site {@code https://} or {@code http://}, a host, and perhaps a port
 * @param addresses those of the site, with port 0; a client never asks DNS, which would send UDP and name the site
 * @param transportArguments what a pluggable transport needs to reach the site, or nothing
 */
public record BridgeCard(byte[] key, URI site, List<Endpoint> addresses, String transportArguments) {
    public static final String PREFIX = "hollowmere-bridge:";

    private static final int VERSION = 1;
    private static final int MAX_ADDRESSES = 8;
    private static final int CHECKSUM = 4;
    private static final int PATH_BYTES = 15;

    /** They travel as a SOCKS5 user name. */
    private static final Pattern ARGUMENTS = Pattern.compile("[!-~]{0,255}");

    /** Every message is fit to show people. */
    public static BridgeCard of(byte[] key, String site, List<Endpoint> addresses, String transportArguments)
            throws Malformed {
        if (addresses.isEmpty() || addresses.size() > MAX_ADDRESSES)
            throw new Malformed("a bridge has 1 to " + MAX_ADDRESSES + " addresses");
        if (addresses.stream().anyMatch(address -> address.isWildcard() || address.port() != 0))
            throw new Malformed("one of its addresses names no machine");
        if (!ARGUMENTS.matcher(transportArguments).matches())
            throw new Malformed("a transport's arguments are at most 255 ASCII characters, with no spaces");
        return new BridgeCard(key, site(site), List.copyOf(addresses), transportArguments);
    }

    public static BridgeCard parse(String text, Crypto crypto) throws Malformed {
        if (!text.startsWith(PREFIX)) throw new Malformed("a bridge's card starts with " + PREFIX);
        var in = new WireReader(checkedBody(text.substring(PREFIX.length()), crypto));
        if (in.u8() != VERSION) throw new Malformed("it is of a version that this program does not know");
        byte[] key = in.bytes(Crypto.KEY);
        String site = new String(in.blob(), ISO_8859_1);
        var addresses = new ArrayList<Endpoint>();
        for (int count = in.u8(); count > 0; count--) addresses.add(Endpoint.read(in));
        return of(key, site, addresses, new String(in.end(in.blob()), ISO_8859_1));
    }

    public static URI site(String text) throws Malformed {
        try {
            var site = new URI(text.endsWith("/") ? text.substring(0, text.length() - 1) : text);
            String port = site.getPort() < 0 ? "" : ":" + site.getPort();
            boolean bare = site.toString().equals(site.getScheme() + "://" + site.getHost() + port);
            if (bare && List.of("https", "http").contains(site.getScheme()) && hasUsableHostAndPort(site)) return site;
        } catch (URISyntaxException _) {
            // Reported below, like any other site that will not do.
        }
        throw new Malformed("a site is written like https://example.org, perhaps with a port, and with no path");
    }

    /** Where the bridge is on its site. It follows from the key, so that nobody chooses one that can be guessed. */
    public static String pathOf(byte[] key, Crypto crypto) {
        return "/" + Base32.encode(Arrays.copyOf(crypto.hash(Bytes.ascii("hollowmere bridge path"), key), PATH_BYTES));
    }

    public String revealText(Crypto crypto) {
        var out = new WireWriter().u8(VERSION).bytes(key).blob(Bytes.ascii(site.toString()));
        out.u8(addresses.size());
        addresses.forEach(address -> address.write(out));
        out.blob(Bytes.ascii(transportArguments));
        return PREFIX + Base32.encode(withChecksum(out.toBytes(), crypto));
    }

    /** Of its WebSocket. */
    public String revealUrl(Crypto crypto) {
        return (hasTls() ? "wss://" : "ws://") + site.getRawAuthority() + pathOf(key, crypto);
    }

    public boolean hasTls() {
        return site.getScheme().equals("https");
    }

    public int port() {
        if (site.getPort() >= 0) return site.getPort();
        return hasTls() ? 443 : 80;
    }

    /** False if the site is known only by an IP address. */
    boolean hasName() {
        try {
            InetAddress.ofLiteral(site.getHost());
            return false;
        } catch (IllegalArgumentException _) {
            return true;
        }
    }

    @Override
    public String toString() {
        return "BridgeCard[hidden]";
    }

    private static boolean hasUsableHostAndPort(URI site) {
        return site.getHost() != null
                && site.getHost().length() <= 253
                && site.getPort() != 0
                && site.getPort() <= 0xffff;
    }

    private static byte[] checkedBody(String base32, Crypto crypto) throws Malformed {
        try {
            byte[] bytes = Base32.decode(base32);
            byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - CHECKSUM));
            if (Arrays.equals(bytes, withChecksum(body, crypto))) return body;
        } catch (Malformed _) {
            // The cause is the same.
        }
        throw new Malformed("the card was cut short or miscopied");
    }

    static byte[] withChecksum(byte[] body, Crypto crypto) {
        byte[] hash = crypto.hash(Bytes.ascii("hollowmere bridge card"), body);
        return new WireWriter().bytes(body).bytes(hash, 0, CHECKSUM).toBytes();
    }
}
