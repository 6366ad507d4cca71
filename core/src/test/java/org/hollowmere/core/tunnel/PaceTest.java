package org.hollowmere.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
    @Test
    void onlyATunnelThatIsFullAndCarriesLittleCrawls() {
        assertThat(crawls(200, true)).isTrue();
        assertThat(crawls(200, false)).as("a quiet one").isFalse();
        assertThat(crawls(20, true)).as("a busy one").isFalse();
    }

    private static boolean crawls(long millisPerCell, boolean full) {
        var pace = new Pace(0);
        boolean crawled = false;
        for (long now = 0; now < 20_000; now += millisPerCell) {
            pace.onCell();
            crawled |= pace.hasCrawled(now, full);
        }
        return crawled;
    }
}
