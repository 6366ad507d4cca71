package org.hollowmere.newsroom.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.wire.DecryptionKey;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.EncryptionKey;
import org.junit.jupiter.api.Test;

class KeyDirectoryTest {
    private static final int WEEK = Days.week(Example.DAY);

    @Test
    void aHigherRosterRemovesAJournalistWhicheverComesFirst() throws Exception {
        var newer = new KeyDirectory(Example.withoutBen(), List.of());
        for (KeyDirectory merged :
                List.of(newer.merge(Example.directory()), Example.directory().merge(newer))) {
            assertThat(merged.recipients(Example.DAY)).containsOnlyKeys(Example.ada());
        }
    }

    @Test
    void aHigherGenerationReplacesAPrekey() throws Exception {
        EncryptionKey fresh = new DecryptionKey(Example.seed(20)).publicKey();
        var replaced = new KeyDirectory(
                Example.directory().roster(),
                List.of(WeeklyPrekey.sign(Example.NEWSROOM, Example.ADA, WEEK, 1, fresh)));
        WeeklyPrekey winner = replaced.merge(Example.directory())
                .prekey(Example.ada().id(), WEEK)
                .orElseThrow();
        assertThat(winner.key().sameAs(fresh)).isTrue();
    }

    @Test
    void aHostCannotSwapInItsOwnKeyOrRoster() throws Exception {
        Roster roster = Example.directory().roster();
        EncryptionKey own = new DecryptionKey(Example.HOST).publicKey();
        byte[] signature =
                WeeklyPrekey.sign(Example.NEWSROOM, Example.HOST, WEEK, 9, own).signature();
        var inAdasName = new WeeklyPrekey(Example.ada().id(), WEEK, 9, own, signature);
        var fromElsewhere = WeeklyPrekey.sign(NewsroomId.of(Example.HOST), Example.ADA, WEEK, 9, own);
        var ownEntries = new ArrayList<RosterEntry>();
        for (RosterEntry entry : roster.entries()) ownEntries.add(RosterEntry.sign(Example.HOST, entry.statement()));
        Roster selfSigned = Roster.of(NewsroomId.of(Example.HOST), ownEntries).orElseThrow();
        for (KeyDirectory forged : List.of(
                new KeyDirectory(roster, List.of(inAdasName)),
                new KeyDirectory(roster, List.of(fromElsewhere)),
                new KeyDirectory(selfSigned, List.of()),
                new KeyDirectory(Roster.of(Example.NEWSROOM, ownEntries).orElseThrow(), List.of()))) {
            byte[] bytes = Encoding.bytesOf(forged::write);
            assertThatThrownBy(() -> KeyDirectory.read(new WireReader(bytes), Example.NEWSROOM))
                    .isInstanceOf(Malformed.class);
        }
        var stranger =
                new KeyDirectory(roster, List.of(WeeklyPrekey.sign(Example.NEWSROOM, Example.HOST, WEEK, 0, own)));
        assertThat(stranger.recipients(Example.DAY)).isEmpty();
    }

    @Test
    void aNameCannotHideOrReorderText() {
        String reversed = "Ada" + Character.toString(0x202e);
        assertThatThrownBy(() -> Example.roster(1, new Journalist(Example.ada().id(), reversed)))
                .isInstanceOf(Malformed.class);
    }
}
