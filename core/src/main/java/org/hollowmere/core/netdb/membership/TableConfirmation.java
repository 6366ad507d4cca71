package org.hollowmere.core.netdb.membership;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.Timer;

/**
 * Checks an unlisted router's first table with three of its floodfills, the <i>witnesses</i>, and drops what two of them
 * lack. Its introducers are known in advance, and honest ones repeat what is announced to them. So one machine could
 * otherwise give this router a floodfill that nobody else uses.
 */
final class TableConfirmation {
    private static final int WITNESSES = 3;
    private static final int TO_DROP = 2;

    /** Half of the floodfills may be dead, so more are asked at this interval. */
    private static final long ROUND_MILLIS = 700;

    /** Only one entry in so many is dropped, or two hostile witnesses could choose the table. */
    private static final int ENTRIES_PER_DROP = 8;

    private final Environment env;
    private final FloodfillTable table;
    private final KnownPeers peers;
    private final Consumer<Contact> ask;
    private final Runnable onDone;
    private final Timer next;

    /** The subnets that have answered, or whose answer is awaited. */
    private final Set<Long> asked = new HashSet<>();

    private final Set<Long> heard = new HashSet<>();
    /** How many witnesses lack each. A floodfill is the same while its key and endpoint are, since updates spread at once. */
    private final Map<Contact, Integer> lacked = new LinkedHashMap<>();

    private boolean done;

    /** @param ask must compare the whole table, and pass the outcome on to {@link #onAnswer} or {@link #onFailure} */
    TableConfirmation(Environment env, FloodfillTable table, KnownPeers peers, Consumer<Contact> ask, Runnable onDone) {
        this.env = env;
        this.table = table;
        this.peers = peers;
        this.ask = ask;
        this.onDone = onDone;
        next = env.timers().timer(this::round);
    }

    void start() {
        next.after(0);
    }

    boolean isDone() {
        return done;
    }

    void onAnswer(Contact witness, MembershipSync.Answer answer) {
        if (!answer.caughtUp()) onFailure(witness);
        if (done || !answer.caughtUp() || !heard.add(table.subnet(witness.endpoint()))) return;
        answer.buckets().forEach((bucket, theirs) -> {
            for (RouterInfo ours : table.inBucket(bucket)) {
                Contact router = ours.contact().withoutZeroRttKey();
                if (theirs.stream()
                        .noneMatch(named -> named.contact().withoutZeroRttKey().equals(router)))
                    lacked.merge(router, 1, Integer::sum);
            }
        });
        concludeIfDecided();
    }

    void onFailure(Contact witness) {
        asked.remove(table.subnet(witness.endpoint()));
    }

    private void round() {
        next.after(ROUND_MILLIS);
        concludeIfDecided();
        if (done) return;
        peers.witnesses(FloodfillTable.SMALL).stream()
                .filter(witness -> !asked.contains(table.subnet(witness.endpoint())))
                .limit(WITNESSES)
                .toList()
                .forEach(witness -> {
                    asked.add(table.subnet(witness.endpoint()));
                    ask.accept(witness);
                });
    }

    private void concludeIfDecided() {
        boolean agreed = heard.size() >= TO_DROP && !lacked.containsValue(1);
        if (!agreed && heard.size() < Math.clamp(table.subnetCount(), 1, WITNESSES)) return;
        done = true;
        next.cancel();
        List<RouterInfo> unknown = table.all().stream()
                .filter(floodfill -> lacked.getOrDefault(floodfill.contact().withoutZeroRttKey(), 0) >= TO_DROP)
                .toList();
        env.sample(unknown, Math.ceilDiv(table.size(), ENTRIES_PER_DROP)).forEach(table::remove);
        onDone.run();
    }
}
