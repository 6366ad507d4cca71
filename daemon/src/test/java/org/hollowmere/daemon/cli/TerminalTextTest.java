package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.testing.Seeds;
import org.hollowmere.text.Wrapping;
import org.jline.utils.WCWidth;
import org.junit.jupiter.api.Test;

class TerminalTextTest {
    @Test
    void linesAreWrappedBetweenWordsAndTablesKeepTheirColumns() {
        assertThat(Wrapping.layOut("ada: one two three four\n\n| a\tb\n| ccc\td\n", "| ", 16))
                .isEqualTo("ada: one two\n| three four\n\n| a     b\n| ccc   d\n");
    }

    @Test
    void noRowReachesTheLastColumnOrLacksItsMarginAndNothingIsLost() {
        var random = new SplittableRandom(Seeds.of(1));
        List<String> pieces = List.of("a", " ", "\t", "\u00a0", "\u3000", "я", "漢", "😀", "\u0301", "\u2764\ufe0f");
        for (int round = 0; round < 2_000; round++) {
            var text = new StringBuilder("ada:");
            for (int i = random.nextInt(8); i > 0; i--)
                text.repeat(pieces.get(random.nextInt(pieces.size())), random.nextInt(90));
            int columns = random.nextInt(5, 200);

            List<String> rows =
                    Wrapping.layOut(text.toString(), "| ", columns).lines().toList();

            assertThat(rows)
                    .allMatch(row -> !row.contains("\t")
                            && row.codePoints().map(WCWidth::wcwidth).sum() < columns);
            assertThat(rows.subList(1, rows.size())).allMatch(row -> row.startsWith("| "));
            assertThat(String.join("", rows).replaceAll("[| ]", ""))
                    .isEqualTo(text.toString().replaceAll("[\t ]", ""));
        }
    }
}
