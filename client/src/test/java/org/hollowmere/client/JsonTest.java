package org.hollowmere.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "9223372036854775808",
                "-9223372036854775809",
                "170141183460469231731687303715884105728",
                "1799161245.123456789012",
                "1e99999999999",
                "[1,null]",
                "{\"a\":null,\"b\":[{\"c\":null}]}"
            })
    void anIdIsWrittenAsItWasRead(String id) throws IOException {
        String line = "{\"id\":" + id + "}\n";

        assertThat(Json.line(read(line))).asString(UTF_8).isEqualTo(line);
    }

    @Test
    void aNumberThatIsTooLargeIsNoLongAndHidesNoLaterId() throws IOException {
        Map<String, Object> fields = read("{\"seq\":18446744073709551616,\"id\":9223372036854775807}");

        assertThat(fields).containsEntry("id", Long.MAX_VALUE);
        assertThat(fields.get("seq")).isNotInstanceOf(Long.class);
    }

    @Test
    void elsewhereANullIsAbsentAndAFractionIsADouble() throws IOException {
        assertThat(read("{\"id\":null,\"key\":null,\"list\":[null,0.5]}")).isEqualTo(Map.of("list", List.of(0.5)));
    }

    private static Map<String, Object> read(String line) throws IOException {
        var fields = new LinkedHashMap<String, Object>();
        Json.read(line.getBytes(UTF_8), 0, line.length(), fields);
        return fields;
    }
}
