package org.hollowmere.fuzz;

import com.code_intelligence.jazzer.api.BugDetectors;
import java.io.IOException;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What Jazzer calls; {@code fuzz/run} starts it. */
public final class Fuzzer {
    private static @Nullable InputRunner runner;

    private Fuzzer() {}

    public static void fuzzerInitialize(String[] arguments) throws Exception {
        var kind = Targets.valueOf(arguments[0].toUpperCase(Locale.ROOT).replace('-', '_'));
        if (kind == Targets.LOGIN_PROXY) {
            // Jazzer takes any connection that it was not told to expect for a forged request.
            var _ = BugDetectors.allowNetworkConnections(
                    (host, _) -> host.equals("localhost") || host.equals("127.0.0.1"));
        }
        runner = new InputRunner(kind);
    }

    public static void fuzzerTestOneInput(byte[] bytes) throws Exception {
        Objects.requireNonNull(runner).feed(bytes);
    }

    public static void fuzzerTearDown() throws IOException {
        Objects.requireNonNull(runner).close();
    }
}
