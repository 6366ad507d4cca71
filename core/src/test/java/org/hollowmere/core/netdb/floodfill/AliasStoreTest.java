package org.hollowmere.core.netdb.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.hollowmere.core.netdb.record.AliasSlot;
import org.hollowmere.core.netdb.record.AliasSlot.Entry;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

class AliasStoreTest {
    private final SplittableRandom random = new SplittableRandom(Seeds.of(1));
    private final Timers timers = new Timers(0);
    private final AliasStore aliasStore = new AliasStore(timers);
    private final AliasSlot slot = new AliasSlot(anyId());
    private final Entry truth = new Entry(anyId());

    @Test
    void noFloodRemovesAnEntryThatIsRenewed() {
        aliasStore.put(slot, truth);
        for (int minute = 1; minute < 30; minute++) {
            for (int i = 0; i < 2 * AliasSlot.MAX_ENTRIES; i++) aliasStore.put(slot, new Entry(anyId()));
            for (int i = 0; i < 2 * AliasStore.MAX_SLOTS; i++) aliasStore.put(new AliasSlot(anyId()), truth);
            timers.advance(minute * 60_000L);

            assertThat(aliasStore.get(slot)).contains(truth).hasSizeLessThanOrEqualTo(AliasSlot.MAX_ENTRIES);
            assertThat(aliasStore.put(slot, truth)).isTrue();
        }
        assertThat(aliasStore.describe()).hasSizeLessThan(AliasStore.MAX_SLOTS + AliasSlot.MAX_ENTRIES);
    }

    @Test
    void aSlotThatSquattersFilledFirstOpensOnlyOnceTheyStop() {
        for (int i = 0; i < AliasSlot.MAX_ENTRIES; i++) aliasStore.put(slot, new Entry(anyId()));
        assertThat(aliasStore.put(slot, truth)).isFalse();

        timers.advance(AliasStore.KEEP_MILLIS);
        assertThat(aliasStore.put(slot, truth)).isTrue();
        assertThat(aliasStore.get(slot)).containsExactly(truth);
    }

    @Test
    void itIsUnsureForAMinuteAfterRefusingASlot() {
        for (int i = 0; i < AliasStore.MAX_SLOTS; i++) aliasStore.put(new AliasSlot(anyId()), truth);
        assertThat(aliasStore.isOverrun()).isFalse();
        assertThat(aliasStore.put(slot, truth)).isFalse();
        assertThat(aliasStore.isOverrun()).isTrue();
        timers.advance(60_000);
        assertThat(aliasStore.isOverrun()).isFalse();
    }

    private byte[] anyId() {
        return Bytes.random(random, Id.SIZE);
    }
}
