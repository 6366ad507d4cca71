package org.hollowmere.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.lab.scenario.Change;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.text.Problem;

/** Manages the routers' data directories: installs the planned keys, and keeps, rolls back or wipes the rest. */
final class Disks {
    static final String LOG = "log";
    private static final String PEERS = "peers";
    private static final String OLD_PEERS = "peers-at-traffic-start";

    private final Share share;
    private final SharedScenarioState sharedState;
    private final Crypto crypto = new SodiumCrypto();

    Disks(Share share, SharedScenarioState sharedState) {
        this.share = share;
        this.sharedState = sharedState;
    }

    /** The name under which a destination's keys are kept. */
    static String nameOf(int destination) {
        return "destination-" + destination;
    }

    /** Adds whatever a router needs to start and does not have. */
    void provision(Path home, PlannedRouter router, Seed identity) throws IOException, Problem {
        var directory = new DataDirectory(home);
        directory.adoptRouterIdentity(identity);
        for (int i = 0; i < router.destinations(); i++) {
            int destination = router.firstDestination() + i;
            directory.adoptDestinationKeys(nameOf(destination), share.plan().destinationKeys(destination));
        }
        writeBootstrap(home, router.bootstrap());
    }

    void writeBootstrap(Path home, List<PlannedRouter.Introduction> floodfills) throws IOException {
        var cards = new ArrayList<String>();
        for (PlannedRouter.Introduction floodfill : floodfills) {
            cards.add(RouterInfo.introduction(floodfill.identity(), sharedState.endpoint(floodfill.router()), crypto)
                    .revealText());
        }
        Files.write(home.resolve(RouterProcess.BOOTSTRAP), cards);
    }

    void backUp(int router) throws IOException {
        Path home = share.home(router);
        if (Files.exists(home.resolve(PEERS))) {
            PrivateFiles.replace(home.resolve(OLD_PEERS), Files.readAllBytes(home.resolve(PEERS)));
        }
    }

    /** Rolls back or wipes a router's disk for a restart. {@link #provision} then supplies its identity. */
    void rewind(int router, Change.Disk disk) throws IOException {
        if (disk == Change.Disk.KEPT) return;
        Path home = share.home(router);
        Files.deleteIfExists(home.resolve("router.key"));
        Files.deleteIfExists(home.resolve(PEERS));
        if (disk == Change.Disk.OLD && Files.exists(home.resolve(OLD_PEERS))) {
            Files.copy(home.resolve(OLD_PEERS), home.resolve(PEERS), StandardCopyOption.COPY_ATTRIBUTES);
        }
    }

    static List<Path> filesIn(Path directory) throws IOException {
        return everythingIn(directory).stream().filter(Files::isRegularFile).toList();
    }

    static void remove(Path directory) throws IOException {
        for (Path path : everythingIn(directory)) Files.delete(path);
    }

    private static List<Path> everythingIn(Path directory) throws IOException {
        if (Files.notExists(directory)) return List.of();
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.sorted(Comparator.reverseOrder()).toList();
        }
    }
}
