package org.hollowmere.daemon.sam;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.hollowmere.daemon.bytes.LocalPorts;
import org.hollowmere.daemon.bytes.Ports;
import org.jspecify.annotations.Nullable;

/** One line from a client: leading words, then KEY=VALUE options. It may hold keys, so it does not print itself. */
final class Command {
    static final int MAX_PORT = 65_535;

    private final List<String> words;
    private final Map<String, String> options = new HashMap<>();

    Command(String line) {
        words = split(line);
        for (String word : words) {
            int equals = word.indexOf('=');
            if (equals > 0) options.put(word.substring(0, equals), word.substring(equals + 1));
        }
    }

    /** Empty past the last word. */
    String word(int index) {
        return index < words.size() ? words.get(index) : "";
    }

    /** The first two words, such as {@code STREAM CONNECT}. */
    String verb() {
        return (word(0) + " " + word(1)).toUpperCase(Locale.ROOT);
    }

    @Nullable
    String option(String key) {
        String value = options.get(key);
        return value == null || value.isEmpty() ? null : value;
    }

    Map<String, String> options() {
        return Collections.unmodifiableMap(options);
    }

    String required(String key) throws SamError {
        String value = option(key);
        if (value == null) throw new SamError(key + " is missing");
        return value;
    }

    boolean flag(String key) {
        return Boolean.parseBoolean(option(key));
    }

    int number(String key, int fallback, int max) throws SamError {
        String value = option(key);
        if (value == null) return fallback;
        if (!value.matches("[0-9]{1,9}") || Integer.parseInt(value) > max) {
            throw new SamError(key + " must be a number from 0 to " + max);
        }
        return Integer.parseInt(value);
    }

    Ports ports(Ports fallback) throws SamError {
        return new Ports(number("FROM_PORT", fallback.from(), MAX_PORT), number("TO_PORT", fallback.to(), MAX_PORT));
    }

    /** HOST and PORT. The bridge sends only to this machine, at either of its addresses if HOST does not say which. */
    List<InetSocketAddress> localTarget() throws SamError {
        int port = number("PORT", 0, MAX_PORT);
        if (port == 0) throw new SamError("PORT is missing");
        String host = option("HOST");
        List<InetAddress> addresses = LocalPorts.parseHost(host == null ? "localhost" : host);
        if (addresses.stream().anyMatch(InetAddress::isAnyLocalAddress)) addresses = LocalPorts.parseHost("localhost");
        if (addresses.isEmpty() || !addresses.getFirst().isLoopbackAddress()) {
            throw new SamError("HOST must be a loopback address");
        }
        return addresses.stream()
                .map(address -> new InetSocketAddress(address, port))
                .toList();
    }

    /** Splits at spaces outside double quotes. Inside them, a backslash escapes the next character. */
    private static List<String> split(String line) {
        var words = new ArrayList<String>();
        var word = new StringBuilder();
        boolean quoted = false;
        boolean escaped = false;
        for (int i = 0; i < line.length(); i++) {
            char next = line.charAt(i);
            if (escaped) {
                word.append(next);
                escaped = false;
            } else if (quoted && next == '\\') {
                escaped = true;
            } else if (next == '"') {
                quoted = !quoted;
            } else if (quoted || !Character.isWhitespace(next)) {
                word.append(next);
            } else if (!word.isEmpty()) {
                words.add(word.toString());
                word.setLength(0);
            }
        }
        if (!word.isEmpty()) words.add(word.toString());
        return words;
    }
}
