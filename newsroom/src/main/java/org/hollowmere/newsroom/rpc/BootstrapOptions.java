package org.hollowmere.newsroom.rpc;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.BootstrapFile;
import org.hollowmere.node.bridge.Bridges;
import org.hollowmere.node.network.KnownNetwork;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/**
 * How a client-only router finds the network.
 *
 * @param cards routers' contact cards, as text
 * @param bridges if there are any, it sends no UDP
 * @param network adds the cards of its file, if it has one
 */
public record BootstrapOptions(List<String> cards, boolean testnet, int upKbit, Bridges bridges, KnownNetwork network) {
    public BootstrapOptions(List<String> cards, boolean testnet, int upKbit, Bridges bridges) {
        this(cards, testnet, upKbit, bridges, KnownNetwork.NONE);
    }

    public BootstrapOptions(List<String> cards, boolean testnet, int upKbit) {
        this(cards, testnet, upKbit, Bridges.NONE);
    }

    /** The cards in {@code bootstrap} or, without one, those that came with the program, which may be none. */
    public static List<String> cardsFrom(@Nullable Path bootstrap) throws Problem {
        var crypto = new SodiumCrypto();
        var cards = bootstrap != null ? BootstrapFile.read(bootstrap, crypto) : BootstrapFile.readPackaged(crypto);
        return cards.stream().map(RouterInfo::revealText).toList();
    }

    public List<String> allCards() {
        if (network.file().isEmpty()) return cards;
        return Stream.concat(cards.stream(), network.cards().stream().map(RouterInfo::revealText))
                .distinct()
                .toList();
    }

    /** Whoever uses a bridge hides that they use Hollowmere, and a request to a mirror would show it. */
    public boolean mayAskMirror() {
        return bridges.isEmpty() && network.hasMirrors();
    }

    /** With no cards of its own or from a network file, it has those that the installed program has now. */
    public BootstrapOptions orPackaged() throws Problem {
        return allCards().isEmpty() ? by(cardsFrom(null)) : this;
    }

    /** Whether it is a testnet with no card on the public internet. Only there may a source's safeguards be off unasked. */
    public boolean isPrivateNetwork() {
        return testnet && allCards().stream().noneMatch(BootstrapOptions::isPublic);
    }

    private static boolean isPublic(String card) {
        try {
            return Internet.PUBLIC.mayDial(
                    RouterInfo.parse(card, new SodiumCrypto()).contact().endpoint());
        } catch (Malformed _) {
            return false; // No router starts with it.
        }
    }

    /** By these cards alone. */
    public BootstrapOptions by(List<String> otherCards) {
        return new BootstrapOptions(otherCards, testnet, upKbit, bridges);
    }

    public BootstrapOptions through(Bridges others) {
        return new BootstrapOptions(cards, testnet, upKbit, others, network);
    }

    public BootstrapOptions on(KnownNetwork other) {
        return new BootstrapOptions(cards, testnet, upKbit, bridges, other);
    }
}
