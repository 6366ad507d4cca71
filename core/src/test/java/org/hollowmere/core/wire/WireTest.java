package org.hollowmere.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WireTest {
    private static final byte[] FIELDS = HexFormat.of().parseHex("ff01fffefffffffd800000000000000100020708");

    @Test
    void fieldsAreBigEndianAndUnsigned() throws Malformed {
        var out = new WireWriter(1)
                .u8(255)
                .flag(true)
                .u16(65_534)
                .u32(0xfffffffdL)
                .i64(Long.MIN_VALUE + 1);
        assertThat(out.blob(new byte[] {7, 8}).toBytes()).isEqualTo(FIELDS);
        readFields(new WireReader(FIELDS));
    }

    @Test
    void everyTruncationIsMalformed() {
        for (int length = 0; length < FIELDS.length; length++) {
            var in = new WireReader(FIELDS, 0, length);
            assertThatThrownBy(() -> readFields(in)).isInstanceOf(Malformed.class);
        }
    }

    @Test
    void strayValuesAndTrailingBytesAreMalformed() {
        assertThatThrownBy(() -> new WireReader(new byte[] {2}).flag()).isInstanceOf(Malformed.class);
        assertThatThrownBy(() -> new WireReader(new byte[] {2}).oneOf(Internet.values()))
                .isInstanceOf(Malformed.class);
        assertThatThrownBy(() -> new WireReader(FIELDS).bytes(-1)).isInstanceOf(Malformed.class);
        assertThatThrownBy(() -> new WireReader(FIELDS).end("value")).isInstanceOf(Malformed.class);
    }

    @ParameterizedTest
    @CsvSource({"f,my", "fo,mzxq", "foo,mzxw6", "foob,mzxw6yq", "fooba,mzxw6ytb", "foobar,mzxw6ytboi"})
    void base32MatchesRfc4648(String plain, String encoded) throws Malformed {
        assertThat(Base32.encode(Bytes.ascii(plain))).isEqualTo(encoded);
        assertThat(Base32.decode(encoded)).isEqualTo(Bytes.ascii(plain));
    }

    @ParameterizedTest
    @ValueSource(strings = {"m", "mz", "mya", "m1", "my======"})
    void base32HasOneSpellingForEachValue(String text) {
        assertThatThrownBy(() -> Base32.decode(text)).isInstanceOf(Malformed.class);
    }

    private static void readFields(WireReader in) throws Malformed {
        assertThat(in.u8()).isEqualTo(255);
        assertThat(in.flag()).isTrue();
        assertThat(in.u16()).isEqualTo(65_534);
        assertThat(in.u32()).isEqualTo(0xfffffffdL);
        assertThat(in.i64()).isEqualTo(Long.MIN_VALUE + 1);
        assertThat(in.end(in.blob())).containsExactly(7, 8);
    }
}
