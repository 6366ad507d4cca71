package org.hollowmere.daemon.sam;

import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * The options with which an I2P application keeps some visitors out. Only staying unpublished is offered here. To ignore another, like the options
 * for tuning, would serve everyone while the application believes otherwise.
 */
final class AccessOptions {
    private static final Set<String> OFF = Set.of("", "0", "false");

    /** Of keys in lower case. A list of clients or of destinations counts even if its switch is missing. */
    private static final Set<String> PREFIXES = Set.of(
            "i2cp.enableaccesslist",
            "i2cp.enableblacklist",
            "i2cp.accesslist",
            "i2cp.encryptleaseset",
            "i2cp.leasesetauthtype",
            "i2cp.leasesetblindedtype",
            "i2cp.leasesetclient.",
            "i2cp.leasesetsecret",
            "i2p.streaming.blacklist");

    private static final String ENCRYPTED_LEASE_SET = "5";

    private AccessOptions() {}

    static void refuseAny(Command command) throws SamError {
        for (Map.Entry<String, String> option : command.options().entrySet()) {
            if (restricts(
                    option.getKey().toLowerCase(Locale.ROOT), option.getValue().toLowerCase(Locale.ROOT))) {
                throw new SamError("access lists and encrypted lease sets are not supported, so anyone with the address"
                        + " could connect; remove those options, and check visitors in the application");
            }
        }
    }

    static boolean allowPublishing(Command command) {
        return command.options().entrySet().stream()
                .filter(option -> option.getKey().equalsIgnoreCase("i2cp.dontPublishLeaseSet"))
                .allMatch(option -> OFF.contains(option.getValue().toLowerCase(Locale.ROOT)));
    }

    private static boolean restricts(String key, String value) {
        if (key.equals("i2cp.leasesettype")) return value.equals(ENCRYPTED_LEASE_SET);
        return !OFF.contains(value) && PREFIXES.stream().anyMatch(key::startsWith);
    }
}
