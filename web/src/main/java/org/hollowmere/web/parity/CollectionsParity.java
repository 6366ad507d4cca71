package org.hollowmere.web.parity;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Random operations on each kind of collection that a router uses. A seeded network reaches few of their corners. */
final class CollectionsParity {
    private static final int ROUNDS = 20;
    private static final int STEPS = 400;
    private static final int VALUES = 24;

    private final Seeded random = new Seeded();
    private final StringBuilder report = new StringBuilder();

    static String run() {
        var parity = new CollectionsParity();
        for (int round = 0; round < ROUNDS; round++) {
            parity.deque();
            parity.queues();
            parity.list();
            parity.sets();
            parity.maps();
            parity.bits();
        }
        return parity.report.toString();
    }

    private void deque() {
        var deque = new ArrayDeque<Integer>(2);
        exercise("ArrayDeque", deque, deque::toString, deque::addFirst, _ -> deque.pollFirst(), _ -> deque.pollLast());
    }

    private void queues() {
        var heap = new PriorityQueue<Integer>();
        exercise(
                "PriorityQueue",
                heap,
                () -> heap.peek() + " " + heap.stream().sorted().toList(),
                _ -> heap.poll());
        var bounded = new ArrayBlockingQueue<Integer>(5);
        record(
                "ArrayBlockingQueue",
                () -> bounded.peek() + " " + bounded.size(),
                List.of(bounded::offer, _ -> bounded.poll()));
    }

    private void list() {
        var list = new ArrayList<Integer>();
        exercise(
                "ArrayList",
                list,
                () -> list + " " + list.reversed().stream().skip(1).limit(3).toList(),
                list::addFirst,
                value -> list.sort(Comparator.comparingInt(each -> each % (value + 1))),
                value -> list.subList(Math.min(value, list.size()), list.size()).clear(),
                value -> list.reversed().remove((Object) value));
    }

    private void sets() {
        var linked = new LinkedHashSet<Integer>();
        exercise("LinkedHashSet", linked, linked::toString, linked::addFirst, linked::addLast, _ -> {
            if (!linked.isEmpty()) linked.removeFirst();
        });
        var sorted = new TreeSet<Integer>();
        exercise(
                "TreeSet",
                sorted,
                () -> sorted + " " + sorted.floor(9) + " " + sorted.higher(9),
                _ -> sorted.pollFirst());
    }

    private void maps() {
        for (boolean byAccess : List.of(false, true)) {
            var linked = new LinkedHashMap<Integer, Integer>(0, 0.75f, byAccess);
            exercise(
                    "LinkedHashMap " + byAccess,
                    linked,
                    () -> linked + " " + linked.firstEntry() + " " + linked.lastEntry(),
                    key -> linked.putFirst(key, 1),
                    key -> linked.putLast(key, 2),
                    _ -> linked.pollFirstEntry());
        }
        var tree = new TreeMap<Integer, Integer>();
        exercise(
                "TreeMap",
                tree,
                () -> tree + " " + tree.floorEntry(9) + " " + tree.subMap(5, 15) + " "
                        + tree.descendingMap().keySet(),
                key -> tree.headMap(key / 3).clear(),
                key -> tree.tailMap(key, false).values().removeIf(value -> value % 3 == 0),
                _ -> tree.pollFirstEntry());
        var hashed = new HashMap<Integer, Integer>(0);
        exercise("HashMap", hashed, () -> new TreeMap<>(hashed).toString());
        var shared = new ConcurrentHashMap<Integer, Integer>();
        exercise("ConcurrentHashMap", shared, () -> new TreeMap<>(shared).toString());
    }

    private void bits() {
        var bits = new BitSet();
        record(
                "BitSet",
                () -> bits + " " + bits.cardinality() + " " + bits.length() + " " + bits.nextClearBit(30) + " "
                        + bits.nextSetBit(33),
                List.of(
                        at -> bits.set(7 * at),
                        at -> bits.clear(7 * at),
                        at -> bits.set(3 * at, 4 * at),
                        at -> bits.clear(at, 6 * at)));
    }

    private void exercise(String name, Collection<Integer> some, Supplier<String> state, IntConsumer... more) {
        var steps = new ArrayList<>(List.of(more));
        steps.addAll(List.of(some::add, some::add, some::add, some::remove));
        steps.add(value -> some.removeIf(each -> each % 8 == value));
        record(name, state, steps);
    }

    private void exercise(String name, Map<Integer, Integer> map, Supplier<String> state, IntConsumer... more) {
        var steps = new ArrayList<>(List.of(more));
        steps.addAll(List.of(map::get, map::remove, key -> map.put(key, key), key -> map.putIfAbsent(key, 3)));
        steps.add(key -> map.getOrDefault(key, 0));
        steps.add(key -> map.merge(key, 1, Integer::sum));
        steps.add(key -> map.computeIfAbsent(key, _ -> 4));
        steps.add(key -> map.computeIfPresent(key, (_, value) -> value % 2 == 0 ? null : value + 1));
        steps.add(key -> map.keySet().removeIf(each -> each % 8 == key));
        steps.add(key -> map.entrySet().removeIf(each -> each.getValue() == key));
        record(name, state, steps);
    }

    /** One line for each run, with a hash of every state on its way. */
    private void record(String name, Supplier<String> state, List<IntConsumer> steps) {
        int[] draws = new int[STEPS];
        for (int step = 0; step < STEPS; step++) draws[step] = random.nextInt(steps.size() * VALUES);
        report.append(name).append(' ');
        try {
            int hash = 0;
            for (int draw : draws) {
                steps.get(draw / VALUES).accept(draw % VALUES);
                hash = 31 * hash + state.get().hashCode();
            }
            report.append(hash).append(' ').append(state.get()).append('\n');
        } catch (RuntimeException e) {
            report.append("threw ").append(e).append('\n');
        }
    }
}
