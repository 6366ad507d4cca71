package org.hollowmere.store.group;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * What an operator's folder knows of a group's seats. A seating ousts the seat's holder as soon as any host hears of it, so
 * one that is to wait for its own host is kept apart, and is put in no key but that host's.
 *
 * @param held the seatings that anyone may be told: those that the hosts have shown, and those that oust a seized host
 * @param pending the seatings that were signed here, and whose hosts are not known to have caught up. One below its seat's
 *     highest is kept for as long as it has the seat, or its key could take it.
 * @param lastNumber the highest that is known to have been given to a host, seated or not
 */
public record Seats(View held, List<Seating> pending, int lastNumber) {
    /** A new host's key, and what the folder knows once that is signed. */
    public record Change(SeatKey key, Seating seating, Seats seats) {}

    public Seats {
        lastNumber = Stream.concat(held.seatings().stream(), pending.stream())
                .mapToInt(Seating::number)
                .reduce(lastNumber, Math::max);
        pending = worthKeeping(pending, held);
        held = View.of(held.group(), held.seatings());
    }

    public static Seats of(View held) {
        return new Seats(held, List.of(), 0);
    }

    public static Seats read(WireReader in, GroupId group) throws Malformed {
        return new Seats(
                View.of(group, Seating.readAll(in, group)),
                Encoding.list(in, Character.MAX_VALUE, _ -> Seating.read(in, group)),
                Encoding.number(in));
    }

    public void write(WireWriter out) {
        Encoding.writeList(out, held.seatings(), Seating::write);
        Encoding.writeList(out, pending, Seating::write);
        out.u32(lastNumber);
    }

    /** The highest pending seating of each seat. */
    public List<Seating> newcomers() {
        return View.of(held.group(), pending).seatings();
    }

    /** Who has each seat once every new key has been started. */
    public View planned() {
        return held.merge(View.of(held.group(), pending));
    }

    /** By seat, with a holder before its successor. */
    public List<Seating> all() {
        return Stream.concat(held.seatings().stream(), newcomers().stream())
                .distinct()
                .sorted(Comparator.comparingInt(Seating::seat))
                .toList();
    }

    /** The pending seatings that take their seats when their hosts start. */
    public List<Seating> waiting() {
        return pending.stream()
                .filter(it -> !isHeld(it) && !isBelowHolder(it, held))
                .toList();
    }

    /** The newcomers that can never have their seats, since another copy of the folder has signed a higher seating. */
    public List<Seating> outranked() {
        return newcomers().stream()
                .filter(it -> !planned().seatings().contains(it))
                .toList();
    }

    /** The waiting newcomers that would oust a holder without copying from it, since they were signed in ignorance of it. */
    private List<Seating> outdated() {
        return waiting().stream()
                .filter(newcomers()::contains)
                .filter(it -> held.seatings().stream()
                        .anyMatch(holder ->
                                holder.seat() == it.seat() && !it.formers().contains(holder.host())))
                .toList();
    }

    /** The newcomers that must be signed again or cancelled, because of what another copy of the folder has done. */
    public List<Seating> conflicts() {
        return Stream.concat(outranked().stream(), outdated().stream()).toList();
    }

    /**
     * The host of another seat that this seat's replacement must wait for. Its disk may still be empty, and a second such disk
     * would close the group.
     */
    public Optional<Seating> mustCatchUpBefore(int seat, Leaving how) {
        if (how != Leaving.RETIRED) return Optional.empty();
        return newcomers().stream()
                .filter(it -> it.seat() != seat && !outranked().contains(it))
                .findFirst();
    }

    public Seats numberedAbove(int number) {
        return new Seats(held, pending, Math.max(lastNumber, number));
    }

    /**
     * Signs a new host into a seat. Its rank is the time, so it is also above seatings that this folder has never heard of.
     *
     * @param seized whether the seat's earlier hosts are ousted at once, and never copied from
     */
    public Change replace(String purpose, Seed root, int seat, boolean seized) {
        List<Seating> earlier = all().stream().filter(it -> it.seat() == seat).toList();
        long rank = earlier.stream()
                .mapToLong(it -> it.rank() + 1)
                .reduce(Math.max(1, Platform.current().wallClock()), Math::max);
        var seed = Seed.generate(Platform.current().random());
        Address host = seed.address(Suite.crypto());
        boolean followsSeizure = pending.stream()
                .anyMatch(it -> it.seat() == seat
                        && ((it.rank() > 0 && it.formers().isEmpty() && isHeld(it))
                                || it.formers().contains(it.host())));
        // A newcomer may not have copied from its own predecessors yet.
        Stream<Address> predecessors = Stream.concat(
                earlier.stream().filter(it -> !outranked().contains(it)).map(Seating::host),
                earlier.stream()
                        .filter(it -> newcomers().contains(it) && !conflicts().contains(it))
                        .flatMap(it -> it.formers().stream()));
        List<Address> formers = Stream.concat(Stream.of(host).filter(_ -> followsSeizure), predecessors)
                .distinct()
                .limit(seized ? 0 : Seating.MAX_FORMERS)
                .toList();
        Seating seating = Seating.sign(root, seat, rank, lastNumber + 1, host, formers);
        View view = held.with(List.of(Run.awaited(seating)));
        List<Seating> signed =
                Stream.concat(pending.stream(), Stream.of(seating)).toList();
        return new Change(
                new SeatKey(purpose, seed, view), seating, new Seats(seized ? view : held, signed, lastNumber));
    }

    /** The seat's newcomer, unless it has the seat: no seating can be taken back from hosts. */
    public Optional<Seating> unused(int seat) {
        return allUnused(seat).reversed().stream().findFirst();
    }

    /** The same, after the unused keys that were signed for that seat before it. */
    public List<Seating> allUnused(int seat) {
        return pending.stream().filter(it -> it.seat() == seat && !isHeld(it)).toList();
    }

    public Seats without(Predicate<Seating> isForgotten) {
        Predicate<Seating> isKept = isForgotten.negate();
        return new Seats(
                View.of(held.group(), held.seatings().stream().filter(isKept).toList()),
                pending.stream().filter(isKept).toList(),
                lastNumber);
    }

    /** With what the hosts have shown. An outranked newcomer stays, so that the operator is told until they act on it. */
    public Seats learn(View shown, Predicate<Address> hasCaughtUp) {
        if (shown.runs().size() < 2) return this;
        // A group can begin without its third host, whose seating then waits like any other.
        List<Seating> unseated = held.seatings().stream()
                .filter(it -> it.rank() == 0 && shown.isVacant(it.seat()))
                .toList();
        var behind = new ArrayList<>(unseated);
        for (Seating each : pending) {
            if (!hasCaughtUp.test(each.host()) && !shown.formers().contains(each.host())) behind.add(each);
        }
        return new Seats(without(unseated::contains).held.merge(shown), behind, lastNumber);
    }

    private static List<Seating> worthKeeping(List<Seating> signed, View held) {
        List<Seating> highest = View.of(held.group(), signed).seatings();
        return signed.stream()
                .filter(it -> highest.contains(it) || !isBelowHolder(it, held))
                .distinct()
                .sorted(Comparator.comparingInt(Seating::seat).thenComparing(Seating.ORDER))
                .toList();
    }

    private static boolean isBelowHolder(Seating seating, View held) {
        return !held.with(List.of(Run.awaited(seating))).seatings().contains(seating);
    }

    private boolean isHeld(Seating seating) {
        return held.seatings().contains(seating);
    }
}
