package org.hollowmere.daemon.config;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.daemon.traffic.MonthlyCap;
import org.jspecify.annotations.Nullable;

/**
 * What the operator chose for one router, from options and the configuration file.
 *
 * @param bootstrap a file of contact cards; a router that has saved peers needs none
 * @param client whether it only dials out, under a new identity at each start
 * @param relay whether it was asked to relay; {@link Role} says whether it does
 * @param publicLocation whether anyone may know where its destinations are
 * @param mailQuotaMib the most disk that each mailbox may fill with messages, and again with their keys
 * @param bridge a file of bridges' cards, through which alone it reaches the network
 * @param sleepMillis as in {@link RouterConfig}
 */
public record Settings(
        Path data,
        InetSocketAddress listen,
        @Nullable Path bootstrap,
        boolean testnet,
        boolean client,
        boolean relay,
        boolean publicLocation,
        FloodfillPolicy floodfill,
        int upKbit,
        int maxTunnels,
        int maxGuards,
        int maxAddresses,
        int mailQuotaMib,
        AppSettings apps,
        @Nullable Path bridge,
        @Nullable MonthlyCap monthlyCap,
        long sleepMillis,
        NetworkSettings network) {
    public static final int DEFAULT_PORT = 7470;
    public static final int DEFAULT_MAIL_QUOTA_MIB = 2048;

    /** With no bridge, cap, sleep or network file of its own. */
    public Settings(
            Path data,
            InetSocketAddress listen,
            @Nullable Path bootstrap,
            boolean testnet,
            boolean client,
            boolean relay,
            boolean publicLocation,
            FloodfillPolicy floodfill,
            int upKbit,
            int maxTunnels,
            int maxGuards,
            int maxAddresses,
            int mailQuotaMib,
            AppSettings apps) {
        this(
                data,
                listen,
                bootstrap,
                testnet,
                client,
                relay,
                publicLocation,
                floodfill,
                upKbit,
                maxTunnels,
                maxGuards,
                maxAddresses,
                mailQuotaMib,
                apps,
                null,
                null,
                RouterConfig.NO_SLEEP,
                NetworkSettings.NONE);
    }

    /** A relay with a small cap is not promoted. */
    public FloodfillPolicy floodfillWithinCap() {
        return monthlyCap == null || monthlyCap.allowsFloodfill() ? floodfill : FloodfillPolicy.NEVER;
    }

    /** A router of a private network, with defaults for all else. */
    public static Settings testnet(Path data, InetSocketAddress listen, Path bootstrap, boolean floodfill, int upKbit) {
        return new Settings(
                data,
                listen,
                bootstrap,
                true,
                false,
                true,
                true,
                FloodfillPolicy.of(floodfill),
                upKbit,
                RouterConfig.DEFAULT_MAX_TUNNELS,
                RouterConfig.DEFAULT_MAX_GUARDS,
                RouterConfig.SHARED_MEMORY,
                DEFAULT_MAIL_QUOTA_MIB,
                AppSettings.NONE);
    }
}
