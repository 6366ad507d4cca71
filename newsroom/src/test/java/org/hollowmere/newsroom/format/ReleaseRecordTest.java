package org.hollowmere.newsroom.format;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.record.Tag;
import org.junit.jupiter.api.Test;

class ReleaseRecordTest {
    /** One of bac96f4a would take it for a forgery, and read no later removal. */
    @Test
    void noSourceOrDeskListsARelease() throws Exception {
        RosterEntry release =
                Example.signed(new RosterEntry.Release(Example.DAY)).getFirst();

        Tag box = new Records(Example.NEWSROOM)
                .entryOf(new NewsroomRecord.OfRoster(release))
                .box();

        assertThat(box)
                .isNotEqualTo(Tag.numbered(-1))
                .isNotIn(Records.directory(0, 9).boxes());
    }
}
