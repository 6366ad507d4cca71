package org.hollowmere.core.netdb;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.tunnel.Essentials;

/** One lookup: it asks two floodfills at once, and walks outward from the key past those that are silent or say no. */
final class Search {
    private static final long GIVE_UP_MILLIS = 9_000;
    private static final int AT_ONCE = 2;
    private static final int MOST_ASKS = 32;
    private static final int FARTHEST = 24;
    /** For the three links between the tunnels, and a resend on one of them. */
    private static final long SLACK_MILLIS = 450;
    /** In a smaller network even the hottest key's homes carry less than four times their share. */
    private static final int FRONTS_FROM = 48;
    /** A key's fronts are the quarter of the floodfills whose places start with its first two bits. */
    private static final int FRONT_BITS = 2;

    private static final int ROUNDS_THROUGH_FRONTS = 2;
    private static final long SMALL_NETWORK_VERDICT_MILLIS = 3_000;

    enum Use {
        ENOUGH,
        WAIT_FOR_NEWER,
        USELESS
    }

    interface Listener {
        Use onRecord(LeaseRecord record, boolean othersAwaited);

        /** Asks it to make do with what it has heard; true if it could. */
        boolean settle();

        void onFailed(Lookups.Failure failure);
    }

    private final Essentials essentials;
    private final FloodfillTable table;
    private final Errands errands;
    private final BlindedKey key;
    private final Listener listener;
    private final List<RouterCard> homes;
    private final Set<RouterId> saidNotFound = new HashSet<>();
    private final List<Errands.Way> unanswered = new ArrayList<>(AT_ONCE);
    private final Timer timer;
    private final long startedAt;
    private int nextHome;
    private int asks;
    private int rounds;
    private boolean over;

    Search(Essentials essentials, FloodfillTable table, Errands errands, BlindedKey key, Listener listener) {
        this.essentials = essentials;
        this.table = table;
        this.errands = errands;
        this.key = key;
        this.listener = listener;
        this.startedAt = essentials.now();
        this.timer = essentials.timers().timer(this::round);
        homes = table.closest(key.revealPrefix(), FARTHEST);
        Collections.shuffle(homes.subList(0, Math.min(Publication.REPLICAS, homes.size())), essentials.random());
    }

    void round() {
        long age = essentials.now() - startedAt;
        boolean askedEveryone = nextHome >= homes.size() && age >= SMALL_NETWORK_VERDICT_MILLIS;
        if (askedEveryone && 2 * saidNotFound.size() > homes.size()) {
            fail(Lookups.Failure.NOT_FOUND);
        } else if (age >= GIVE_UP_MILLIS) {
            fail(asks == 0 ? Lookups.Failure.NOT_READY : Lookups.Failure.TIMEOUT);
        } else if (!listener.settle()) {
            if (rounds > 1) unanswered.forEach(Errands.Way::suspect);
            unanswered.clear();
            long patience = 0;
            for (int i = 0; i < AT_ONCE + Math.min(rounds / 2, 2); i++)
                patience = Math.max(patience, ask(rounds < ROUNDS_THROUGH_FRONTS));
            if (patience > 0) rounds++;
            timer.after(patience + SLACK_MILLIS);
        } else {
            stop();
        }
    }

    void stop() {
        over = true;
        timer.cancel();
    }

    /** Says how long the reply should take, or 0 if nobody could be asked. */
    private long ask(boolean throughFront) {
        for (int tried = 0; tried < homes.size() && asks < MOST_ASKS; tried++) {
            RouterCard home = homes.get((nextHome + tried) % homes.size());
            RouterCard front = throughFront && table.size() >= FRONTS_FROM
                    ? Objects.requireNonNullElse(
                            table.anyNear(key.revealPrefix(), FRONT_BITS, essentials.random()), home)
                    : home;
            Errands.Way way = saidNotFound.contains(home.id()) ? null : errands.way(asks, front, home);
            if (way == null) continue;
            nextHome += tried + 1;
            asks++;
            unanswered.add(way);
            ReturnAddress replyTo = errands.awaitReply(way, reply -> onReply(way, home, reply));
            errands.send(way, front, new Request.Lookup(key, table.place(home), replyTo));
            return Math.max(1, way.expectedMillis());
        }
        return 0;
    }

    private void onReply(Errands.Way way, RouterCard home, Reply reply) {
        if (over) return;
        unanswered.remove(way);
        if (reply instanceof Reply.Found(LeaseRecord record)
                && record.proof().key().equals(key)) {
            switch (listener.onRecord(record, !unanswered.isEmpty())) {
                case ENOUGH -> stop();
                case USELESS -> askInstead();
                case WAIT_FOR_NEWER -> {}
            }
        } else if (reply == Reply.Word.NOT_FOUND
                && saidNotFound.add(home.id())
                && saidNotFound.size() >= Publication.REPLICAS) {
            fail(Lookups.Failure.NOT_FOUND);
        } else {
            askInstead();
        }
    }

    /** At once, but only the first time round: floodfills that are all unsure must not be asked in a tight loop. */
    private void askInstead() {
        if (nextHome < homes.size() && saidNotFound.size() + unanswered.size() < Publication.REPLICAS) ask(false);
    }

    private void fail(Lookups.Failure failure) {
        stop();
        listener.onFailed(failure);
    }
}
