package org.hollowmere.mail.hosts;

import java.time.Duration;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;

/** The records of a mailbox that no floor erases. Readers list them with the facts. */
public final class Marks {
    /** Its version is when a file that may have been a copy last moved here. */
    static final Name RESTORED = new Name(Section.MARKS, Position.START.withCount(1));

    /** What earlier releases stored has been written as facts. */
    static final Name UPGRADED = new Name(Section.MARKS, Position.START.withCount(2));

    /** The same, but by the word of only two hosts. */
    static final Name UPGRADED_AT_TWO = new Name(Section.MARKS, Position.START.withCount(3));

    /** Its version is {@link #countdownTo} the time at which the upgrade began, so the first try's stays. */
    static final Name UPGRADE_BEGAN = new Name(Section.MARKS, Position.START.withCount(4));
    /** Hosts refuse a move's mark after this, since floors, which stay two days behind, may then pass its letters. */
    public static final long MOVE_ENDS_WITHIN_MILLIS = Duration.ofDays(1).toMillis();

    private Marks() {}

    /** That which ends the move that has brought a record. */
    public static Name endOfMove(Position record) {
        return new Name(Section.MARKS, record.withNumber(0));
    }

    /** With a day to spare for clocks. */
    static boolean isTooLateToEnd(Position move, long now) {
        return now - 1000 * move.began() >= 2 * MOVE_ENDS_WITHIN_MILLIS;
    }

    /** It is its own inverse. */
    static long countdownTo(long time) {
        return (1L << 62) - time;
    }
}
