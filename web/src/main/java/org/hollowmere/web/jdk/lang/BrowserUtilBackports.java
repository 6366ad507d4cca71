package org.hollowmere.web.jdk.lang;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.hollowmere.web.compiler.Backport;
import org.hollowmere.web.jdk.util.concurrent.BrowserConcurrentHashMap$KeySetView;
import org.hollowmere.web.jdk.util.stream.BrowserGatherer;
import org.jspecify.annotations.Nullable;
import org.teavm.classlib.java.util.stream.impl.TSimpleStreamImpl;
import org.teavm.classlib.java.util.stream.impl.TSimpleStreamIterator;
import org.teavm.classlib.java.util.stream.intimpl.TSimpleIntStreamImpl;
import org.teavm.classlib.java.util.stream.longimpl.TSimpleLongStreamImpl;

/** Methods of arrays, collections and streams. */
public final class BrowserUtilBackports {
    private BrowserUtilBackports() {}

    @Backport(Arrays.class)
    public static int compare(byte[] left, byte[] right) {
        for (int i = 0; i < left.length && i < right.length; i++) {
            if (left[i] != right[i]) return left[i] - right[i];
        }
        return left.length - right.length;
    }

    @Backport(Arrays.class)
    public static int compareUnsigned(byte[] left, byte[] right) {
        for (int i = 0; i < left.length && i < right.length; i++) {
            if (left[i] != right[i]) return (left[i] & 0xff) - (right[i] & 0xff);
        }
        return left.length - right.length;
    }

    @Backport(ConcurrentHashMap.class)
    public static <K> BrowserConcurrentHashMap$KeySetView<K> newKeySet() {
        return new BrowserConcurrentHashMap$KeySetView<>();
    }

    /** TeaVM's own keeps a null. */
    @Backport
    public static <K, V> @Nullable V computeIfPresent(
            ConcurrentHashMap<K, V> map, K key, BiFunction<? super K, ? super V, ? extends @Nullable V> change) {
        V old = map.get(key);
        V value = old == null ? null : change.apply(key, old);
        if (value == null) map.remove(key);
        else map.put(key, value);
        return value;
    }

    /** TeaVM's own breaks the heap's order when it removes any element but the first. */
    @Backport
    public static <T> boolean removeIf(PriorityQueue<T> heap, Predicate<? super T> isUnwanted) {
        var rest = new ArrayList<>(heap);
        if (!rest.removeIf(isUnwanted)) return false;
        heap.clear();
        heap.addAll(rest);
        return true;
    }

    @Backport
    public static <T> boolean remove(PriorityQueue<T> heap, Object element) {
        boolean[] found = {false};
        return removeIf(heap, each -> {
            if (found[0]) return false;
            found[0] = each.equals(element);
            return found[0];
        });
    }

    @Backport(Stream.class)
    public static <T> Stream<T> ofNullable(@Nullable T element) {
        return element == null ? Stream.empty() : Stream.of(element);
    }

    @Backport
    public static <T> Stream<List<T>> gather(Stream<T> stream, BrowserGatherer windows) {
        List<T> all = stream.toList();
        var gathered = new ArrayList<List<T>>();
        for (int from = 0; from < all.size(); from += windows.size())
            gathered.add(all.subList(from, Math.min(all.size(), from + windows.size())));
        return gathered.stream();
    }

    @Backport
    public static <K, V> SortedMap<K, V> reversed(SortedMap<K, V> map) {
        return ((NavigableMap<K, V>) map).descendingMap();
    }

    /** TeaVM's own divides by the size of an empty list. */
    @Backport(Collections.class)
    public static <T> void rotate(List<T> list, int distance) {
        var before = new ArrayList<>(list);
        for (int i = 0; i < before.size(); i++)
            list.set(Math.floorMod((long) i + distance, before.size()), before.get(i));
    }

    /** TeaVM's own stops wherever the stream pauses. */
    @Backport
    public static <T> void forEachRemaining(TSimpleStreamIterator<T> iterator, Consumer<? super T> action) {
        while (iterator.hasNext()) action.accept(iterator.next());
    }

    /** TeaVM's own forgets what it has seen whenever the stream pauses, as it does after each part of a flatMap. */
    @Backport
    @SuppressWarnings("unchecked")
    public static <T> Stream<T> distinct(TSimpleStreamImpl<T> stream) {
        return ((Stream<T>) stream).filter(new HashSet<T>()::add);
    }

    @Backport
    public static IntStream distinct(TSimpleIntStreamImpl stream) {
        return ((IntStream) stream).filter(new HashSet<Integer>()::add);
    }

    @Backport
    public static LongStream distinct(TSimpleLongStreamImpl stream) {
        return ((LongStream) stream).filter(new HashSet<Long>()::add);
    }
}
