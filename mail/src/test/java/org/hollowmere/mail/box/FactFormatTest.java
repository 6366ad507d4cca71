package org.hollowmere.mail.box;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.Key;
import org.hollowmere.mail.facts.MessageName;
import org.hollowmere.mail.facts.Position;
import org.junit.jupiter.api.Test;

class FactFormatTest {
    private static final Position LETTER = Position.inDrop(1_800_000_000, -5, 7);
    private static final Key KEY = new Key(-1, 2, 3, true);

    @Test
    void everyFactReadsBackTheSame() throws Malformed {
        var copies = List.of(
                new Fact.Pick.Copy(1, KEY, null),
                new Fact.Pick.Copy(2, KEY, new MessageName(-9, 2)),
                new Fact.Pick.Copy(3, KEY, new MessageName(8, 3)));
        for (Fact fact : List.of(
                new Fact.Pick(LETTER, -9, (1L << 39) - 2, (1 << 24) - 1, copies),
                new Fact.Skip(LETTER, -9, List.of(new Fact.Skip.Range(0, 4), new Fact.Skip.Range(7, 7))),
                new Fact.Label(LETTER, "größe", -9, 4, 5),
                new Fact.Ack(List.of(new Fact.Ack.Entry(-9, 1, 2, true), new Fact.Ack.Entry(4, 5, 6, false))),
                new Fact.Done(List.of(KEY)))) {
            assertThat(FactFormat.parse(FactFormat.toItem(fact, () -> Position.START)))
                    .isEqualTo(fact);
        }
    }

    @Test
    void anAckThatRestedOnAGuessDoesNotCount() throws Exception {
        var sure = new Fact.Ack.Entry(4, 5, 6, true);
        var item = FactFormat.toItem(new Fact.Ack(List.of(sure, new Fact.Ack.Entry(7, 8, 9, true))), () -> LETTER);
        item.body()[item.body().length - 1] = 3;

        assertThat(FactFormat.parse(item)).isEqualTo(new Fact.Ack(List.of(sure)));
    }

    @Test
    void skipsOfOneLetterDoNotReplaceEachOtherAndStayWithItsMove() {
        Position move = Position.ofMove(1_800_000_000, 5);
        for (long seq = 0; seq < 50; seq++) {
            assertThat(skipAt(LETTER, seq)).isEqualTo(skipAt(LETTER, seq)).isNotEqualTo(skipAt(LETTER, seq + 1));
            assertThat(skipAt(LETTER, seq).isMoved()).isFalse();
            assertThat(skipAt(new Position(1, 2, 3), seq).isMoved()).isFalse();
            assertThat(skipAt(move.withNumber(1), seq).withNumber(0)).isEqualTo(move);
        }
    }

    private static Position skipAt(Position letter, long seq) {
        var skip = new Fact.Skip(letter, 1, List.of(new Fact.Skip.Range(seq, seq)));
        return FactFormat.toItem(skip, () -> Position.START).name().position();
    }
}
