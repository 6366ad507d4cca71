package org.hollowmere.lab.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** One JSON object, read strictly: every error names its key, and a key that nobody asked for is an error. */
final class Fields {
    private static final double MAX_SECONDS = 1e8;

    private final JsonNode object;
    private final String prefix;
    private final Set<String> asked = new HashSet<>();

    interface Reader<T> {
        T read(Fields fields) throws BadScenario;
    }

    private Fields(JsonNode object, String prefix) {
        this.object = object;
        this.prefix = prefix;
    }

    /** {@code path} is empty for the whole file. */
    static <T> T read(JsonNode node, String path, Reader<T> reader) throws BadScenario {
        if (!node.isObject()) throw new BadScenario((path.isEmpty() ? "a scenario" : path) + " must be an object");
        var fields = new Fields(node, path.isEmpty() ? "" : path + ".");
        T value = reader.read(fields);
        for (var property : node.properties()) {
            if (!fields.asked.contains(property.getKey())) throw fields.error(property.getKey(), "is not a known key");
        }
        return value;
    }

    BadScenario error(String key, String problem) {
        return new BadScenario(prefix + key + " " + problem);
    }

    boolean has(String key) {
        return object.has(key);
    }

    JsonNode node(String key) throws BadScenario {
        if (!has(key)) throw error(key, "is missing");
        asked.add(key);
        return object.get(key);
    }

    String text(String key) throws BadScenario {
        if (!node(key).isTextual()) throw error(key, "must be a string");
        return node(key).asText();
    }

    boolean flag(String key) throws BadScenario {
        if (!node(key).isBoolean()) throw error(key, "must be true or false");
        return node(key).asBoolean();
    }

    double number(String key, double min, double max) throws BadScenario {
        JsonNode node = node(key);
        if (node.isNumber() && node.asDouble() >= min && node.asDouble() <= max) return node.asDouble();
        throw error(key, "must be a number from " + plain(min) + " to " + plain(max));
    }

    double number(String key, double min, double max, double ifAbsent) throws BadScenario {
        return has(key) ? number(key, min, max) : ifAbsent;
    }

    double share(String key) throws BadScenario {
        return number(key, 0, 1);
    }

    long whole(String key) throws BadScenario {
        JsonNode node = node(key);
        if (node.canConvertToExactIntegral() && node.canConvertToLong()) return node.asLong();
        throw error(key, "must be a whole number");
    }

    int whole(String key, int min, int max) throws BadScenario {
        number(key, min, max);
        return (int) whole(key);
    }

    /** Seconds in the file, milliseconds here. */
    long duration(String key) throws BadScenario {
        return Math.round(1000 * number(key, 0, MAX_SECONDS));
    }

    <E extends Enum<E>> E choice(String key, E[] options) throws BadScenario {
        List<String> names = Arrays.stream(options)
                .map(option -> option.name().toLowerCase(Locale.ROOT))
                .toList();
        int index = names.indexOf(text(key));
        if (index < 0) throw error(key, "must be one of " + String.join(", ", names));
        return options[index];
    }

    <T> T object(String key, Reader<T> reader) throws BadScenario {
        return read(node(key), prefix + key, reader);
    }

    <T> List<T> list(String key, Reader<T> reader) throws BadScenario {
        if (!node(key).isArray()) throw error(key, "must be a list");
        List<T> items = new ArrayList<>();
        for (JsonNode item : node(key)) items.add(read(item, prefix + key + "[" + items.size() + "]", reader));
        return List.copyOf(items);
    }

    <T extends Scenario.Shared> List<T> options(String key, Reader<T> reader) throws BadScenario {
        List<T> options = list(key, reader);
        if (options.stream().noneMatch(option -> option.share() > 0)) throw error(key, "needs a share above 0");
        return options;
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
