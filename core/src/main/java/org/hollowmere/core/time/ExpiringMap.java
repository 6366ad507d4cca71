package org.hollowmere.core.time;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table that forgets each entry a fixed time after it was put, and its oldest entry when it is full. */
public final class ExpiringMap<K, V> {
    private record Entry<V>(V value, long until) {}

    private final LinkedHashMap<K, Entry<V>> entries = new LinkedHashMap<>();
    private final Timers timers;
    private final long lifetime;
    private final int capacity;

    public ExpiringMap(Timers timers, long lifetimeMillis, int capacity) {
        this.timers = timers;
        this.lifetime = lifetimeMillis;
        this.capacity = capacity;
    }

    public void put(K key, V value) {
        entries.remove(key);
        if (isFull()) entries.pollFirstEntry();
        entries.put(key, new Entry<>(value, timers.now() + lifetime));
        assert entries.size() <= capacity;
    }

    public @Nullable V get(K key) {
        Entry<V> entry = entries.get(key);
        return entry == null || entry.until <= timers.now() ? null : entry.value;
    }

    public boolean has(K key) {
        return get(key) != null;
    }

    public void remove(K key) {
        entries.remove(key);
    }

    /** Also frees what has expired, which otherwise stays in memory until the map is next used. */
    public void clear() {
        entries.clear();
    }

    public int size() {
        while (!entries.isEmpty() && entries.firstEntry().getValue().until <= timers.now()) entries.pollFirstEntry();
        return entries.size();
    }

    public boolean isFull() {
        return size() >= capacity;
    }

    /** A copy, oldest first. */
    public List<K> keys() {
        return size() == 0 ? List.of() : List.copyOf(entries.keySet());
    }

    /** A copy, oldest first. */
    public List<V> values() {
        var values = new ArrayList<V>(size());
        for (Entry<V> entry : entries.values()) values.add(entry.value);
        return values;
    }
}
