package org.hollowmere.newsroom.upgrade;

import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.RosterEntry.Statement;
import org.hollowmere.store.group.Seating;
import org.hollowmere.text.Problem;

/** An administrator's folder of an earlier release, as the entries and seatings that say the same. */
public interface EarlierFolder {
    NewsroomId newsroom();

    /** Whether its file {@code roster} is of today's version already. */
    boolean isMigrated() throws Problem;

    /** Before that file is replaced, since a migration may have to be done again from the hosts' roster. */
    void keepRosters() throws Problem;

    List<Statement> statements(int today);

    List<Seating> seatings(Seed root) throws Problem;

    /** The highest number that a host has had, even one that was removed. */
    int lastHostNumber() throws Problem;
}
