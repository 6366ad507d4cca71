package org.hollowmere.daemon.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.router.RouterSetup;
import org.hollowmere.core.stream.memory.StreamPartitions;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.daemon.traffic.DataSize;
import org.hollowmere.daemon.traffic.MonthlyCap;
import org.hollowmere.node.BootstrapFile;
import org.hollowmere.node.network.NetworkFiles;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.BadSettings;
import org.hollowmere.text.Problem;

/**
 * Whether a router serves other routers, and whether it has destinations. Anyone can see a relay stop and start, and a
 * destination's peers see the same of it. So a router does both only if its location is no secret.
 *
 * <p>The role belongs to the data directory, which is a relay's once it has a router identity. If it could change, a
 * relay that left the lists would point at the address that came online just then.
 *
 * @param listed whether it is a relay or floodfill, or becomes one as soon as others can reach it
 * @param personal whether it is a client, because it was told to be or because it only visits sites
 * @param hidden whether the location of its addresses is a secret
 * @param maxAddresses as in {@link RouterConfig}; addresses whose location is no secret gain nothing by being kept apart
 */
public record Role(boolean listed, boolean personal, boolean hidden, boolean mayHaveDestinations, int maxAddresses) {
    public static final String WHY_NO_DESTINATIONS =
            "A relay opens no destinations: anyone can see it restart, and so find an address that is on it.";
    public static final String HOW_TO_HAVE_DESTINATIONS =
            "Leave the relay running, and use a second router, with another --data and no --relay, on another machine."
                    + " Or, if it is no secret where this machine's addresses are, start it with --public-location.";

    /** Refuses settings with which the router would give away where its destinations are. */
    public static Role of(Settings settings, DataDirectory directory, long heapBytes) throws Problem {
        boolean known = directory.hasRouterIdentity();
        boolean listed = isListed(settings, known);
        if (settings.monthlyCap() != null) checkCap(settings, listed);
        if (settings.sleepMillis() != RouterConfig.NO_SLEEP && settings.apps().needDestinations()) {
            throw new BadSettings(
                    "A router that sleeps cannot have --socks, --sam, --serve, --newsroom-host or --mail-host, which need the network all the time.",
                    "Use --client in place of --sleep, or run a second router with another --data.");
        }
        if (listed && settings.testnet() && !settings.publicLocation() && joinsRealNetwork(settings, directory)) {
            throw new BadSettings(
                    "This router would join a real network, where --testnet would make it a relay and so show where its addresses are. Nothing was changed.",
                    "Leave out --testnet, or use another --data and the testnet's own cards. If it is no secret where they are, add --public-location.");
        }
        if (settings.testnet() || settings.publicLocation())
            return new Role(listed, settings.client(), false, true, RouterConfig.SHARED_MEMORY);
        if (!listed && !known) {
            boolean personal = settings.client() || onlyVisits(settings.apps(), directory);
            return new Role(false, personal, true, true, maxAddresses(settings, heapBytes));
        }
        if (listed && !settings.apps().needDestinations() && !hasAddresses(directory))
            return new Role(true, false, false, false, RouterConfig.SHARED_MEMORY);
        if (!known)
            throw new BadSettings(
                    WHY_NO_DESTINATIONS,
                    "Leave out --relay and --floodfill, or give the relay another --data. If it is no secret where these addresses are, add --public-location.");
        throw new BadSettings(
                "%s is a relay's data directory, since it has a router.key. %s Nothing was changed."
                        .formatted(directory.root(), WHY_NO_DESTINATIONS),
                "If it is no secret where its addresses are, add --public-location. Otherwise move its folders destinations,"
                        + " mail and newsroom, and the options that use them, to another router. If it has not relayed"
                        + " for some days, as behind NAT, you can instead remove router.key.");
    }

    /** A router that neither relays nor is a client. */
    public static Role unlisted(Settings settings, long heapBytes) throws Problem {
        return new Role(false, false, true, true, maxAddresses(settings, heapBytes));
    }

    /** Whether it holds a destination's keys, or a newsroom's mail. */
    public static boolean hasAddresses(DataDirectory directory) throws Problem {
        return !directory.destinationNames().isEmpty()
                || Files.exists(directory.mailHostFolder())
                || Files.exists(directory.root().resolve("newsroom/host.db"));
    }

