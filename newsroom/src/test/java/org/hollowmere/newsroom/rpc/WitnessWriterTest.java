package org.hollowmere.newsroom.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Test;

class WitnessWriterTest {
    private final WitnessStore store = WitnessStore.inMemory();
    private final List<Runnable> background = new ArrayList<>();
    private final WitnessWriter writer = new WitnessWriter(store, background::add);

    @Test
    void aSlowDiskIsGivenOnlyTheLatestAndNeverByTheRoutersThread() throws Problem {
        writer.offer(new byte[] {1});
        writer.offer(new byte[] {2});
        assertThat(store.load()).isEmpty();
        assertThat(background).hasSize(1);

        background.removeFirst().run();
        assertThat(store.load()).containsExactly(2);

        writer.offer(new byte[] {3});
        background.removeFirst().run();
        assertThat(store.load()).containsExactly(3);
    }

    @Test
    void aLateWriteDoesNotUndoWhatTheNextRouterHasSaved() throws Problem {
        writer.offer(new byte[] {1});
        writer.flush();
        assertThat(store.load()).containsExactly(1);

        store.save(new byte[] {2});
        background.forEach(Runnable::run);
        assertThat(store.load()).containsExactly(2);
    }
}
