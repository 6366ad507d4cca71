package org.hollowmere.daemon.config;

import java.nio.file.Path;
import java.util.List;
import org.hollowmere.daemon.serve.Service;
import org.hollowmere.newsroom.host.Notifier;
import org.jspecify.annotations.Nullable;

/**
 * What a router offers to programs that know nothing of Hollowmere, and to a newsroom. A port that is null stays shut.
 *
 * @param allowedUsers who may use SOCKS, SAM and the console, besides the router's own user
 * @param newsroomHost the file with the host key, if the router is one of a newsroom's hosts
 * @param mailHost the same, for a group of mail hosts
 * @param newsroomRelay whether such a router relays for others all the same
 */
public record AppSettings(
        @Nullable Integer socksPort,
        @Nullable Integer samPort,
        List<String> allowedUsers,
        @Nullable Integer consolePort,
        List<Service> services,
        @Nullable Path newsroomHost,
        boolean newsroomRelay,
        int newsroomQuotaMib,
        @Nullable String newsroomNotify,
        int newsroomNotifyHour,
        @Nullable Path mailHost,
        int mailHostQuotaMib) {
    public static final int DEFAULT_NEWSROOM_QUOTA_MIB = 51_200;
    public static final int DEFAULT_MAIL_HOST_QUOTA_MIB = 51_200;
    public static final AppSettings NONE = new AppSettings(
            null,
            null,
            List.of(),
            null,
            List.of(),
            null,
            false,
            DEFAULT_NEWSROOM_QUOTA_MIB,
            null,
            Notifier.DEFAULT_HOUR,
            null,
            DEFAULT_MAIL_HOST_QUOTA_MIB);

    boolean needDestinations() {
        return socksPort != null || publishAddresses();
    }

    boolean publishAddresses() {
        return samPort != null || !services.isEmpty() || newsroomHost != null || mailHost != null;
    }
}
