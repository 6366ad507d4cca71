package org.hollowmere.lab.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.text.NumberFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A written {@code report.json}, as its readers put it into words and pictures. Paths are dotted. */
record Report(JsonNode json) {
    private static final Pattern SLOT = Pattern.compile("\\{([\\w.]+)(%?)}");

    JsonNode at(String path) {
        return json.at("/" + path.replace('.', '/'));
    }

    boolean has(String path) {
        return !at(path).isMissingNode();
    }

    /** Puts the figure in place of each {@code {path}}, or as a percentage for {@code {path%}}. */
    String fill(String template) {
        return SLOT.matcher(template).replaceAll(slot -> {
            JsonNode value = at(slot.group(1));
            boolean percent = !slot.group(2).isEmpty() && value.isNumber();
            return Matcher.quoteReplacement(percent ? number(100 * value.asDouble()) + "%" : text(value));
        });
    }

    String excused() {
        return at("excused").isEmpty() ? "none" : fill("{excused}");
    }

    long violations() {
        return at("violations").valueStream().mapToLong(JsonNode::asLong).sum();
    }

    String title() {
        return fill("{scenario}: {mode}, {routers} routers");
    }

    static String text(JsonNode value) {
        if (value.isNumber()) return number(value.asDouble());
        if (value.isObject()) {
            if (value.isEmpty()) return "none";
            return value.propertyStream()
                    .map(each -> each.getKey() + " " + text(each.getValue()))
                    .collect(Collectors.joining(", "));
        }
        return value.isNull() ? "∞" : value.asText();
    }

    /** Whole from 100 up, and to three digits below. */
    static String number(double value) {
        NumberFormat format = NumberFormat.getInstance(Locale.ROOT);
        double size = Math.abs(value);
        format.setMaximumFractionDigits(size == 0 ? 0 : Math.clamp(2 - (long) Math.floor(Math.log10(size)), 0, 6));
        return format.format(value);
    }
}
