package org.hollowmere.core.netdb;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.tunnel.Essentials;
import org.hollowmere.core.tunnel.Exposure;
import org.hollowmere.core.tunnel.Label;

/**
 * One lookup of an alias. It asks the nearest floodfills first, then all that could have it, and takes any true entry.
 */
final class AliasSearch {
    /** Enough for a new destination to build its first tunnels as well. */
    private static final long GIVE_UP_MILLIS = 20_000;

    private static final long SLACK_MILLIS = 450;
    private static final long NOT_READY_RETRY_MILLIS = 100;

    private final Essentials essentials;
    private final FloodfillTable table;
    private final Errands errands;
    private final Alias alias;
    private final Predicate<Address> isNamed;
    private final Aliases.Answer answer;
    private final Set<RouterId> saidNo = new HashSet<>();
    private final Exposure exposure = new Exposure();
    private final Timer timer;
    private final long startedAt;
    private int rounds;
    private int candidates;

    AliasSearch(
            Essentials essentials,
            FloodfillTable table,
            Errands errands,
            Alias alias,
            Predicate<Address> isNamed,
            Aliases.Answer answer) {
        this.essentials = essentials;
        this.table = table;
        this.errands = errands;
        this.alias = alias;
        this.isNamed = isNamed;
        this.answer = answer;
        startedAt = essentials.now();
        timer = essentials.timers().timer(this::round);
        timer.after(0);
    }

    void fail(Lookups.Failure failure) {
        timer.cancel();
        answer.onFailed(failure);
    }

    private void round() {
        if (rounds > 1 && 2 * saidNo.size() > candidates) {
            fail(Lookups.Failure.NOT_FOUND);
        } else if (essentials.now() - startedAt >= GIVE_UP_MILLIS) {
            fail(rounds == 0 ? Lookups.Failure.NOT_READY : Lookups.Failure.TIMEOUT);
        } else {
            long patience = essentials.time().isSure()
                    ? ask(DailyKeys.day(essentials.time().now()))
                    : 0;
            if (patience > 0 || rounds > 0) rounds++;
            timer.after(rounds == 0 ? NOT_READY_RETRY_MILLIS : patience + rounds * SLACK_MILLIS);
        }
    }

    /** Says how long the replies should take, or 0 if nobody could be asked. */
    private long ask(long day) {
        var slot = AliasSlot.of(essentials.crypto(), alias, day);
        List<RouterCard> homes = errands.nearest(
                table, slot.revealPrefix(), rounds == 0 ? Publication.REPLICAS : AliasPublisher.MOST_HOMES);
        candidates = homes.size();
        long patience = 0;
        for (int i = 0; i < homes.size(); i++) {
            RouterCard home = homes.get(i);
            Errands.Way way = saidNo.contains(home.id()) ? null : errands.way(exposure, rounds + i, home);
            if (way == null) continue;
            ReturnAddress replyTo = errands.awaitReply(way, reply -> onReply(home, day, reply));
            errands.send(way, home, new Request.FindAlias(slot, replyTo), Label.of(Label.Purpose.ALIAS));
            patience = Math.max(patience, Math.max(1, way.expectedMillis()));
        }
        return patience;
    }

    private void onReply(RouterCard home, long day, Reply reply) {
        if (!timer.isSet() || !(reply instanceof Reply.AliasEntries(List<AliasSlot.Entry> entries))) return;
        for (AliasSlot.Entry entry : entries) {
            Address claimed = entry.claimedAddress(essentials.crypto(), alias, day);
            if (isNamed.test(claimed)) {
                timer.cancel();
                answer.onFound(claimed);
                return;
            }
        }
        saidNo.add(home.id());
    }
}
