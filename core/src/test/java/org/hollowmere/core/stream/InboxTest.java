package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.stream.Inbox.Fate;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Test;

class InboxTest {
    private final Intake intake = new Intake();

    @Test
    void messagesThatAreBegunAndNeverFinishedDoNotShutOutAShortOne() throws Malformed {
        for (int size = Frame.MAX_SIZE; size > Piece.MAX_BYTES; size /= 2) {
            while (beginOnANewStream(size) == Fate.NEW) {}
        }
        assertThat(beginOnANewStream(Piece.MAX_BYTES + 1)).isEqualTo(Fate.NO_ROOM);
        assertThat(beginOnANewStream(Piece.MAX_BYTES)).isEqualTo(Fate.NEW);
    }

    private Fate beginOnANewStream(int size) throws Malformed {
        return new Inbox(intake, () -> {}).add(new Piece(0, size, 0, new byte[Piece.length(size, 0)]), 0);
    }
}
