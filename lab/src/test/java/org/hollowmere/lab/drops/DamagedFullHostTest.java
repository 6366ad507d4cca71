package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hollowmere.lab.machine.SimDisk;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One host's database is damaged while it is down. The two others have all its records. */
class DamagedFullHostTest {
    private static final int SECOND_PAGE = 4096;

    @Test
    void itServesAgainIfItHasRoomForASecondCopy() throws Exception {
        assertServesAgain(3);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/stalls-under-large-loads.md", withExceptions = AssertionError.class)
    void andIfItHasRoomForOnlyOne() throws Exception {
        assertServesAgain(0.5);
    }

    private static void assertServesAgain(double freeForEachByte) throws Exception {
        World.run(Seeds.of(1), world -> {
            World.Host host = world.hosts.getFirst();
            SimDisk disk = host.machine.disk();
            host.machine.kill();
            Path file = disk.folder().resolve("store.db");
            try (var database = new RandomAccessFile(file.toFile(), "rw")) {
                database.seek(SECOND_PAGE);
                database.write(0xff);
            }
            disk.setCapacity(disk.usedBytes() + (long) (freeForEachByte * Files.size(file)));

            host.start();
            world.sleep(600);

            assertThat(host.serves()).isTrue();
        });
    }
}
