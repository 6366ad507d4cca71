package org.hollowmere.daemon.cli;

import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.util.List;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.node.bridge.Bridges;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;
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

    BootstrapOptions joining() throws Problem {
        return new BootstrapOptions(
                BootstrapOptions.cardsFrom(bootstrap),
                testnet,
                requireNonNullElse(upKbit, RouterConfig.NO_LIMIT),
                bridgesOr(Bridges.NONE));
    }

    /** What a desk keeps. It has cards only if they were named, so that a newer list beside the program is used. */
    BootstrapOptions toKeep() throws Problem {
        return over(new BootstrapOptions(List.of(), false, RouterConfig.NO_LIMIT));
    }

    /** Merges the options given now over those that were used last time. */
    BootstrapOptions over(BootstrapOptions last) throws Problem {
        List<String> cards = bootstrap != null ? BootstrapOptions.cardsFrom(bootstrap) : last.cards();
        boolean privately = testnet || (bootstrap == null && last.testnet());
        return new BootstrapOptions(
                cards, privately, requireNonNullElse(upKbit, last.upKbit()), bridgesOr(last.bridges()));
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
}
