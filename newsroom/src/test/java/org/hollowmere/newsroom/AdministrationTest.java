package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.Publication;
import org.hollowmere.newsroom.format.Days;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdministrationTest {
    @Test
    void aRosterSignedByAComputerWhoseClockIsBehindIsNotPublished(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration behind = Administration.open(root.resolve("admin"), Days.of(newsroom.network.now()) - 35);
            behind.renew(35, 30);
            assertThatThrownBy(() -> Publication.give(behind.roster(), newsroom.dial()))
                    .hasMessageContaining("not published");
            assertThat(newsroom.dial().directory(0).roster().terms().number()).isOne();
        }
    }
}
