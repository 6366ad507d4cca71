package org.hollowmere.node.store;

import java.util.List;
import java.util.Optional;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.garlic.Readers;
import org.hollowmere.core.router.Destination;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/** A destination's keys, and who may reach it: only {@code readers}, or anyone if that is null. */
public record SiteKeys(Seed seed, @Nullable Readers readers) {
    /** Creates the keys at first use. It waits for the disk. */
    public static SiteKeys load(DataDirectory directory, String name) throws Problem {
        Seed seed = directory.siteKeys(name);
        Optional<ReaderList> list = directory.readers(name).read();
        return new SiteKeys(
                seed,
                list.isEmpty()
                        ? null
                        : Readers.of(new SodiumCrypto(), seed, list.get().invited()));
    }

    /** For a site that may be online: if its list cannot be read, it has no readers. */
    public static SiteKeys loadOrShut(DataDirectory directory, String name) throws Problem {
        Seed seed = directory.savedKeys(name);
        try {
            return load(directory, name);
        } catch (Problem _) {
            return new SiteKeys(seed, Readers.of(new SodiumCrypto(), seed, List.of()));
        }
    }

    public void restrict(Destination destination) {
        if (readers != null) destination.admitOnly(readers);
    }
}
