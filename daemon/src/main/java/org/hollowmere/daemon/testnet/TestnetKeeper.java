package org.hollowmere.daemon.testnet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.networkfile.Draft;
import org.hollowmere.core.networkfile.KeeperKey;
import org.hollowmere.core.networkfile.Keepers;
import org.hollowmere.core.networkfile.Listing;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.network.NetworkFiles;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.Problem;

/** The one keeper of a {@link Testnet}. Its key is DIR/keeper.key, with no passphrase. */
record TestnetKeeper(Path directory) {
    static final String FILE = "network";

    private static final Duration LIFETIME = Duration.ofDays(365);

    /** The next edition, if a network was in this place before. A file that has other keepers now is theirs to sign. */
    void sign(List<RouterInfo> cards) throws Problem, IOException {
        Crypto crypto = new SodiumCrypto();
        Crypto.Signer signer =
                crypto.signer(new DataDirectory(directory).keeperKey().reveal());
        Path file = directory.resolve(FILE);
        NetworkFile earlier = Files.exists(file) ? NetworkFiles.read(file) : null;
        long serial = earlier == null ? 1 : earlier.listing().serial() + 1;
        long expiresAt = System.currentTimeMillis() + LIFETIME.toMillis();
        var listing = new Listing(serial, expiresAt, "", cards, List.of(), List.of(), List.of());
        try {
            Keepers keepers = Keepers.of(List.of(KeeperKey.of(signer)), 1, crypto);
            if (earlier != null && !earlier.signed().keepers().equals(keepers)) return;
            Draft draft = earlier == null
                    ? Draft.first(keepers, listing, crypto)
                    : Draft.after(earlier, keepers, listing, crypto);
            Files.writeString(file, draft.signedBy(signer).toText());
        } catch (Malformed e) {
            throw NetworkFiles.refusal(file, e);
        }
    }
}
