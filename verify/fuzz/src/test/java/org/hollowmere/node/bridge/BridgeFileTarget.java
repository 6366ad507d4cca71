package org.hollowmere.node.bridge;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.hollowmere.text.Problem;

/** Bridges' cards, behind a checksum that is right, and the files that hold them and a proxy. */
public final class BridgeFileTarget implements Target {
    private final Crypto crypto = new SodiumCrypto();

    @Override
    public void run(Input in) throws Malformed {
        var text = new StringBuilder();
        while (in.hasMore()) {
            switch (in.below(4)) {
                case 0 ->
                    text.append(BridgeCard.PREFIX)
                            .append(Base32.encode(BridgeCard.withChecksum(in.chunk(255), crypto)));
                case 1 -> text.append(cardOf(in));
                case 2 ->
                    text.append(in.flag() ? "proxy socks5://" : "proxy http://").append(text(in));
                default -> text.append(text(in));
            }
            text.append('\n');
        }
        try {
            check(Bridges.parse(text.toString(), "the input"));
        } catch (Problem _) {
            // It was refused with a message.
        }
    }

    private String cardOf(Input in) throws Malformed {
        var address = Endpoint.of(in.padded(in.flag() ? 4 : 16), 0);
        String site = (in.flag() ? "https://" : "http://") + text(in);
        return BridgeCard.of(new byte[Crypto.KEY], site, List.of(address), text(in))
                .revealText(crypto)
                .toUpperCase(Locale.ROOT);
    }

    /** A desk saves the lines, and must be able to open again. */
    private static void check(Bridges bridges) {
        try {
            if (!Bridges.parse(String.join("\n", bridges.revealLines()), "the desk")
                            .equals(bridges)
                    || !bridges.revealLines().stream().allMatch(Bridges::isLine))
                throw new AssertionError("it changes when it is saved");
        } catch (Problem e) {
            throw new AssertionError(e);
        }
        for (Route route : bridges.routes()) {
            if (route.target().isUnresolved() && route.proxy() == null) throw new AssertionError("it needs DNS");
        }
    }

    private static String text(Input in) {
        return new String(in.chunk(63), StandardCharsets.UTF_8);
    }
}
