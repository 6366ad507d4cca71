package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.hollowmere.newsroom.admin.Administration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RenewCommandTest {
    private final Path stick;

    RenewCommandTest(@TempDir Path stick) {
        this.stick = stick;
        assertThat(Main.run("newsroom", "init", "The Courier", "--dir=" + stick))
                .isZero();
    }

    @Test
    void aRefusedRenewalReleasesNothing() throws Exception {
        byte[] before = Files.readAllBytes(stick.resolve("roster"));

        assertThat(Main.run("newsroom", "renew", "--release-overdue", "--days=9999", "--dir=" + stick))
                .isOne();

        assertThat(stick.resolve("roster")).hasBinaryContent(before);
    }

    @Test
    void aReleaseThatAWrongClockDatedAheadGoesAtTheNextChange() throws Exception {
        int today = (int) LocalDate.now(ZoneOffset.UTC).toEpochDay();
        Administration.edit(stick, today + 90, admin -> admin.renewAndReleaseOverdue(35, 30));
        assertThat(Administration.open(stick, today).roster().lastRelease()).contains(today + 90);

        assertThat(Main.run("newsroom", "renew", "--dir=" + stick)).isZero();

        assertThat(Administration.open(stick, today).roster().lastRelease()).isEmpty();
    }
}
