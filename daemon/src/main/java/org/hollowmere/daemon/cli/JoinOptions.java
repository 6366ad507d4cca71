package org.hollowmere.daemon.cli;

import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.config.NetworkSettings;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.node.bridge.Bridges;
import org.hollowmere.node.network.KnownNetwork;
import org.hollowmere.node.network.NetworkFiles;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a command that runs a client-only router of its own finds the network. */
final class JoinOptions {
    @Option(
            names = "--bootstrap",
            paramLabel = "FILE",
            description = "Contact cards of routers to join through, in place of those that came with the program.")
    private @Nullable Path bootstrap;

    // Lets the command join a network on private addresses. Off because it gives no anonymity: one machine can be every
    // hop. Turn it on only for a network that was started with the same switch. See
    // journal/bugs/guides-and-packages.md.
    @Option(names = "--testnet", description = "Allow private addresses. This gives no anonymity.")
    private boolean testnet;

    @Mixin
    private NetworkOptions network = new NetworkOptions();

    @Option(
            names = "--up-kbit",
            paramLabel = "N",
            converter = Converters.Positive.class,
            description = "The uplink limit, in kbit/s (default: the measured capacity).")
    private @Nullable Integer upKbit;

    @Option(
            names = "--bridge",
            paramLabel = "FILE",
            description =
                    "Reach the network only through the bridges whose cards are in this file, and send no UDP. A desk remembers them.")
    private @Nullable Path bridge;

    // Lets a desk use UDP again, which is a little faster. Off because the network may then see that it is Hollowmere.
    // Turn it on once, when the desk has left the network that blocked it. See journal/decisions/bridges.md.
    @Option(names = "--no-bridge", description = "Make a desk forget its bridges, and use UDP again.")
    private boolean noBridge;

    private boolean asksAtTerminal = true;

    /** For a command whose user looks at a page, which asks its own questions. */
    JoinOptions forPage() {
        asksAtTerminal = false;
        return this;
    }

    BootstrapOptions joining() throws Problem {
        BootstrapOptions named = toKeep();
        return bootstrap == null ? named.orPackaged() : named;
    }

    /** What a desk keeps. It has cards only if they were named, so that a newer list beside the program is used. */
    BootstrapOptions toKeep() throws Problem {
        return over(new BootstrapOptions(List.of(), false, RouterConfig.NO_LIMIT), Optional.empty());
    }

    /**
     * Merges the options given now over those that were used last time. Cards of the user's own choice may be those of another
     * network, so they set aside the network files that the program has.
     */
    BootstrapOptions over(BootstrapOptions last, Optional<NetworkFile> keptFile) throws Problem {
        NetworkSettings settings = network.settings();
        List<String> cards = settings.file() == null ? last.cards() : List.of();
        if (bootstrap != null) cards = BootstrapOptions.cardsFrom(bootstrap);
        boolean staysInNetwork = bootstrap == null && (settings.file() == null || keptFile.isPresent());
        boolean privately = testnet || (staysInNetwork && last.testnet());
        Bridges bridges = bridgesOr(last.bridges());
        if (settings.allowsMirror() && !bridges.isEmpty()) throw Text.problem("mirror_with_bridge");
        Optional<NetworkFile> packaged = cards.isEmpty() ? NetworkFiles.packaged() : Optional.empty();
        Optional<NetworkFile> kept = bootstrap == null || settings.file() != null ? keptFile : Optional.empty();
        KnownNetwork known = settings.open(packaged, kept, privately, new AtTerminal());
        refuseExpired(known.file().filter(file -> !List.of(packaged, kept).contains(Optional.of(file))));
        return new BootstrapOptions(cards, privately, requireNonNullElse(upKbit, last.upKbit()), bridges, known);
    }

    /** For a command that does not open the desk. To ignore the option would be to send UDP at the next opening. */
    void refuseBridge() throws Problem {
        if (bridge != null) throw Text.problem("bridge_not_kept");
    }

    private Bridges bridgesOr(Bridges last) throws Problem {
        if (bridge == null) return noBridge ? Bridges.NONE : last;
        if (noBridge) throw new Problem("--bridge and --no-bridge contradict each other.", "Leave one out.");
        return Bridges.read(bridge);
    }

    /** A file that is new to the program must be fresh, unless it is only to pin the keepers for a mirror's. */
    private void refuseExpired(Optional<NetworkFile> named) throws Problem {
        try {
            if (named.isPresent() && !network.settings().allowsMirror())
                named.get().checkUnexpired(System.currentTimeMillis());
        } catch (Malformed e) {
            throw Text.problem(
                    "network_expired", String.valueOf(network.settings().file()), e.getMessage());
        }
    }

    private final class AtTerminal implements KnownNetwork.User {
        @Override
        public boolean allowsMirror(String warning) {
            if (!network.settings().allowsMirror())
                return asksAtTerminal && !Terminal.declines(warning, Text.of("mirror_question"), Text.of("source_yes"));
            System.err.println(warning);
            return true;
        }

        @Override
        public void tell(String notice) {
            System.err.println(notice);
        }
    }
}
