package org.hollowmere.lab.history;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The form in which a history is kept and checked: gzipped JSON, one event a line, fields in the schema's order. */
final class JsonLines {
    static final String SUFFIX = ".jsonl.gz";
    private static final int BUFFER = 1 << 16;
    private static final JsonFactory JSON = new JsonFactory().setRootValueSeparator(null);
    private static final Map<String, Kind> KINDS =
            Arrays.stream(Kind.values()).collect(Collectors.toMap(Kind::code, kind -> kind));

    private JsonLines() {}

    static void write(Events events, Path file) throws IOException {
        try (JsonGenerator out = JSON.createGenerator(new QuickGzip(Files.newOutputStream(file)))) {
            for (Table table : events.tables()) write(table, out);
        }
    }

    private static void write(Table table, JsonGenerator out) throws IOException {
        List<Field> fields = table.kind().fields();
        var names = fields.stream().map(f -> new SerializedString(f.name())).toList();
        var code = new SerializedString(Kind.code(table.kind()));
        for (int row = 0; row < table.size(); row++) {
            out.writeStartObject();
            out.writeFieldName("event");
            out.writeString(code);
            for (int column = 0; column < fields.size(); column++) {
                out.writeFieldName(names.get(column));
                List<String> spellings = fields.get(column).spellings();
                if (spellings.isEmpty()) out.writeNumber(table.get(row, column));
                else out.writeRawValue(spellings.get(table.getInt(row, column)));
            }
            out.writeEndObject();
            out.writeRaw('\n');
        }
    }

    static Events read(Path file) throws IOException {
        var events = new Events();
        long[] row = new long[Kind.WIDEST];
        try (JsonParser in = JSON.createParser(new GZIPInputStream(Files.newInputStream(file), BUFFER))) {
            while (in.nextToken() != null) {
                expect(in, "event");
                Kind kind = KINDS.get(in.nextTextValue());
                if (kind == null) throw new JsonParseException(in, "unknown event in " + file);
                for (int column = 0; column < kind.fields().size(); column++) {
                    row[column] = value(in, kind.fields().get(column));
                }
                if (in.nextToken() != JsonToken.END_OBJECT) throw new JsonParseException(in, "extra field in " + file);
                events.add(kind, row);
            }
        }
        return events;
    }

    private static long value(JsonParser in, Field field) throws IOException {
        expect(in, field.name());
        JsonToken token = in.nextToken();
        if (field.spellings().isEmpty()) return in.getLongValue();
        int index = field.spellings().indexOf(token.isBoolean() ? in.getText() : '"' + in.getText() + '"');
        if (index < 0) throw new JsonParseException(in, "unknown " + field.name());
        return index;
    }

    private static void expect(JsonParser in, String name) throws IOException {
        if (!name.equals(in.nextFieldName())) throw new JsonParseException(in, "expected " + name);
    }

    private static final class QuickGzip extends GZIPOutputStream {
        QuickGzip(OutputStream out) throws IOException {
            super(out, BUFFER);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
