package org.hollowmere.daemon.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.hollowmere.daemon.config.ConfigFile;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Lets the file named by {@code --config} stand in for options that were not given. Its keys are the options of
 * {@code router} without their dashes, so a new option needs no code here. A list or a table fills an option that can
 * be repeated.
 */
final class ConfigDefaults implements IDefaultValueProvider {
    private @Nullable Map<String, Object> values;

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option)) return null;
        OptionSpec config = option.command().findOption("--config");
        if (config == null || !(config.getValue() instanceof Path file)) return null;
        if (values == null) values = load(file, option.command().commandLine());
        Object value = values.get(keyOf(option));
        if (value == null || (option.isMultiValue() && (value.equals(List.of()) || value.equals(Map.of()))))
            return null;
        String text = option.type() == Path.class ? path(value.toString(), file, option) : text(value);
        return text.replace("$", "$$"); // Or picocli would expand variables in it.
    }

    /** A relative path in the file means the same wherever the command is run from. */
    private static String path(String text, Path file, OptionSpec option) {
        if (text.isBlank()) {
            throw new ParameterException(
                    option.command().commandLine(),
                    "In the configuration file %s, '%s' is empty. Give a path, or remove the line."
                            .formatted(file, keyOf(option)));
        }
        Path path = Converters.path(text);
        if (path.toString().startsWith("~") || text.startsWith("$")) {
            throw new ParameterException(
                    option.command().commandLine(),
                    "In the configuration file %s, '%s' is a path that only a shell could expand. Write it out, or begin it with ~/ or ./."
                            .formatted(file, keyOf(option)));
        }
        return file.resolveSibling(path).toString();
    }

    private static Map<String, Object> load(Path file, CommandLine command) {
        Map<String, Object> read;
        try {
            read = ConfigFile.read(file);
        } catch (Problem e) {
            throw new ParameterException(command, e.getMessage());
        }
        var known = new TreeSet<String>();
        CommandSpec.forAnnotatedObject(new RouterCommand()).options().forEach(option -> known.add(keyOf(option)));
        known.remove("config");
        for (String key : read.keySet()) {
            if (known.contains(key)) continue;
            throw new ParameterException(
                    command,
                    "The configuration file %s has an unknown key, '%s'. The keys are: %s."
                            .formatted(file, key, String.join(", ", known)));
        }
        return read;
    }

    private static String keyOf(OptionSpec option) {
        return option.longestName().substring("--".length());
    }

    /** Several values are joined by commas, at which their option must split them. */
    private static String text(Object value) {
        return switch (value) {
            case List<?> list ->
                String.join(",", list.stream().map(String::valueOf).toList());
            case Map<?, ?> table -> text(List.copyOf(table.entrySet()));
            default -> value.toString();
        };
    }
}
