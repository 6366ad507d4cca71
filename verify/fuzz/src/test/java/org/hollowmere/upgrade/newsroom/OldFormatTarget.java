package org.hollowmere.upgrade.newsroom;

import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.store.wire.Encoding;

/** What earlier releases stored: rosters, a host's key and directory, and a desk's records. */
public final class OldFormatTarget implements Target {
    @Override
    public void run(Input in) throws Malformed {
        var newsroom = new NewsroomId(new byte[Id.SIZE]);
        int kind = in.below(8);
        var stored = new WireReader(in.rest());
        switch (kind) {
            case 0 -> use(OldRoster.read(stored));
            case 1 -> use(OldDirectory.read(stored, newsroom).roster());
            case 2 -> OldHostKey.parseAny(Encoding.armour("hollowmere:host-secret:", stored.rest()));
            case 3 -> new OldDesk().letter(stored);
            case 4 -> new OldDesk().prekey(stored);
            case 5 -> new OldDesk().labels(stored);
            case 6 -> new OldDesk().unsentReply(stored, newsroom);
            default -> new OldDesk().unsentTombstone(stored);
        }
    }

    private static void use(OldRoster roster) {
        if (roster.origin() == 0) throw new AssertionError("it looks like a newsroom that was not migrated");
        if (roster.hosts().isEmpty()) throw new AssertionError("it has no host");
        roster.removedKeys();
        roster.terms().hostNumbers();
    }
}
