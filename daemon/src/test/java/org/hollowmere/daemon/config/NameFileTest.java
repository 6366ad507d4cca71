package org.hollowmere.daemon.config;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NameFileTest {
    private static final String PAPER = address(1);
    private static final String OTHER = address(2);

    private NameFile names;

    @BeforeEach
    void choose(@TempDir Path directory) {
        names = new NameFile(directory.resolve("names"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "paper %s",
                "\uFEFFPaper\t%s\r\n",
                "# Mine\r\n\r\n  paper = \"%s\"  # the daily\r\n",
                "paper\u00a0\u201c%s\u201d\r",
                "paper %1$s\npaper %1$S\n"
            })
    void aFileAsPeopleSaveItGivesTheAddress(String text) throws Exception {
        Files.writeString(names.file(), text.formatted(PAPER));

        assertThat(names.addressOf("PAPER")).isEqualTo(PAPER);
        assertThat(names.find("pape")).isEmpty();
    }

    @Test
    void anUnknownNameIsToldWhereNamesAreKept() {
        assertThatThrownBy(() -> names.addressOf("paper")).hasMessageContaining("not a name in " + names.file());
    }

    @Test
    void aNameWithTwoAddressesLeadsToNeither() throws Exception {
        Files.writeString(names.file(), "paper " + PAPER + "\nPAPER " + OTHER);

        assertThatThrownBy(() -> names.find("paper")).hasMessageContainingAll("Line 2", "second address");
    }

    @ParameterizedTest
    @ValueSource(strings = {"caf\u00e9 %s", "my paper %s", "%s secret", "secret", "secret a%s", "secret.org %s"})
    void aBadLineIsNamedAndNotQuoted(String line) throws Exception {
        Files.writeString(names.file(), "paper " + PAPER + "\n" + line.formatted(OTHER));

        assertThatThrownBy(() -> names.find("paper"))
                .hasMessageContaining("Line 2")
                .hasMessageNotContainingAny("secret", OTHER);
    }

    @Test
    void anotherEncodingIsNamed() throws Exception {
        Files.writeString(names.file(), "paper " + PAPER, UTF_16);

        assertThatThrownBy(() -> names.find("paper")).hasMessageContaining("not text in UTF-8");
    }

    private static String address(int filler) {
        byte[] seed = new byte[Seed.SIZE];
        Arrays.fill(seed, (byte) filler);
        return new Seed(seed).address(new SodiumCrypto()).revealText();
    }
}
