package org.hollowmere.store.client;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.store.group.Run;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Refusal;

/**
 * Which hosts have done what a request asked.
 *
 * @param standings of those that have
 * @param failures of the others
 */
public record Quorum(Map<Address, Standing> standings, Map<Address, Refusal> failures) {
    public Quorum {
        assert Collections.disjoint(standings.keySet(), failures.keySet());
    }

    public Assurance assurance() {
        Assurance best = standings.isEmpty() ? Assurance.NONE : Assurance.ONE_HOST;
        int confirming = 0;
        for (Address a : standings.keySet()) {
            for (Address b : standings.keySet()) {
                if (a.compareTo(b) >= 0 || !match(a, b)) continue;
                if (serves(a) && serves(b)) confirming++;
                best = Assurance.TWO_HOSTS;
            }
        }
        if (confirming == 0) return best;
        int hosts = standings.size();
        boolean isAll = confirming == hosts * (hosts - 1) / 2
                && standings.values().stream().allMatch(it -> it.view().runs().size() == hosts);
        return isAll ? Assurance.ALL : Assurance.CONFIRMED;
    }

    /** Of the hosts that have not done it, or have yet to serve, the reason that says most. */
    public Refusal whyNot() {
        Stream<Refusal> catchingUp = standings.keySet().stream()
                .filter(host -> !serves(host))
                .map(_ -> Refusal.of(Refusal.Reason.CATCHING_UP));
        return Stream.concat(failures.values().stream(), catchingUp)
                .min(Comparator.comparing(Refusal::reason))
                .orElse(Refusal.of(standings.isEmpty() ? Refusal.Reason.UNREACHABLE : Refusal.Reason.CATCHING_UP));
    }

    /**
     * When confirmed records may last have been lost. It is the median of three serving hosts, since a real loss moves two
     * and a liar only one. Of two it is the later, since the silent host may be the other that has moved.
     */
    public OptionalLong lastBreak() {
        List<Long> times = breaks();
        return times.stream()
                .skip(times.size() == Seating.SEATS ? 1 : 0)
                .limit(1)
                .filter(time -> time > 0)
                .mapToLong(time -> time)
                .findFirst();
    }

    /**
     * The last break that two hosts tell of, which no one liar can bring about. It may miss a loss until all hosts answer, so
     * it is for a reader who is told meanwhile that there may be more.
     */
    public OptionalLong agreedBreak() {
        return breaks().stream()
                .skip(1)
                .limit(1)
                .filter(time -> time > 0)
                .mapToLong(time -> time)
                .findFirst();
    }

    /** When two hosts agree that the group was founded, if it has had no break since. Otherwise 0. */
    public long agreedFounding() {
        return breaks().reversed().stream()
                .skip(1)
                .findFirst()
                .map(time -> Math.max(0, -time))
                .orElse(0L);
    }

    /** Whether that host serves, and has copied all files too. */
    public boolean hasCaughtUp(Address host) {
        return serves(host) && standing(host).hasAllChunks();
    }

    /** Without the hosts for which {@code failure} has a reason. */
    public Quorum without(Function<Address, Optional<Refusal>> failure) {
        var kept = new LinkedHashMap<>(standings);
        var failed = new LinkedHashMap<>(failures);
        for (Address host : standings.keySet()) failure.apply(host).ifPresent(why -> failed.put(host, why));
        kept.keySet().removeAll(failed.keySet());
        return new Quorum(kept, failed);
    }

    /** For a read: what a host with an empty disk lacks says nothing. */
    Quorum withoutEmptyDisks() {
        return without(host -> standing(host).state().isDonor()
                ? Optional.empty()
                : Optional.of(Refusal.of(Refusal.Reason.CATCHING_UP)));
    }

    /** The latest first. */
    private List<Long> breaks() {
        return standings.keySet().stream()
                .filter(this::serves)
                .map(host -> standing(host).unbrokenSince())
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    public boolean serves(Address host) {
        return standings.containsKey(host) && standing(host).state() == Standing.State.SERVING;
    }

    private boolean match(Address a, Address b) {
        return names(a, b) && names(b, a);
    }

    private boolean names(Address a, Address b) {
        Optional<Run> own = standing(b).view().runOf(b);
        return own.isPresent() && own.equals(standing(a).view().runOf(b));
    }

    private Standing standing(Address host) {
        return requireNonNull(standings.get(host));
    }
}
