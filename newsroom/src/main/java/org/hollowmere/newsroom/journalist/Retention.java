package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.hollowmere.newsroom.format.FetchMark;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.journalist.SeenItems.Seen;
import org.hollowmere.newsroom.journalist.SeenItems.State;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.platform.Today;
import org.hollowmere.text.Problem;

/**
 * Hosts keep a letter past its date until a desk has released it with a {@link FetchMark}. So a desk releases what it has, and
 * erases a key only once it knows that no letter for that key is waiting.
 */
record Retention(JournalistStore desk, HostGroup hosts) {
    /** Hosts that cannot be read must not keep a key alive for ever, so it is erased once a desk has tried for this long after its date. */
    static final int MAX_OVERDUE_DAYS = 365;

    /** @param fetched what is known of a fetch that began {@code then}, or of one that failed */
    void eraseAfter(Assurance fetched, Today then) throws Problem, IOException {
        // If a clock has gone back since, the check has just published keys for that earlier time.
        int day = Math.min(then.earliest(), hosts.today().earliest());
        CheckedWeeks checked = CheckedWeeks.add(desk.vault(), day);
        int until = switch (fetched) {
            case ALL -> day;
            // The third host may be the only honest one that has a letter.
            case CONFIRMED -> checked.triedSince(day, Roster.MAX_RETENTION_DAYS);
            default -> checked.triedSince(day, MAX_OVERDUE_DAYS);
        };
        desk.keyring().eraseExpired(until);
        desk.inbox().seen().forgetExpired(until, Math.min(until, day - MAX_OVERDUE_DAYS));
    }

    /**
     * Releases the letters that the desk has with their files, which also ends the hosts' daily notice. One that it cannot open
     * is never released: nothing tells junk from a tip for a colleague, a removed desk or a backup.
     */
    void release(Roster roster, Predicate<ItemId> among) throws Problem, IOException {
        Inbox inbox = desk.inbox();
        Today today = hosts.today();
        Set<ItemId> lackingFiles = inbox.lackingFiles(today.earliest()).stream()
                .map(ThreadIndex.Entry::id)
                .collect(Collectors.toSet());
        var released = new HashMap<ItemId, Seen>();
        inbox.seen().all().forEach((id, seen) -> {
            boolean isDue = switch (seen.state()) {
                case OPENED, NOT_RECORDED -> !lackingFiles.contains(id) && !inbox.mayBeUnopened(id);
                case UNOPENED, RELEASED, DELETED -> false;
            };
            if (isDue && among.test(id)) released.put(id, seen.as(State.RELEASED));
        });
        var marks = new ArrayList<NewsroomRecord>();
        released.forEach((id, seen) -> marks.add(mark(roster, id, seen.expires(), today)));
        if (hosts.write(marks).isAtLeast(Assurance.CONFIRMED)) {
            released.keySet().removeIf(id -> inbox.seen().isIn(State.DELETED, id));
            inbox.seen().put(released);
        }
    }

    /** One of our own, which no desk may come to fetch. */
    void releaseErasure(Roster roster, Item erasure) throws Problem {
        if (roster.hiringOf(desk.profile().journalist().id()).isEmpty()) return;
        var _ = hosts.write(List.of(mark(roster, erasure.id(), erasure.header().expires(), hosts.today())));
    }

    /** A mark outlasts these tombstones, and then shows that a host which lacks the letter has erased it. */
    void onErased(Roster roster, List<Tombstone> letters) throws Problem {
        Today today = hosts.today();
        var marks = new ArrayList<NewsroomRecord>();
        for (Tombstone letter : letters) {
            ItemId id = letter.item(hosts.newsroom());
            if (!desk.inbox().seen().isIn(State.RELEASED, id))
                marks.add(mark(roster, id, letter.header().expires(), today));
        }
        // Hosts that have no room for marks must still be able to confirm a deletion.
        var _ = hosts.write(marks);
    }

    private NewsroomRecord mark(Roster roster, ItemId letter, int expires, Today today) {
        RosterEntry hiring = roster.hiringOf(desk.profile().journalist().id()).orElseThrow();
        return new NewsroomRecord.Fetched(
                hiring, FetchMark.sign(hosts.newsroom(), desk.profile().key(), letter, expires, today.network()));
    }
}
