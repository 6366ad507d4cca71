package org.hollowmere.newsroom.journalist;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;
import org.hollowmere.core.wire.Id;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.SeenTips;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.journalist.Repeats.Copies;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

class UnknownOrderTest {
    private static final ThreadId THREAD = new ThreadId(new byte[Id.SIZE]);
    private static final int RETENTION = 30;

    private final SplittableRandom random = new SplittableRandom(Seeds.of(1));

    /** As they were written. They arrive in any order. */
    private final List<Entry> written = new ArrayList<>();

    private int lastTag;

    @Test
    void aTipIsInItsTruePlaceUnlessThatIsShownAsUnknown() {
        for (int thread = 0; thread < 5_000; thread++) {
            written.clear();
            for (int visit = 0, day = 0; visit < 4; visit++, day += random.nextInt(4) / 3) visit(day);

            List<Copies> shown = Repeats.in(written);
            for (int i = 0; i < shown.size(); i++) {
                if (!shown.get(i).orderUnknown())
                    assertThat(shown.get(i).last()).isSameAs(written.get(i));
            }
        }
    }

    @Test
    void soItIsIfPagesStayOpenWhileTipsAreDeleted() {
        for (int thread = 0; thread < 20_000; thread++) {
            written.clear();
            // Each page knows the tip with the highest number that it has read or sent.
            var pages = new HashMap<Integer, Entry>();
            for (int step = 0; step < 8; step++) {
                int page = random.nextInt(4);
                for (Entry tip : written) {
                    if (random.nextInt(3) == 0)
                        pages.merge(page, tip, BinaryOperator.maxBy(Comparator.comparingInt(Entry::number)));
                }
                Entry last = pages.get(page);
                var seen = new ArrayList<>(List.of(SeenTips.NAMES_LAST_SHOWN));
                if (last != null) seen.add(last.id());
                write(0, last == null ? 0 : last.number() + 1, Set.of(), seen);
                pages.put(page, written.getLast());
                if (random.nextInt(4) == 0) written.removeIf(_ -> random.nextInt(4) > 0);
            }

            List<Copies> shown = Repeats.in(written);
            for (int i = 0; i < shown.size(); i++) {
                if (!shown.get(i).orderUnknown())
                    assertThat(shown.get(i).last()).isSameAs(written.get(i));
            }
        }
    }

    @Test
    void theDoubtEndsWithTheDay() {
        for (int number : List.of(0, 0, 1)) write(0, number, Set.of(), List.of());
        for (int number : List.of(2, 3)) write(1, number, Set.of(), List.of());

        assertThat(Repeats.in(written)).map(Copies::orderUnknown).containsExactly(true, true, true, false, false);
    }

    @Test
    void numbersThatStartAgainAfterAnExpiryOrADeletionRaiseNoDoubt() {
        for (int number : List.of(0, 1)) write(0, number, Set.of(), List.of());
        for (int number : List.of(0, 1)) write(RETENTION, number, Set.of(Mark.DELETED_ELSEWHERE), List.of());
        for (int number : List.of(0, 1)) write(RETENTION + 1, number, Set.of(), List.of());

        assertThat(Repeats.in(written)).noneMatch(Copies::orderUnknown);
    }

    /** It sees some of the earlier tips, and gets a receipt for some of its own. */
    private void visit(int day) {
        int number = written.stream()
                .filter(_ -> random.nextBoolean())
                .mapToInt(tip -> tip.number() + 1)
                .max()
                .orElse(0);
        var seen = new ArrayList<ItemId>();
        for (int tips = random.nextInt(3); tips > 0; tips--) {
            write(day, number, Set.of(), seen);
            if (random.nextBoolean()) {
                seen.clear();
                number++;
            }
            seen.add(written.getLast().id());
        }
    }

    private void write(int day, int number, Set<Mark> marks, List<ItemId> seen) {
        var id = new ItemId(ByteBuffer.allocate(Id.SIZE).putInt(++lastTag).array());
        written.add(new Entry(
                id,
                THREAD,
                day,
                day + RETENTION,
                number,
                0,
                random.nextLong(),
                false,
                marks,
                null,
                0,
                SeenTips.of(seen),
                0,
                0,
                ""));
    }
}
