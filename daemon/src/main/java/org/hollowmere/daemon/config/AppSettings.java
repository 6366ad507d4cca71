package org.hollowmere.daemon.config;

import java.util.List;
import org.hollowmere.daemon.serve.Service;
import org.jspecify.annotations.Nullable;

/** What a router offers to programs that know nothing of Hollowmere. A port that is null stays shut. */
public record AppSettings(
        @Nullable Integer socksPort,
        @Nullable Integer samPort,
        @Nullable Integer consolePort,
        List<Service> services) {
    public static final AppSettings NONE = new AppSettings(null, null, null, List.of());
}
