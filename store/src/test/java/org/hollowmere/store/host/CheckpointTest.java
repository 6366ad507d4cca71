package org.hollowmere.store.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.store.FakeBootMemory;
import org.hollowmere.store.disk.Fingerprint;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Platform;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckpointTest {
    private static final long NOW = 1_000_000;
    private static final Fingerprint OLD = new Fingerprint(1, 1, 1, 0, true);
    private static final Fingerprint NEW = new Fingerprint(2, 3, 4, 0, true);

    private final FakeBootMemory memory = new FakeBootMemory();
    private final View view = SeatKey.found(
                    "test", Seed.generate(Platform.current().random()), 3)
            .getFirst()
            .view();
    private final Checkpoint.RunState run = new Checkpoint.RunState(view, 7, NOW);
    private Checkpoint first;

    @BeforeEach
    void serve() throws IOException {
        first = openedOn(OLD);
        first.save(run);
    }

    @Test
    void aKillDuringACommitLeavesEitherDiskGood() throws IOException {
        first.onChange(OLD, NEW);
        byte[] atTheKill = memory.read();

        assertThat(openedOn(OLD).resumable(NOW)).contains(run);
        memory.write(atTheKill);
        assertThat(openedOn(NEW).resumable(NOW)).contains(run);
    }

    @Test
    void onceTheCommitHasEndedOnlyTheNewDiskIs() throws IOException {
        first.onChange(OLD, NEW);
        first.onChange(NEW, NEW);

        assertThat(openedOn(NEW).resumable(NOW)).contains(run);
        assertThat(openedOn(OLD).resumable(NOW)).isEmpty();
    }

    @Test
    void aProcessThatHasOpenedAnotherDiskEndsTheRunForGood() throws IOException {
        var _ = openedOn(NEW);

        assertThat(openedOn(OLD).resumable(NOW)).isEmpty();
    }

    @Test
    void nothingIsResumedBeforeTheDiskHasBeenSeen() throws IOException {
        assertThat(new Checkpoint(memory, view).resumable(NOW)).isEmpty();
    }

    private Checkpoint openedOn(Fingerprint disk) throws IOException {
        var checkpoint = new Checkpoint(memory, view);
        checkpoint.onChange(disk, disk);
        return checkpoint;
    }
}
