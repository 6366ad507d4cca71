package org.hollowmere.daemon.cli;

import static java.util.Objects.requireNonNullElse;

import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.source.RandomDelay;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Whether a source's program keeps its start and its end apart from its call. */
final class WaitOption {
    // --no-wait saves about four minutes. It is off because whoever sees both the program start and the call can then
    // match them to the second. Use it when staying at the computer is the greater danger. See
    // journal/bugs/start-dates-the-tip.md.
    @Option(
            names = "--wait",
            negatable = true,
            description =
                    "Keep visits 10 minutes apart. Wait for up to 5 before calling the newsroom, and in a terminal up to 2 afterwards,"
                            + " so that the times do not point to you (default: unless on a private --testnet).")
    private @Nullable Boolean waits;

    RandomDelay choose(RandomDelay usual, BootstrapOptions joining) {
        return requireNonNullElse(waits, !joining.isPrivateNetwork()) ? usual : RandomDelay.NONE;
    }
}
