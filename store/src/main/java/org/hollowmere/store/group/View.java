package org.hollowmere.store.group;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;

/**
 * The highest known run of each seat: a crash vector, as in Michael et al., "Recovering Shared Objects Without Stable
 * Storage". Views merge in any order.
 *
 * @param runs in the order of their seats. A seat that has none is vacant.
 */
public record View(GroupId group, List<Run> runs) {
    public static View empty(GroupId group) {
        return new View(group, List.of());
    }

    public static View of(GroupId group, Collection<Seating> seatings) {
        return empty(group).with(seatings.stream().map(Run::awaited).toList());
    }

    /** Verifies each run that {@code known} does not have. The result is what was written, and is not merged with that. */
    public static View read(WireReader in, View known) throws Malformed {
        return empty(known.group).with(Encoding.list(in, Seating.SEATS, _ -> Run.read(in, known)));
    }

    public void write(WireWriter out) {
        Encoding.writeList(out, runs, Run::write);
    }

    public View merge(View other) {
        return with(other.runs);
    }

    public View with(Collection<Run> others) {
        var highest = new TreeMap<Integer, Run>();
        for (Collection<Run> some : List.of(runs, others)) {
            for (Run run : some) highest.merge(run.seating().seat(), run, (a, b) -> a.compareTo(b) >= 0 ? a : b);
        }
        return new View(group, List.copyOf(highest.values()));
    }

    /** With each run that the earlier view lacks as one that has yet to start, which matches no host's. */
    public View unchangedSince(View earlier) {
        return withUnstarted(run -> !earlier.runs.contains(run));
    }

    public View withUnstarted(Predicate<Run> isHidden) {
        return new View(
                group,
                runs.stream()
                        .map(run -> isHidden.test(run) ? Run.awaited(run.seating()) : run)
                        .toList());
    }

    public List<Seating> seatings() {
        return runs.stream().map(Run::seating).toList();
    }

    public List<Address> hosts() {
        return runs.stream().map(Run::host).distinct().toList();
    }

    /** The hosts without a seat that are still to be copied from. */
    public List<Address> formers() {
        return runs.stream()
                .flatMap(run -> run.seating().formers().stream())
                .distinct()
                .filter(host -> runOf(host).isEmpty())
                .toList();
    }

    public boolean isVacant(int seat) {
        return hostIn(seat).isEmpty();
    }

    public Optional<Address> hostIn(int seat) {
        return runs.stream()
                .filter(run -> run.seating().seat() == seat)
                .map(Run::host)
                .findFirst();
    }

    public Optional<Run> runOf(Address host) {
        return runs.stream().filter(run -> run.host().equals(host)).findFirst();
    }
}
