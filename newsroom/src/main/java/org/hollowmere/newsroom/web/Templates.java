package org.hollowmere.newsroom.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.samskivert.mustache.Mustache;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.hollowmere.text.Text;

/** Fills in Mustache templates, named like {@code source/file}. They escape every value, and take their words from {@code t}. */
public final class Templates {
    private static final Mustache.Compiler COMPILER =
            Mustache.compiler().emptyStringIsFalse(true).withLoader(name -> new StringReader(source(name)));

    private Templates() {}

    public static String render(String name, Map<String, Object> values) {
        var all = new HashMap<>(values);
        all.put("t", Text.all());
        return COMPILER.compile(source(name)).execute(all);
    }

    public static String resource(String file) {
        try (InputStream in = requireNonNull(Templates.class.getResourceAsStream(file), file)) {
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String source(String name) {
        return resource("/org/hollowmere/newsroom/" + name + ".mustache");
    }
}
