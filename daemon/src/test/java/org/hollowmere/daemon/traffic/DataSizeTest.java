package org.hollowmere.daemon.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataSizeTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "500GB",
                " 500 gb ",
                "500G",
                "500\u00a0GB",
                "500\u202fGb",
                "0.5TB",
                "0,5 TB",
                ".5T",
                "0.500 TB",
                "500 000 MB",
                "500 gigabytes",
                "500GB/month",
                "500 GB per month",
                "500 GB a month",
                "500GB/mo",
                "500_000_000_000 B",
                "５００ＧＢ"
            })
    void sizesAreReadAsPeopleTypeThem(String text) throws Malformed {
        assertThat(DataSize.parse(text)).isEqualTo(500_000_000_000L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2TiB", "2048 Gi", "2 tebibytes"})
    void binaryUnitsAreBinary(String text) throws Malformed {
        assertThat(DataSize.parse(text)).isEqualTo(2L << 40);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "500|no unit",
                "1,000 GB|thousands",
                "1.000GB|thousands",
                "100 Mbit|in bits",
                "1Gbps|in bits",
                "500 GX|unknown unit",
                "-5GB|not a number",
                "GB|not a number",
                "''|not a number",
                "500GB/day|not a number",
                "9999999999999999999TB|over 1000 PB"
            })
    void anythingElseIsRefusedWithItsCause(String text, String cause) {
        assertThatThrownBy(() -> DataSize.parse(text))
                .isInstanceOf(Malformed.class)
                .hasMessageContaining(cause);
    }
}
