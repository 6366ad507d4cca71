package org.hollowmere.newsroom.source;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.web.WebRequest;
import org.hollowmere.node.bridge.Bridges;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/**
 * The bridges' cards that a source has pasted. To forget them would be to connect directly, so they are kept before
 * anything is checked, and only a page that has shown them can take them away.
 */
final class BridgeChoice {
    private volatile String text = "";

    String text() {
        return text;
    }

    /** An empty field in an older tab, or a form without the field, changes nothing. */
    synchronized void take(WebRequest form) throws IOException {
        String pasted = form.field("bridges");
        if (!pasted.isBlank() || form.field("bridges-shown").equals(text)) text = pasted;
    }

    /** Whether that form asks for other bridges than these. */
    boolean differsFrom(WebRequest form) throws IOException {
        return !form.field("bridges").isBlank()
                && !form.field("bridges").strip().equals(text.strip());
    }

    /** Pasted cards replace those of {@code --bridge}, but not that file's proxy, which may be Tor. */
    static BootstrapOptions through(String pasted, BootstrapOptions joining) throws Problem {
        if (pasted.isBlank()) return joining;
        String source = Text.of("source_bridges_source");
        String proxy = proxyAmong(joining.bridges().revealLines());
        boolean hasOwnProxy = !proxyAmong(pasted.lines().toList()).isEmpty();
        return joining.through(Bridges.parse(hasOwnProxy ? pasted : pasted + "\n" + proxy, source));
    }

    private static String proxyAmong(List<String> lines) {
        return lines.stream().filter(line -> line.matches("(?i)\\s*proxy\\b.*")).collect(Collectors.joining("\n"));
    }
}
