package org.hollowmere.core.netdb.membership.gossip;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.Report;
import org.hollowmere.core.netdb.membership.relays.KnownPeers;
import org.hollowmere.core.netdb.membership.trust.TableJudge;
import org.hollowmere.core.netdb.membership.trust.TableJudge.Claim;
import org.hollowmere.core.netdb.membership.trust.TableJudge.Stage;
import org.jspecify.annotations.Nullable;

/** Collects the second opinions that the {@link TableJudge} needs, one from each subnet. */
final class QuorumReads {
    /** After this many verifiers have failed to answer, the judge decides without them. */
    private static final int MAX_ABSENT = 5;
    /** Half of the floodfills may be dead, so more witnesses are asked at this interval. */
    private static final long WITNESS_ROUND_MILLIS = 700;

    private final Environment env;
    private final FloodfillTable table;
    private final KnownPeers peers;
    private final SyncClient client;
    private final TableJudge judge;
    private final boolean unlisted;

    QuorumReads(
            Environment env,
            FloodfillTable table,
            KnownPeers peers,
            SyncClient client,
            TableJudge judge,
            boolean unlisted) {
        this.env = env;
        this.table = table;
        this.peers = peers;
        this.client = client;
        this.judge = judge;
        this.unlisted = unlisted;
    }

    /** Asks floodfills of the first table about the whole of it, until it is agreed. */
    void callWitnesses(Runnable onAgreed) {
        new Witnesses(onAgreed).round();
    }

    /** {@code whenDone} receives, possibly later, the number of router infos by which the table was behind. */
    void verify(Report report, IntConsumer whenDone) {
        Claim claim = judge.claimOf(report);
        int size = judge.sizeOf(claim);
        Claim open = judge.hear(claim);
        int settled = size - judge.sizeOf(open);
        if (!open.isEmpty()) new Verification(report, open, anyFloodfills(), 0, whenDone).askOrConclude();
        whenDone.accept(settled);
    }

    /**
     * Verifies what a router outside the table adds with other outsiders, since liars who have become the whole table would
     * deny it. Silent floodfills suggest that the table is dead, but silent outsiders are usual, so one must answer.
     */
    void verifyAgainst(List<Contact> outsiders, Report report) {
        var additions = new Claim(judge.claimOf(report).added(), List.of());
        if (!additions.isEmpty()) new Verification(report, additions, outsiders, 1, _ -> {}).askOrConclude();
    }

    private List<Contact> anyFloodfills() {
        int count = 2 + TableJudge.VERIFIERS + MAX_ABSENT;
        return unlisted ? peers.witnesses(count) : peers.floodfills(count);
    }

    private long subnet(Contact peer) {
        return table.subnet(peer.endpoint());
    }

    private final class Witnesses {
        private final Runnable onAgreed;
        /** The subnets that have answered, or whose answer is awaited. */
        private final Set<Long> asked = new HashSet<>();

        private final List<Report> heard = new ArrayList<>();

        Witnesses(Runnable onAgreed) {
            this.onAgreed = onAgreed;
        }

        void round() {
            tryToConclude();
            if (judge.stage() == Stage.AGREED) return;
            env.timers().after(WITNESS_ROUND_MILLIS, this::round);
            int enough = asked.size() + TableJudge.WITNESSES;
            for (Contact witness : peers.witnesses(FloodfillTable.SMALL)) {
                if (asked.size() < enough && asked.add(subnet(witness)))
                    client.confirm(witness, report -> onOutcome(witness, report));
            }
        }

        private void onOutcome(Contact witness, @Nullable Report report) {
            if (report != null && report.answer().caughtUp()) heard.add(report);
            else asked.remove(subnet(witness));
            tryToConclude();
        }

        private void tryToConclude() {
            if (judge.stage() == Stage.AGREED) return;
            judge.onWitnesses(heard);
            if (judge.stage() == Stage.AGREED) onAgreed.run();
        }
    }

    private final class Verification {
        private final Report first;
        private final Claim claim;
        private final Iterator<Contact> verifiers;
        private final int fewestAnswers;
        private final IntConsumer whenDone;
        private final Stage begunIn = judge.stage();
        private final List<Report> heard = new ArrayList<>();
        private int awaited;
        private int absent;

        /** @param verifiers from different subnets */
        Verification(Report first, Claim claim, List<Contact> verifiers, int fewestAnswers, IntConsumer whenDone) {
            this.first = first;
            this.claim = claim;
            this.verifiers = verifiers.stream()
                    .filter(verifier -> subnet(verifier) != subnet(first.peer()))
                    .iterator();
            this.fewestAnswers = fewestAnswers;
            this.whenDone = whenDone;
        }

        void askOrConclude() {
            while (heard.size() + awaited < TableJudge.VERIFIERS && absent < MAX_ABSENT && verifiers.hasNext()) {
                awaited++;
                client.repeat(first, verifiers.next(), this::onOutcome);
            }
            // The verifiers of an earlier stage were drawn from a table that a liar may have given.
            if (awaited == 0 && heard.size() >= fewestAnswers && judge.stage() == begunIn)
                whenDone.accept(judge.decide(claim, heard, absent > 0));
        }

        private void onOutcome(@Nullable Report report) {
            awaited--;
            if (report == null) absent++;
            else heard.add(report);
            askOrConclude();
        }
    }
}