    /**
     * Whoever floods an address makes it build tunnels, and each middle hop that it draws learns a guard. An operator who has
     * raised the number of guards has chosen speed. See journal/bugs/flood-draws-middle-hops.md.
     */
    public int maxTunnelsPerAddress(Settings settings) {
        boolean limited = hidden && settings.maxGuards() == RouterConfig.DEFAULT_MAX_GUARDS;
        return limited ? RouterConfig.TUNNELS_OF_HIDDEN_ADDRESS : settings.maxTunnels();
    }

    /** It has been an unlisted router on the public internet, or one of its cards came with the program. */
    private static boolean joinsRealNetwork(Settings settings, DataDirectory directory) throws Problem {
        if (!directory.hasRouterIdentity() && RouterSetup.hasPublicPeers(directory.savedPeers())) return true;
        var crypto = new SodiumCrypto();
        if (settings.bootstrap() == null && settings.network().file() == null) return false;
        var cards = new ArrayList<>(BootstrapFile.readPackaged(crypto));
        NetworkFiles.packaged().ifPresent(file -> cards.addAll(file.listing().cards()));
        List<Endpoint> packaged = cards.stream()
                .map(card -> card.contact().endpoint())
                .filter(Internet.PUBLIC::mayDial)
                .toList();
        if (packaged.isEmpty()) return false;
        var named = new ArrayList<RouterInfo>();
        for (Path file : Arrays.asList(settings.bootstrap(), settings.network().file())) {
            if (file != null) named.addAll(BootstrapFile.read(file, crypto));
        }
        return named.stream().anyMatch(card -> packaged.contains(card.contact().endpoint()));
    }

    private static void checkCap(Settings settings, boolean listed) throws Problem {
        if (!listed) {
            throw new BadSettings(
                    "A monthly cap is kept by refusing others' tunnels, and this router does not relay.",
                    "Leave out --monthly-cap. To limit what the router itself sends, use --up-kbit.");
        }
        if (settings.floodfill() == FloodfillPolicy.ALWAYS && settings.floodfillWithinCap() == FloodfillPolicy.NEVER) {
            throw new BadSettings(
                    "A floodfill needs a monthly cap of at least " + DataSize.text(MonthlyCap.MIN_FLOODFILL_BYTES)
                            + ".",
                    "Raise --monthly-cap, or use --relay in place of --floodfill.");
        }
    }

    private static boolean onlyVisits(AppSettings apps, DataDirectory directory) throws Problem {
        return apps.socksPort() != null && !apps.publishAddresses() && !hasAddresses(directory);
    }

    /** The default is lowered to what a small heap holds, but a higher number that the operator gave is not. */
    private static int maxAddresses(Settings settings, long heapBytes) throws Problem {
        int most = StreamPartitions.mostAddresses(new MemoryPlan(heapBytes, false));
        if (settings.maxAddresses() <= Math.max(most, RouterConfig.DEFAULT_MAX_ADDRESSES))
            return Math.min(settings.maxAddresses(), most);
        throw new BadSettings(
                "The heap has room to keep only %d addresses apart.".formatted(most),
                "Allow 100 MB for each, as with HOLLOWMERE_JAVA_OPTS=-Xmx2g. Or set --max-addresses 0, if a stranger may learn that they are on one router.");
    }

    private static boolean isListed(Settings settings, boolean known) throws Problem {
        if (settings.client()) return false;
        if (settings.bridge() != null) {
            if (!settings.relay() && settings.floodfill() != FloodfillPolicy.ALWAYS) return false;
            throw new BadSettings(
                    "A router behind a bridge cannot relay, since nobody can reach it.",
                    "Leave out --relay and --floodfill, or --bridge.");
        }
        if (settings.floodfill() == FloodfillPolicy.ALWAYS) return true;
        // Sources dial relays, so a host that was one would hold a source's IP address when the tip arrives.
        if (settings.apps().newsroomHost() != null) return settings.apps().newsroomRelay();
        return settings.relay() || settings.testnet() || known;
    }
}
