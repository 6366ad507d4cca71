package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hollowmere.cleaner.Samples.bytesOf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.attachment.FileChanged;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class CopyBudgetTest {
    private final List<Screening> made = new ArrayList<>();

    @Test
    void beyondItOneCopyAtATimeIsInMemory() throws IOException {
        var budget = new CopyBudget(bytesOf(page("one")).length);
        made.removeFirst().close();
        var kept = new ArrayList<Screening>();
        for (String word : List.of("one", "two", "six", "ten")) kept.add(budget.keep(page(word), () -> page(word)));
        assertThat(inMemory()).isEqualTo(2);

        assertThat(bytesOf(kept.get(1))).asString(UTF_8).contains("two");
        assertThat(bytesOf(kept.get(2))).asString(UTF_8).contains("six");
        assertThat(bytesOf(kept.get(0))).asString(UTF_8).contains("one");
        assertThat(inMemory()).isEqualTo(2);
    }

    @Test
    void aCopyThatComesOutOtherwiseIsNotGiven() throws IOException {
        var budget = new CopyBudget(0);
        Screening kept = budget.keep(page("one"), () -> page("two"));
        budget.makeRoom();

        assertThatThrownBy(() -> bytesOf(kept)).isInstanceOf(FileChanged.class);
        assertThat(inMemory()).isZero();
    }

    @Test
    void aCleaningThatFailsIsNotBlamedOnTheFile() throws IOException {
        var budget = new CopyBudget(0);
        Screening first = page("one");
        Screening kept = budget.keep(first, () -> new Screening(first.report(), first.version(), List.of()));
        budget.makeRoom();

        assertThatThrownBy(() -> bytesOf(kept)).hasMessage("cleaning it again has failed");
    }

    private Screening page(String word) throws IOException {
        made.add(Samples.screen(("<html><p>" + word).getBytes(UTF_8)));
        return made.getLast();
    }

    private int inMemory() {
        int count = 0;
        for (Screening screening : made) {
            try {
                bytesOf(screening);
                count++;
            } catch (IOException _) {
                // It has been freed.
            }
        }
        return count;
    }
}
