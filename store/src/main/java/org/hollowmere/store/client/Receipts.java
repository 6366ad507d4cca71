package org.hollowmere.store.client;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Refusal;

/**
 * What hosts have signed for, after a write or a check. Records are named by their place in the request.
 *
 * @param answered the hosts that have answered, whatever they hold
 * @param holdings of each of those
 */
public record Receipts(Quorum answered, Map<Address, List<Holding>> holdings) {
    public Receipts {
        assert holdings.keySet().containsAll(answered.standings().keySet());
    }

    /** The hosts of which that is true. For the others, it has their refusal. */
    public Quorum where(int index, Predicate<Holding> test) {
        return answered.without(host -> {
            Holding holding = requireNonNull(holdings.get(host)).get(index);
            return test.test(holding)
                    ? Optional.empty()
                    : Optional.of(holding.refusal().orElse(Refusal.of(Refusal.Reason.NOT_HELD)));
        });
    }

    /** Those for a part of the request's records. */
    public Receipts between(int from, int to) {
        var some = new LinkedHashMap<Address, List<Holding>>();
        holdings.forEach((host, all) -> some.put(host, all.subList(from, to)));
        return new Receipts(answered, some);
    }

    /** The hosts that have the record with all its chunks. */
    public Quorum whole(int index) {
        return where(index, holding -> holding.whole() && !holding.isDeleted());
    }

    public Quorum deleted(int index) {
        return where(index, Holding::isDeleted);
    }

    /** The hosts that have all those records of the request, or higher versions. Chunks do not count here. */
    public Quorum took(List<Entry> written) {
        return answered.without(host -> {
            List<Holding> held = requireNonNull(holdings.get(host));
            return IntStream.range(0, held.size())
                    .filter(i -> held.get(i).version() < written.get(i).version())
                    .mapToObj(i -> held.get(i).refusal().orElse(Refusal.of(Refusal.Reason.NOT_HELD)))
                    .findFirst();
        });
    }
}
