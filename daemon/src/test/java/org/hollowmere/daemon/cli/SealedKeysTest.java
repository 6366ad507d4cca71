package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Test;

class SealedKeysTest {
    private static final byte[] KEYS = Bytes.ascii("the keys of a destination");

    @Test
    void onlyItsPassphraseOpensAnExport() throws Problem {
        byte[] file = SealedKeys.seal(KEYS, "caf\u00e9 noir");

        assertThat(file).asString().doesNotContain("destination");
        assertThat(SealedKeys.open(file, "cafe\u0301 noir")).isEqualTo(KEYS);
        assertThatThrownBy(() -> SealedKeys.open(file, "cafe noir")).hasMessageContaining("passphrase");
        assertThatThrownBy(() -> SealedKeys.open(Arrays.copyOf(file, 40), "caf\u00e9 noir"))
                .hasMessageContaining("damaged");
    }
}
