package org.hollowmere.daemon.config;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.toml.TomlFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.hollowmere.node.store.SmallFiles;
import org.hollowmere.text.Problem;

/** A TOML file of settings. A class of its own, so that a router without one never loads the parser. */
public final class ConfigFile {
    private static final int MAX_BYTES = 1 << 20;

    private ConfigFile() {}

    /** The values are strings, numbers, booleans, lists and maps. */
    public static Map<String, Object> read(Path file) throws Problem {
        String text = "";
        try {
            var bytes = ByteBuffer.wrap(SmallFiles.read(file, MAX_BYTES));
            text = StandardCharsets.UTF_8.newDecoder().decode(bytes).toString().replaceFirst("^\\uFEFF", "");
            // An object mapper would stay in the router's memory, and take 5 MB of it.
            try (JsonParser in = new TomlFactory().createParser(text)) {
                in.nextToken();
                return table(in);
            }
        } catch (JacksonException e) {
            int line = e.getLocation() == null ? 0 : e.getLocation().getLineNr();
            throw new Problem(
                    "The configuration file " + file + " is not valid TOML" + (line > 0 ? " at line " + line : "")
                            + ": " + e.getOriginalMessage() + "." + nameOddCharacter(text, line),
                    "Each line looks like: up-kbit = 8000, or: listen = \"0.0.0.0:7470\".");
        } catch (CharacterCodingException _) {
            throw new Problem(
                    "The configuration file " + file
                            + " is not in UTF-8. It may be in UTF-16, which some editors call Unicode.",
                    "Save it again, and choose the encoding UTF-8.");
        } catch (IOException e) {
            throw Problem.cannot("read the configuration file " + file, e, "Check the path given to --config.");
        }
    }

    private static Map<String, Object> table(JsonParser in) throws IOException {
        var table = new LinkedHashMap<String, Object>();
        for (String key = in.nextFieldName(); key != null; key = in.nextFieldName()) {
            in.nextToken();
            table.put(key, value(in));
        }
        return table;
    }

    private static Object value(JsonParser in) throws IOException {
        JsonToken token = in.currentToken();
        if (token == JsonToken.START_OBJECT) return table(in);
        if (token.isNumeric()) return in.getNumberValue();
        if (token.isBoolean()) return in.getBooleanValue();
        if (token != JsonToken.START_ARRAY) return in.getText();
        var list = new ArrayList<>();
        while (in.nextToken() != JsonToken.END_ARRAY) list.add(value(in));
        return list;
    }

    /** Such as a no-break space or a curly quote, which nobody can tell from the right one by looking. */
    private static String nameOddCharacter(String text, int line) {
        return text.lines()
                .skip(Math.max(0, line - 1))
                .limit(1)
                .flatMapToInt(String::codePoints)
                .filter(character -> character != '\t' && (character < ' ' || character > '~'))
                .mapToObj(odd -> " That line has the character U+%04X, %s.".formatted(odd, Character.getName(odd)))
                .findFirst()
                .orElse("");
    }
}
