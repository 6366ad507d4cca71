package org.hollowmere.daemon.cli;

import java.nio.file.Path;
import java.util.Map;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.node.system.OperatingSystem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which router a command is about. */
final class DataOption {
    /** The home of the .deb's user, which is also its service's data directory. */
    private static final String SERVICE_HOME = "/var/lib/hollowmere";

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "The router's data directory (default: ${DEFAULT-VALUE}).")
    private Path data = defaultDirectory();

    /** Read by {@link ConfigDefaults}. */
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "A TOML file whose keys are the options of `router`, without their dashes.")
    @Nullable
    Path config;

    DataDirectory directory() {
        return new DataDirectory(data);
    }

    static String home(Map<String, String> environment) {
        return environment.getOrDefault("HOME", System.getProperty("user.home"));
    }

    static Path defaultDirectory() {
        return defaultDirectory(System.getenv());
    }

    static Path defaultDirectory(Map<String, String> environment) {
        String home = home(environment);
        if (home.equals(SERVICE_HOME)) return Path.of(home);
        return OperatingSystem.current().dataFolder(environment, home).resolve("hollowmere");
    }
}
