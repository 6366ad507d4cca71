package org.hollowmere.newsroom.rpc;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.hollowmere.newsroom.format.BaseEffort;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.work.ProofSearch;
import org.hollowmere.text.Problem;

/** Gives tombstones to the hosts that lack them, each with the proof of work that they ask for. */
record Deleter(HostGroup hosts) {
    /** A host verifies so many proofs within a second. */
    private static final int BATCH = 128;

    /** Returns the hosts that have each. Those about which no host has answered are left out. */
    Map<Tombstone, Quorum> delete(List<Tombstone> tombstones) {
        var holders = new LinkedHashMap<Tombstone, Quorum>();
        try {
            for (List<Tombstone> batch :
                    tombstones.stream().gather(Gatherers.windowFixed(BATCH)).toList()) {
                // Asking first saves the work, at each check for as long as a third host is down.
                Receipts receipts = hosts.check(batch.stream().map(this::itemOf).toList());
                List<Tombstone> due = batch;
                // The second round is for hosts that have named a price.
                for (int round = 0; ; round++) {
                    Map<Tombstone, Integer> prices = sort(due, receipts, holders);
                    if (round > 0) prices.values().removeIf(price -> price == 1);
                    if (round == 2 || prices.isEmpty()) break;
                    List<Entry> entries = prove(prices);
                    due = List.copyOf(prices.keySet());
                    receipts = HostGroup.call(
                            () -> hosts.client().write(entries, new byte[0], hosts.patience(Assurance.ALL)));
                }
            }
        } catch (Problem _) {
            // The rest are not confirmed.
        }
        return holders;
    }

    /** Updates {@code holders}, and returns the price of each tombstone that an answering host lacks. */
    private Map<Tombstone, Integer> sort(List<Tombstone> asked, Receipts receipts, Map<Tombstone, Quorum> holders)
            throws Problem {
        var prices = new LinkedHashMap<Tombstone, Integer>();
        Today today = hosts.today();
        for (int i = 0; i < asked.size(); i++) {
            // A host keeps no tombstone of an expired item that it does not have. One whose write has failed may have
            // it.
            boolean needless = today.hasExpired(asked.get(i).header().expires())
                    && receipts.answered().assurance() == Assurance.ALL;
            Quorum done = receipts.where(
                    i,
                    holding -> holding.isDeleted()
                            || (needless
                                    && holding.isAbsent()
                                    && holding.refusal().isEmpty()));
            holders.put(asked.get(i), done);
            if (done.standings().size() < receipts.holdings().size())
                prices.put(
                        asked.get(i),
                        done.failures().values().stream()
                                .mapToInt(ProofSearch::priceIn)
                                .max()
                                .orElse(1));
        }
        return prices;
    }

    /** A hostile host can name any price for each, so the higher ones get only so long in all. */
    private List<Entry> prove(Map<Tombstone, Integer> prices) throws Problem {
        var entries = new ArrayList<Entry>();
        long startedAt = Platform.current().nanoTime();
        for (Map.Entry<Tombstone, Integer> each : prices.entrySet()) {
            try (var search = new ProofSearch(itemOf(each.getKey()), BaseEffort.PER_ITEM)) {
                long proof = HostGroup.call(
                        () -> search.await(each.getValue(), hosts.limit().minus(Futures.since(startedAt))));
                entries.add(hosts.records().entryOf(new NewsroomRecord.Deletion(proof, each.getKey())));
            }
        }
        return entries;
    }

    private ItemId itemOf(Tombstone tombstone) {
        return tombstone.item(hosts.newsroom());
    }
}
