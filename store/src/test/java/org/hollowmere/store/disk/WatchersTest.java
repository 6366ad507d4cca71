package org.hollowmere.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.record.Tag;
import org.junit.jupiter.api.Test;

class WatchersTest {
    private final Watchers watchers = new Watchers();
    private final List<CompletableFuture<Void>> held = new ArrayList<>();

    @Test
    void aRecordEndsOnlyTheWatchesOfItsBoxAndKind() {
        add(SampleRecords.KIND, SampleRecords.BOX);
        add(SampleRecords.KIND + 1, SampleRecords.BOX);
        add(SampleRecords.KIND, box(9));

        watchers.onStored(SampleRecords.record(1));

        assertThat(held).map(CompletableFuture::isDone).containsExactly(true, false, false);
    }

    @Test
    void aBoxsOldestWatchMakesWay() {
        for (int i = 0; i <= Watchers.MAX_PER_BOX; i++) add(SampleRecords.KIND, SampleRecords.BOX);

        assertThat(held.stream().filter(CompletableFuture::isDone).toList()).isEqualTo(held.subList(0, 1));
    }

    @Test
    void aFullHostHoldsNoMoreUntilOneHasEnded() {
        for (int i = 0; i <= Watchers.MAX_WATCHERS; i++) add(SampleRecords.KIND, box(i));
        assertThat(held.size()).isEqualTo(Watchers.MAX_WATCHERS);

        held.getFirst().complete(null);
        add(SampleRecords.KIND, box(-1));

        assertThat(held.size()).isEqualTo(Watchers.MAX_WATCHERS + 1);
    }

    @Test
    void oneAccountCannotKeepAnothersWatchesOut() {
        Tag strangers = box(-1);
        for (int i = 0; i < Watchers.MAX_WATCHERS; i++) watch(i, strangers).ifPresent(held::add);

        CompletableFuture<Void> tenants = watch(-2, box(-2)).orElseThrow();

        assertThat(held.getFirst()).isDone();
        assertThat(watch(-3, strangers)).isEmpty();
        assertThat(tenants).isNotDone();
    }

    private Optional<CompletableFuture<Void>> watch(long box, Tag account) {
        return watchers.add(Selection.of(List.of(SampleRecords.KIND), List.of(box(box))), account);
    }

    private static Tag box(long number) {
        return new Tag(SampleRecords.id(number).reveal());
    }

    private void add(int kind, Tag box) {
        Optional<CompletableFuture<Void>> due = watchers.add(Selection.of(List.of(kind), List.of(box)), box);
        due.ifPresent(held::add);
    }
}
