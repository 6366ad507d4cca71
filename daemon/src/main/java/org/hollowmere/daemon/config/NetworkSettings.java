package org.hollowmere.daemon.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.node.network.KnownNetwork;
import org.hollowmere.node.network.Mirror;
import org.hollowmere.node.network.NetworkFiles;
import org.hollowmere.text.BadSettings;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/**
 * What the user has said about the network file.
 *
 * @param mirror asked in place of those that the file lists
 * @param allowsMirror whether one may be asked with no further question, when no router answers
 */
public record NetworkSettings(@Nullable Path file, @Nullable Mirror mirror, boolean allowsMirror) {
    public static final NetworkSettings NONE = new NetworkSettings(null, null, false);

    /** As {@link NetworkFiles#choose}. */
    public KnownNetwork open(
            Optional<NetworkFile> packaged, Optional<NetworkFile> kept, boolean testnet, KnownNetwork.User user)
            throws Problem {
        Optional<NetworkFile> chosen = NetworkFiles.choose(packaged, kept, file, testnet, user::tell);
        if (allowsMirror && chosen.isEmpty()) {
            Problem problem = Text.problem("mirror_without_file");
            throw new BadSettings(problem.what(), problem.hint());
        }
        return new KnownNetwork(chosen, mirror == null ? List.of() : List.of(mirror), Version.TEXT, user);
    }
}
