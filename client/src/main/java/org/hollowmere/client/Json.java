package org.hollowmere.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonParser.NumberType;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The lines of the application socket, as maps. Values are strings, longs, doubles, booleans, lists and maps; a null
 * reads as if it were absent, and a {@code byte[]} is written as base64. An {@code id} is read without loss, since a reply
 * must repeat it: nulls within it are kept, and so are the digits of its numbers.
 */
public final class Json {
    /** Apart, so that code which only makes objects, as the web page does, needs no Jackson. */
    private static final class Factories {
        static final JsonFactory ANY = factory(StreamReadConstraints.builder());

        /** A parsed token takes dozens of bytes, and a factory remembers thousands of the names that it has read. */
        static final JsonFactory REQUESTS =
                factory(StreamReadConstraints.builder().maxTokenCount(1024).maxNameLength(256));

        private static JsonFactory factory(StreamReadConstraints.Builder limits) {
            return JsonFactory.builder()
                    .streamReadConstraints(limits.maxNestingDepth(16).build())
                    .build();
        }
    }

    /** A value that is ready to be written. It takes far less memory than its maps and lists would. */
    public static final class Encoded {
        private final byte[] text;

        public Encoded(Object value) {
            byte[] line = toLine(value);
            text = Arrays.copyOf(line, line.length - 1);
        }

        public int length() {
            return text.length;
        }
    }

    /** A number as it was written. */
    private record Numeral(String text) {}

    private Json() {}

    /** An object with these names and values, in this order. */
    public static Map<String, Object> object(Object... namesAndValues) {
        var object = new LinkedHashMap<String, Object>();
        for (int i = 0; i < namesAndValues.length; i += 2) {
            object.put((String) namesAndValues[i], namesAndValues[i + 1]);
        }
        return object;
    }

    /** Reads one object. If that fails, {@code fields} has those that came before the mistake. */
    public static void read(byte[] bytes, int offset, int length, Map<String, Object> fields) throws IOException {
        readObject(Factories.ANY.createParser(bytes, offset, length), fields);
    }

    /** As {@link #read}, within the limits that a router sets to a request. */
    public static void readRequest(byte[] bytes, int offset, int length, Map<String, Object> fields)
            throws IOException {
        readObject(Factories.REQUESTS.createParser(bytes, offset, length), fields);
    }

    /** The object and a newline. */
    public static byte[] line(Map<String, ?> object) {
        return toLine(object);
    }

    private static void readObject(JsonParser in, Map<String, Object> fields) throws IOException {
        try (in) {
            if (in.nextToken() != JsonToken.START_OBJECT) throw new IOException("not an object");
            readFields(in, fields, false);
            if (in.nextToken() != null) throw new IOException("more than one object");
        }
    }

    private static byte[] toLine(Object value) {
        var bytes = new ByteArrayOutputStream(128);
        try (JsonGenerator out = Factories.ANY.createGenerator(bytes)) {
            write(value, out);
            out.writeRaw('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private static Map<String, Object> readFields(JsonParser in, Map<String, Object> fields, boolean exact)
            throws IOException {
        for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
            Object value = readValue(in, in.nextToken(), exact || name.equals("id"));
            if (value != null || exact) fields.put(name, value);
        }
        return fields;
    }

    private static @Nullable Object readValue(JsonParser in, JsonToken token, boolean exact) throws IOException {
        return switch (token) {
            case START_OBJECT -> readFields(in, new LinkedHashMap<>(), exact);
            case START_ARRAY -> readList(in, exact);
            case VALUE_STRING -> in.getText();
            case VALUE_NUMBER_INT ->
                in.getNumberType() == NumberType.BIG_INTEGER ? new Numeral(in.getText()) : in.getLongValue();
            case VALUE_NUMBER_FLOAT -> exact ? new Numeral(in.getText()) : in.getDoubleValue();
            case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
            default -> null;
        };
    }

    private static List<Object> readList(JsonParser in, boolean exact) throws IOException {
        var list = new ArrayList<>();
        for (JsonToken token = in.nextToken(); token != JsonToken.END_ARRAY; token = in.nextToken()) {
            Object value = readValue(in, token, exact);
            if (value != null || exact) list.add(value);
        }
        return list;
    }

    private static void write(@Nullable Object value, JsonGenerator out) throws IOException {
        if (value instanceof Map<?, ?> object) {
            out.writeStartObject();
            for (Map.Entry<?, ?> field : object.entrySet()) {
                out.writeFieldName((String) field.getKey());
                write(field.getValue(), out);
            }
            out.writeEndObject();
        } else if (value instanceof Collection<?> list) {
            out.writeStartArray();
            for (Object element : list) write(element, out);
            out.writeEndArray();
        } else if (value instanceof Numeral numeral) {
            out.writeNumber(numeral.text);
        } else if (value instanceof Encoded encoded) {
            out.writeRawValue(new String(encoded.text, StandardCharsets.UTF_8));
        } else {
            out.writeObject(value);
        }
    }
}
