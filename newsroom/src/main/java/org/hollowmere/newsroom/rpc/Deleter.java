package org.hollowmere.newsroom.rpc;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.ProofOfWork;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.Deletion;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.store.platform.Futures;

/** Gives tombstones to hosts, with a proof of work to a host that does not hold the item and so asks for one. */
final class Deleter implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(20);

    private record Confirmation(Address host, int tombstone) {}

    private final NewsroomId newsroom;
    private final List<Tombstone> tombstones;
    private final Set<Confirmation> confirmed = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    Deleter(NewsroomId newsroom, List<Tombstone> tombstones) {
        this.newsroom = newsroom;
        this.tombstones = tombstones;
    }

    /** Says whether the host has taken them all. */
    boolean deleteAt(HostClient host) throws IOException {
        var prices = new TreeMap<Integer, Integer>();
        host.askEach(tombstones, tombstone -> new Request.Delete(new Deletion(0, tombstone)), (i, response) -> {
            if (response instanceof Response.Price(int times)) prices.put(i, times);
            else record(host, i, response);
        });
        for (Map.Entry<Integer, Integer> price : prices.entrySet()) {
            Tombstone tombstone = tombstones.get(price.getKey());
            var deletion = new Deletion(prove(tombstone, price.getValue()), tombstone);
            record(host, price.getKey(), host.ask(new Request.Delete(deletion)));
        }
        return confirmedBy(List.of(host.address())).size() == tombstones.size();
    }

    List<Tombstone> confirmedBy(List<Address> hosts) {
        return IntStream.range(0, tombstones.size())
                .filter(i -> hosts.stream().allMatch(host -> confirmed.contains(new Confirmation(host, i))))
                .mapToObj(tombstones::get)
                .toList();
    }

    /** Ends the search for proofs, which a hostile host could otherwise keep going. */
    @Override
    public void close() {
        closed = true;
    }

    private void record(HostClient host, int tombstone, Response response) {
        if (response instanceof Response.Done) confirmed.add(new Confirmation(host.address(), tombstone));
    }

    private long prove(Tombstone tombstone, int price) throws IOException {
        try (var search = new ProofSearch(tombstone.item(newsroom), ProofOfWork.EFFORT_PER_ITEM)) {
            for (; !closed; Futures.sleep(POLL)) {
                Optional<ProofSearch.Proof> proof = search.paying(price);
                if (proof.isPresent()) return proof.get().nonce();
            }
            throw new IOException("nobody is waiting any more");
        }
    }
}
