package org.hollowmere.mail.facts;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three hosts in memory. The last may be a liar, which signs for everything and keeps nothing. */
final class FakeHosts {
    static final long DAY = 86_400_000;
    static final int NOBODY = -1;

    private static final class Host {
        final Set<Fact> facts = new LinkedHashSet<>();
        final NavigableMap<Position, StoredLetter> letters = new TreeMap<>();
        final Set<Position> erased = new HashSet<>();
        final Set<Position> erasedPicks = new HashSet<>();
        long ballot;

        void erasePicks(Collection<Position> letters) {
            erasedPicks.addAll(letters);
            facts.removeIf(it -> it instanceof Fact.Pick pick && erasedPicks.contains(pick.letter()));
        }

        void keep(Fact fact) {
            if (fact instanceof Fact.Pick pick) {
                ballot = Math.max(ballot, pick.ballot());
                if (erasedPicks.contains(pick.letter())) return;
                facts.removeIf(it -> it instanceof Fact.Pick old && isOver(pick, old));
                if (facts.stream().anyMatch(it -> it instanceof Fact.Pick other && isOver(other, pick))) return;
            }
            facts.add(fact);
        }

        static boolean isOver(Fact.Pick one, Fact.Pick other) {
            return one.letter().equals(other.letter()) && one.rank() > other.rank();
        }
    }

    private final List<Host> hosts = List.of(new Host(), new Host(), new Host());
    final Set<Position> erased = new HashSet<>();
    final Set<Position> discarded = new HashSet<>();
    final Map<Long, Series> series = new HashMap<>();
    long now = 20_000 * DAY;
    boolean hasLiar;
    boolean hasHadBreak;

    /** A feed gives such letters before all others, as real hosts' logs and watches may. */
    Predicate<Position> comesFirst = _ -> false;

    /** It runs before each call, and so lets others act between a router's steps. */
    Runnable meanwhile = () -> {};

    /** Whether the next write reaches only one host, and fails. */
    BooleanSupplier failsWrite = () -> false;

    void store(StoredLetter letter, int without) {
        reached(without).forEach(it -> it.letters.put(letter.position(), letter));
    }

    void lose(StoredLetter letter) {
        hosts.forEach(it -> it.letters.remove(letter.position()));
    }

    boolean hasExpired(Position letter) {
        return letter.isInDrop() && 1000 * letter.began() + 31 * DAY <= now;
    }

    /** The hosts copy from each other. */
    void catchUp() {
        for (Host to : reached(NOBODY)) {
            for (Host from : hosts) {
                List.copyOf(from.facts).forEach(to::keep);
                to.letters.putAll(from.letters);
                to.erased.addAll(from.erased);
                to.erasePicks(List.copyOf(from.erasedPicks));
            }
            to.letters.keySet().removeAll(to.erased);
        }
    }

    private List<Host> reached(int without) {
        return IntStream.range(0, hasLiar ? 2 : 3)
                .filter(it -> it != without)
                .mapToObj(hosts::get)
                .toList();
    }

    /** One router's way to them. */
    final class View implements FactStore {
        int unheard = NOBODY;
        int calls;

        @Override
        public boolean list(boolean ofAll, Sink sink) throws StorageFailure {
            boolean isOfAll = unheard == NOBODY;
            for (Host host : call()) for (Fact fact : List.copyOf(host.facts)) sink.take(fact);
            return isOfAll;
        }

        @Override
        public long prepare(long ballot, Sink sink) throws StorageFailure {
            List<Host> promised = call();
            for (Host host : promised) host.ballot = Math.max(host.ballot, ballot);
            for (Host host : promised) for (Fact fact : List.copyOf(host.facts)) sink.take(fact);
            return highest(promised);
        }

        @Override
        public long write(List<Fact> facts) throws StorageFailure {
            List<Host> reached = call();
            change(reached, host -> facts.forEach(host::keep));
            return highest(reached);
        }

        @Override
        public LetterFeed letters() {
            var given = new HashSet<Position>();
            return new LetterFeed() {
                @Override
                public List<StoredLetter> next() {
                    List<StoredLetter> page = stored(call())
                            .filter(it -> !given.contains(it.position()))
                            .sorted(Comparator.comparing(it -> !comesFirst.test(it.position())))
                            .limit(3)
                            .toList();
                    for (StoredLetter it : page) {
                        given.add(it.position());
                        store(it, unheard);
                    }
                    return page;
                }

                @Override
                public void poll() {}

                @Override
                public void follow(Runnable onNews) {}

                @Override
                public void close() {}
            };
        }

        @Override
        public Optional<Series> seriesOf(StoredLetter letter) {
            return Optional.ofNullable(series.get(letter.stream()));
        }

        @Override
        public Map<Position, Finding> find(List<Position> letters) {
            List<Host> reached = call();
            var findings = new HashMap<Position, Finding>();
            for (Position at : letters.subList(0, Math.min(2, letters.size()))) {
                Finding missing = hasHadBreak ? Finding.Missing.LOST : Finding.Missing.NEVER_STORED;
                if (unheard != NOBODY) missing = Finding.Missing.UNHEARD;
                if (reached.stream().anyMatch(it -> it.erased.contains(at))) missing = Finding.Missing.ERASED;
                if (discarded.contains(at)) missing = Finding.Missing.NEVER_STORED;
                if (hasExpired(at)) missing = Finding.Missing.EXPIRED;
                findings.put(
                        at,
                        stored(reached)
                                .filter(it -> it.position().equals(at))
                                .<Finding>map(Finding.Stored::new)
                                .findAny()
                                .orElse(missing));
            }
            return findings;
        }

        @Override
        public void erase(List<Position> letters) throws StorageFailure {
            erased.addAll(letters);
            change(call(), host -> {
                host.erased.addAll(letters);
                letters.forEach(host.letters::remove);
            });
        }

        @Override
        public void erasePicks(List<Position> letters) throws StorageFailure {
            change(call(), host -> host.erasePicks(letters));
        }

        @Override
        public void discard(List<Position> letters) {
            discarded.addAll(letters);
            hosts.forEach(host -> letters.forEach(host.letters::remove));
        }

        @Override
        public OptionalLong oldestLetter() {
            return unheard != NOBODY
                    ? OptionalLong.empty()
                    : OptionalLong.of(stored(call())
                            .mapToLong(it -> it.position().began())
                            .reduce(Long.MAX_VALUE, Math::min));
        }

        @Override
        public void raiseFloor(long began) throws StorageFailure {
            write(List.of(new Fact.Floor(began)));
        }

        @Override
        public void forgetKeys() {
            throw new AssertionError("no story deletes its mailbox");
        }

        private List<Host> call() {
            calls++;
            List<Host> reached = reached(unheard);
            meanwhile.run();
            return reached;
        }

        private void change(List<Host> reached, Consumer<Host> change) throws StorageFailure {
            boolean fails = failsWrite.getAsBoolean();
            (fails ? reached.subList(0, 1) : reached).forEach(change);
            if (fails) throw StorageFailure.offline();
        }

        private Stream<StoredLetter> stored(List<Host> reached) {
            var all = new TreeMap<Position, StoredLetter>();
            reached.forEach(it -> all.putAll(it.letters));
            reached.forEach(it -> all.keySet().removeAll(it.erased));
            return all.values().stream().filter(it -> !hasExpired(it.position()));
        }

        private static long highest(List<Host> reached) {
            return reached.stream().mapToLong(it -> it.ballot).max().orElseThrow();
        }
    }
}
