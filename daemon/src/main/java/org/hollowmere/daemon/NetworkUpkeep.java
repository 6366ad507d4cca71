package org.hollowmere.daemon;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.membership.Awaited;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.daemon.api.ErrorHints;
import org.hollowmere.daemon.config.Settings;
import org.hollowmere.daemon.config.Version;
import org.hollowmere.node.BootstrapFile;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.network.KnownNetwork;
import org.hollowmere.node.network.NetworkFiles;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.BadSettings;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A router's contact cards and network file. It keeps the newest file on the disk. When no router answers, it turns to that
 * file's cards and then, if its operator allows, to a mirror. An expired file only causes a warning, since a service must start
 * again whatever the date.
 */
final class NetworkUpkeep implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger("router");

    /** A router must be stranded at two looks in a row. */
    private static final long LOOK_MILLIS = 10_000;

    private static final long LONGEST_PAUSE_MILLIS = 3_600_000;

    private final Settings settings;
    private final KnownNetwork known;
    private @Nullable NetworkFile unsaved;
    private List<RouterInfo> introduced = List.of();
    private boolean wasStranded;
    private long pauseMillis = LOOK_MILLIS;
    private volatile boolean closed;

    NetworkUpkeep(Settings settings, DataDirectory directory) throws Problem {
        this.settings = settings;
        if (settings.network().allowsMirror() && settings.bridge() != null) {
            Problem problem = Text.problem("mirror_with_bridge");
            throw new BadSettings(problem.what(), problem.hint());
        }
        // Cards of the operator's own choice may be another network's, or the only ones that may see this router.
        boolean hasOwnCards = (settings.bootstrap() != null || !settings.testnet())
                && BootstrapFile.hasOwnCards(settings.bootstrap(), new SodiumCrypto());
        Optional<NetworkFile> packaged = settings.testnet() || hasOwnCards ? Optional.empty() : NetworkFiles.packaged();
        boolean hasOnlyCards = hasOwnCards && settings.network().file() == null;
        if (hasOnlyCards && !settings.testnet() && NetworkFiles.isPackaged()) {
            LOG.warn(
                    "Its list of cards takes the place of the package's network file, so it will hear of no new version."
                            + " To use that file, empty the list.");
        }
        Optional<NetworkFile> kept = hasOnlyCards ? Optional.empty() : directory.savedNetworkFile();
        known = settings.network().open(packaged, kept, settings.testnet(), new KnownNetwork.User() {
            @Override
            public void tell(String notice) {
                LOG.info(notice);
            }
        });
    }

    /** Those of the bootstrap list, and those of the network file. */
    List<RouterInfo> cards(Crypto crypto) throws Problem {
        List<RouterInfo> listed = List.of();
        if (settings.bootstrap() != null) listed = BootstrapFile.read(settings.bootstrap(), crypto);
        else if (!settings.testnet() && settings.network().file() == null) listed = BootstrapFile.readPackaged(crypto);
        if (known.file().isEmpty()) return listed;
        return Stream.concat(listed.stream(), known.cards().stream()).distinct().toList();
    }

    /** Before the loop starts. */
    void start(RouterLoop loop, DataDirectory directory) {
        known.keepIn(file -> save(file, directory, loop));
        known.handTo(loop.router());
        introduced = known.cards();
        if (known.file().isPresent()) loop.after(pauseMillis, () -> look(loop));
    }

    @Override
    public void close() {
        known.save();
        closed = true;
    }

    /** Until it is on the disk, the next start would trust the keepers of an older one. So it is tried again. */
    private boolean save(NetworkFile file, DataDirectory directory, RouterLoop loop) {
        if (closed) return false;
        try {
            directory.saveNetworkFile(file);
        } catch (IOException e) {
            if (!file.equals(unsaved)) LOG.warn("Cannot save the network file: {}", Problem.describe(e));
            unsaved = file;
            loop.execute(() -> loop.after(LOOK_MILLIS, () -> Thread.startVirtualThread(known::save)));
            return false;
        }
        LOG.info("The network file is edition {}, which is good until {}", file.edition(), file.expiryDate());
        KnownNetwork.notices(file, Version.TEXT, 0).forEach(LOG::warn);
        return true;
    }

    private void look(RouterLoop loop) {
        RouterStatus status = loop.router().status();
        // Each call of a router that sleeps has tunnels anyway.
        if (status.ready()
                && loop.router().networkFile().isFetchDue()
                && !loop.router().sleep().isEnabled()) loop.destinations().openCover();
        else loop.destinations().closeCover();
        // Between calls the status is that of the last one, and the device must show itself to nobody.
        boolean stranded = !loop.router().sleep().isAsleep()
                && (status.awaited() == Awaited.PEERS
                        || status.awaited() == Awaited.SECOND_OPINION
                        || ErrorHints.isCutOff(status));
        boolean asks = stranded
                && wasStranded
                && !introduceNewCards(loop)
                && settings.network().allowsMirror()
                && known.hasMirrors();
        wasStranded = stranded;
        pauseMillis = asks ? Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS) : LOOK_MILLIS;
        if (asks) Thread.startVirtualThread(() -> askMirror(loop));
        loop.after(pauseMillis, () -> look(loop));
    }

    /** False if the router has had the newest file's. */
    private boolean introduceNewCards(RouterLoop loop) {
        if (known.cards().equals(introduced)) return false;
        introduced = known.cards();
        loop.router().introduce(introduced);
        return true;
    }

    private void askMirror(RouterLoop loop) {
        try {
            known.refreshFromMirror();
            loop.execute(() -> {
                known.handTo(loop.router());
                introduceNewCards(loop);
            });
        } catch (Problem e) {
            LOG.warn(e.what());
        }
    }
}
