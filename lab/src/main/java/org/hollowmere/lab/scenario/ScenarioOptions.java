package org.hollowmere.lab.scenario;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that change a scenario, as a mixin for every command that reads one. */
public final class ScenarioOptions {
    @Option(names = "--routers", paramLabel = "N", description = "Rescale the scenario to N routers.")
    private @Nullable String routers;

    @Option(names = "--duration", paramLabel = "S", description = "Run the traffic for S seconds.")
    private @Nullable String duration;

    @Option(names = "--seed", paramLabel = "K", description = "Use another seed.")
    private @Nullable Long seed;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Change any key, such as network.loss=0.02 or events.0.share=0.3.")
    private Map<String, String> settings = new LinkedHashMap<>();

    public Scenario read(Path file) throws BadScenario {
        return ScenarioReader.read(file, overrides());
    }

    /** With that seed, whatever the file and these options say. */
    public Scenario read(Path file, long otherSeed) throws BadScenario {
        Map<String, String> overrides = overrides();
        overrides.put("seed", Long.toString(otherSeed));
        return ScenarioReader.read(file, overrides);
    }

    /** The file and these options as shell words, for a command that replays the run. */
    public String arguments(Path file) {
        var words = new StringBuilder(quoted(file.toString()));
        overrides().forEach((key, value) -> words.append(" --set ").append(quoted(key + "=" + value)));
        return words.toString();
    }

    public OptionalLong seed() {
        return seed == null ? OptionalLong.empty() : OptionalLong.of(seed);
    }

    public boolean changesMoreThanSeed() {
        return routers != null || duration != null || !settings.isEmpty();
    }

    private Map<String, String> overrides() {
        Map<String, String> overrides = new LinkedHashMap<>(settings);
        if (routers != null) overrides.put("routers", routers);
        if (duration != null) overrides.put("duration_s", duration);
        if (seed != null) overrides.put("seed", seed.toString());
        return overrides;
    }

    private static String quoted(String word) {
        return word.matches("[\\w./=:-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
