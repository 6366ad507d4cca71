package org.hollowmere.daemon.browse;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.List;
import java.util.Locale;

/**
 * Makes Chromium ask for more than six of a page's files at once. Each batch takes a round trip, so nothing else shortens the wait
 * for a page of many. It has two such limits, and no setting for either: see journal/decisions/a-page-of-many-files.md.
 */
final class ParallelRequests {
    /** Chromium opens six connections to a site through each proxy. So the one proxy has several names, which only it resolves. */
    private static final int PROXY_NAMES = 4;

    private ParallelRequests() {}

    /**
     * A proxy auto-config script, as a link. With TLS every further connection would cost a handshake, so it uses one name.
     * Each site has its own count, since it can tell which name a request took.
     */
    static String proxyScript(int socksPort) {
        String script = """
            var requests = new Map();
            function FindProxyForURL(url, host) {
              if (!url.startsWith("http:")) return "SOCKS5 proxy0.invalid:%2$d";
              requests.set(host, (requests.get(host) || 0) + 1);
              return "SOCKS5 proxy" + requests.get(host) %% %1$d + ".invalid:%2$d";
            }
            """.formatted(PROXY_NAMES, socksPort);
        return "data:application/x-ns-proxy-autoconfig;base64,"
                + Base64.getEncoder().encodeToString(script.getBytes(US_ASCII));
    }

    /** The port is replaced too, so that no page can use these names to reach another. */
    static String resolverRule(int socksPort) {
        return "MAP proxy?.invalid 127.0.0.1:" + socksPort;
    }

    /**
     * A page has only six pictures under way from one site, unless that is known to speak HTTP/2. This says so of the first site.
     * Without TLS it changes no protocol, and a Chromium that cannot read it is only slower.
     */
    static String networkState(String plainOrigin) {
        String origin = plainOrigin.toLowerCase(Locale.ROOT);
        List<String> labels = List.of(origin.split("://|:", -1)[1].split("\\.", -1));
        String site = String.join(".", labels.subList(Math.max(0, labels.size() - 2), labels.size()));
        // The entry without a key is for versions that do not keep this state apart for each site.
        return """
            {"net": {"http_server_properties": {"version": 5, "servers": [
              {"server": "%1$s", "supports_spdy": true, "anonymization": []},
              {"server": "%1$s", "supports_spdy": true, "anonymization": ["%2$s", false]}]}}}
            """.formatted(origin, pickled("http://" + site));
    }

    /** Chromium's {@code base::Pickle}: two lengths, and the text padded to whole words. */
    private static String pickled(String text) {
        int payload = Integer.BYTES + Math.ceilDiv(text.length(), Integer.BYTES) * Integer.BYTES;
        ByteBuffer pickle = ByteBuffer.allocate(Integer.BYTES + payload).order(ByteOrder.LITTLE_ENDIAN);
        pickle.putInt(payload).putInt(text.length()).put(text.getBytes(US_ASCII));
        return Base64.getEncoder().encodeToString(pickle.array());
    }
}
