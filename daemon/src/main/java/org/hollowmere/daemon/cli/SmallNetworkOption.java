package org.hollowmere.daemon.cli;

import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Whether to go on in a network that is too small to hide in. */
final class SmallNetworkOption {
    private static final String NAME = "--small-network";

    // Lets a script use a network of under fifty relays. Off because a few machines can then hold both ends of a
    // tunnel, and so find its user. Turn it on only if that user may be known. See journal/bugs/warning-too-late.md.
    @Option(
            names = NAME,
            negatable = true,
            description =
                    "Go on without asking, even if the network is too small to keep you anonymous (default: only on a private --testnet).")
    private @Nullable Boolean given;

    /** Returns only if the option, or a person at a terminal, says to go on. */
    void requireConsent(BootstrapOptions joining) throws Problem {
        Terminal.requireConsent(
                Text.of("small_network_warning"), given != null ? given : joining.isPrivateNetwork(), NAME);
    }
}
