package org.hollowmere.chat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.hollowmere.client.Json;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/** A line of a program's input. It names its own recipient, and its text is never taken for a command. */
sealed interface JsonOrder {
    record Say(String to, String text) implements JsonOrder {}

    record Command(@Nullable String to, String line) implements JsonOrder {}

    /** The program has dealt with that message. */
    record Ack(long message) implements JsonOrder {}

    static JsonOrder parse(String line) throws Problem {
        var fields = new HashMap<String, Object>();
        byte[] bytes = line.getBytes(StandardCharsets.UTF_8);
        try {
            Json.read(bytes, 0, bytes.length, fields);
        } catch (IOException _) {
            throw mistake("That line is not a JSON object");
        }
        if (has(fields, "to", "text")) return new Say(text(fields, "to"), text(fields, "text"));
        if (has(fields, "ack") && fields.get("ack") instanceof Long id) return new Ack(id);
        if (!has(fields, "command") && !has(fields, "to", "command")) throw mistake("That line has the wrong fields");
        String command = text(fields, "command");
        if (!command.matches("/[a-z][^\r\n]*")) throw mistake("A command is one line, and begins with a slash");
        return new Command(fields.containsKey("to") ? text(fields, "to") : null, command);
    }

    private static boolean has(Map<String, Object> fields, String... names) {
        return fields.keySet().equals(Set.of(names));
    }

    private static String text(Map<String, Object> fields, String name) throws Problem {
        if (fields.get(name) instanceof String text
                && StandardCharsets.UTF_8.newEncoder().canEncode(text)) return text;
        throw mistake("Its \"" + name + "\" is not a string of whole characters");
    }

    private static Problem mistake(String what) {
        return new Problem(
                what + ", so nothing was done.",
                "Write {\"to\": NAME, \"text\": TEXT}, {\"ack\": ID}, or {\"command\": COMMAND}, with \"to\" if it needs one.");
    }
}
