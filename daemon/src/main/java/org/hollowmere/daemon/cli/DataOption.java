package org.hollowmere.daemon.cli;

import java.io.File;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.hollowmere.daemon.config.NameFile;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.node.system.OperatingSystem;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** Which router a command is about. */
final class DataOption {
    /** The home of the .deb's user, which is also its service's data directory. */
    private static final String SERVICE_HOME = "/var/lib/hollowmere";

    private static final String NO_HOME = "~";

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

    /** The address that a short name stands for. Other text is returned as it is. */
    String resolve(String nameOrAddress) throws Problem {
        return NameFile.isName(nameOrAddress) ? NameFile.in(directory()).addressOf(nameOrAddress) : nameOrAddress;
    }

    /** For a user who has none, the JVM names "?", and data would then go wherever the command was run. */
    static String home(Map<String, String> environment) {
        return Stream.of(environment.getOrDefault("HOME", ""), System.getProperty("user.home"))
                .filter(home -> new File(home).isAbsolute())
                .findFirst()
                .orElse(NO_HOME);
    }

    /** Refuses a command that would use a folder in a home that does not exist. */
    static void checkHome(CommandLine command) {
        for (ArgSpec argument : command.getCommandSpec().args()) {
            if (argument.getValue() instanceof Path path && path.startsWith(NO_HOME)) {
                String name = argument instanceof OptionSpec option ? option.longestName() : argument.paramLabel();
                throw new ParameterException(
                        command, "This user has no home folder. Set HOME, or give " + name + " a full path.");
            }
        }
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
