package org.hollowmere.daemon.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.daemon.bytes.TestReactor;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LongLinesTest {
    @AutoClose
    private final TestReactor reactor = new TestReactor();

    private final LongLines longLines = new LongLines(1, reactor);
    private final List<String> heard = new ArrayList<>();

    private final class App implements LongLines.Connection {
        final String name;
        final LongLines turns;

        App(String name, LongLines turns) {
            this.name = name;
            this.turns = turns;
        }

        @Override
        public void onTurn() {
            heard.add(name + " reads");
        }

        @Override
        public void close() {
            heard.add(name + " is closed");
            turns.release(this);
        }
    }

    @Test
    void anUnfinishedLineKeepsItsTurnOnlyWhileNobodyWaits() {
        assertThat(longLines.request(new App("stalled", longLines))).isTrue();
        reactor.runFor(60_000);
        assertThat(longLines.request(new App("next", longLines))).isFalse();
        reactor.runFor(LongLines.LONGEST_TURN_SECONDS * 1_000 - 500);
        assertThat(heard).isEmpty();

        reactor.runFor(60_000);

        assertThat(heard).containsExactly("stalled is closed", "next reads");
    }

    @Test
    void noMoreAreClosedThanAreWaiting() {
        var twoTurns = new LongLines(2, reactor);
        for (String name : List.of("first", "second", "next")) twoTurns.request(new App(name, twoTurns));
        reactor.runFor(60_000);
        assertThat(heard).containsExactly("first is closed", "next reads");
    }
}
