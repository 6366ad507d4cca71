package org.hollowmere.core.wire;

import java.util.List;

/** Designs under comparison, chosen with -Dhollowmere.trial=NAME,NAME. This goes when the comparison is over. */
public final class Trial {
    private static final List<String> CHOSEN =
            List.of(System.getProperty("hollowmere.trial", "").split(",", -1));

    /** Builds that fail get no answer, and the owner tries again at once, several at a time, remembering nothing. */
    public static final boolean SILENT_BUILDS = CHOSEN.contains("silent-builds");
    /** Explicit answers and a budget, but one try at a time. */
    public static final boolean SERIAL_BUILDS = CHOSEN.contains("serial-builds");

    public static final boolean SPARE_TUNNELS = CHOSEN.contains("spare-tunnels");
    public static final boolean STANDING_LEASES = CHOSEN.contains("standing-leases");
    public static final boolean WITHDRAW_AT_RENEWAL = CHOSEN.contains("withdraw-at-renewal");
    public static final boolean WITHDRAW_AT_ONCE = CHOSEN.contains("withdraw-at-once");
    public static final boolean FOUR_REPLICAS = CHOSEN.contains("four-replicas");
    public static final boolean SIXTEEN_REPLICAS = CHOSEN.contains("sixteen-replicas");
    public static final boolean FRONTS_ANYWHERE = CHOSEN.contains("fronts-anywhere");
    public static final boolean NO_COPIES = CHOSEN.contains("no-copies");
    public static final boolean ALWAYS_COPY = CHOSEN.contains("always-copy");
    public static final boolean NO_LINK_REPAIR = CHOSEN.contains("no-link-repair");
    public static final boolean NO_KEEPALIVES = CHOSEN.contains("no-keepalives");
    public static final boolean LOOPS = CHOSEN.contains("loops");
    public static final boolean HASH_CHAIN = CHOSEN.contains("hash-chain");

    private Trial() {}
}
