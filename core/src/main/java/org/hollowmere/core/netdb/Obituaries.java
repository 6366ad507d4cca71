package org.hollowmere.core.netdb;

import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.Expiring;
import org.hollowmere.core.time.Timers;

/**
 * Takes dead floodfills out of the table. One floodfill's word only raises a suspicion, which our own
 * ping settles.
 */
final class Obituaries {
    private static final int FIRST_AT_ONCE = 4;
    private static final int MOST_AT_ONCE = 64;
    /** So that an informant who lies costs us a few pings, not thousands. */
    private static final int MOST_FALSE_ALARMS = 4;

    /** Why floodfills are pinged. Unless a peer has reported them, silence counts only if someone else is heard meanwhile. */
    enum Cause {
        REPORT,
        ROUTINE,
        ALARM
    }

    private final Timers timers;
    private final Calls calls;
    private final FloodfillTable table;
    private final Set<RouterId> checking = new HashSet<>();
    private final Expiring<RouterId, Boolean> alive;
    /** Long enough for the news to reach whoever would tell us of them again. */
    private final Expiring<RouterId, RouterCard> justDead;
    /** Asked now and then, so that the halves of a partition find each other. */
    private final Expiring<RouterId, RouterCard> longDead;

    Obituaries(Timers timers, Calls calls, FloodfillTable table) {
        this.timers = timers;
        this.calls = calls;
        this.table = table;
        alive = new Expiring<>(timers, 4_000, 256);
        justDead = new Expiring<>(timers, 20_000, 2048);
        longDead = new Expiring<>(timers, 6 * 3_600_000, 32);
    }

    boolean justDied(RouterCard card) {
        RouterCard dead = justDead.get(card.id());
        return dead != null && dead.issuedAt() >= card.issuedAt();
    }

    List<RouterCard> longDead() {
        return longDead.values();
    }

    void onAlive(RouterId id) {
        justDead.remove(id);
        longDead.remove(id);
    }

    /** For a card that needs more than hearsay. */
    void admitIfAlive(RouterCard card) {
        if (justDied(card) || checking.size() >= MOST_AT_ONCE || !checking.add(card.id())) return;
        Pong.ask(calls, card.contact(), pong -> {
            checking.remove(card.id());
            if (pong == null || !pong.floodfill()) justDead.put(card.id(), card);
            else if (!table.isContested(card)) table.put(card);
        });
    }

    void bury(RouterCard card) {
        table.remove(card);
        justDead.put(card.id(), card);
        longDead.put(card.id(), card);
    }

    void check(List<RouterCard> suspects, Cause cause) {
        new Inquest(suspects.iterator(), cause).start();
    }

    /** The more of one informant's suspects turn out dead, the faster the rest are checked. */
    private final class Inquest {
        private final Iterator<RouterCard> suspects;
        private final Cause cause;
        private int falseAlarms;

        Inquest(Iterator<RouterCard> suspects, Cause cause) {
            this.suspects = suspects;
            this.cause = cause;
        }

        void start() {
            for (int i = table.isSmall() ? table.size() : FIRST_AT_ONCE; i > 0; i--) next();
        }

        void next() {
            while (suspects.hasNext() && falseAlarms < MOST_FALSE_ALARMS && checking.size() < MOST_AT_ONCE) {
                RouterCard card = suspects.next();
                if (alive.has(card.id()) || !card.equals(table.at(table.place(card))) || !checking.add(card.id())) {
                    continue;
                }
                long askedAt = timers.now();
                Pong.Listener listener = pong -> {
                    checking.remove(card.id());
                    if (pong != null || cause == Cause.REPORT || calls.heardSince(askedAt))
                        onVerdict(card, pong != null && pong.floodfill());
                };
                if (cause == Cause.ALARM) Pong.askAfresh(calls, card.contact(), listener);
                else Pong.ask(calls, card.contact(), listener);
                return;
            }
        }

        private void onVerdict(RouterCard card, boolean isAlive) {
            if (isAlive) {
                alive.put(card.id(), true);
                falseAlarms++;
            } else {
                bury(card);
                next();
                next();
            }
            next();
        }
    }
}
