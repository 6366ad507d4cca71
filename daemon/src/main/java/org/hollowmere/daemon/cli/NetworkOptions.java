package org.hollowmere.daemon.cli;

import java.nio.file.Path;
import org.hollowmere.daemon.config.NetworkSettings;
import org.hollowmere.node.network.Mirror;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options about the network file, for every command that joins the network. */
final class NetworkOptions {
    @Option(
            names = "--network",
            paramLabel = "FILE",
            description =
                    "The network file, which the network's keepers have signed (default: the one that came with the program).")
    private @Nullable Path file;

    // Gets a program in when every router that it knows has gone. Off because the mirror sees the user's IP address,
    // and
    // when they joined. Turn it on where it is no secret that this machine uses Hollowmere. See
    // journal/decisions/network-file.md.
    @Option(
            names = "--use-mirror",
            fallbackValue = RouterCommand.ON,
            description =
                    "If no router answers, fetch a newer network file from a web site that the old one names. That site sees your IP address.")
    private boolean useMirror;

    @Option(
            names = "--mirror",
            paramLabel = "URL",
            converter = Converters.MirrorAddress.class,
            description = "As --use-mirror, but from this address.")
    private @Nullable Mirror mirror;

    NetworkSettings settings() {
        return new NetworkSettings(file, mirror, useMirror || mirror != null);
    }
}
