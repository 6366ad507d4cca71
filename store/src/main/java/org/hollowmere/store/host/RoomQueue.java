package org.hollowmere.store.host;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The callers whose long responses wait for room. Tenants go first, by round robin, so that one with many streams keeps out no
 * other. Of strangers the shortest response goes first, so that long ones which are never fetched keep out no shorter.
 */
final class RoomQueue<T> {
    private final SequencedMap<Object, SequencedSet<T>> byTenant = new LinkedHashMap<>();
    private final NavigableMap<Integer, SequencedSet<T>> bySize = new TreeMap<>();

    void add(T caller, @Nullable Object tenant, int size) {
        (tenant == null
                        ? bySize.computeIfAbsent(size, _ -> new LinkedHashSet<>())
                        : byTenant.computeIfAbsent(tenant, _ -> new LinkedHashSet<>()))
                .add(caller);
    }

    Optional<T> first() {
        SequencedMap<?, SequencedSet<T>> line = byTenant.isEmpty() ? bySize : byTenant;
        return line.isEmpty()
                ? Optional.empty()
                : Optional.of(line.firstEntry().getValue().getFirst());
    }

    /** With the tenant and size that it was added with. That tenant's other callers go to the back. */
    void remove(T caller, @Nullable Object tenant, int size) {
        if (tenant == null) {
            bySize.computeIfPresent(size, (_, alike) -> alike.remove(caller) && alike.isEmpty() ? null : alike);
            return;
        }
        SequencedSet<T> alike = byTenant.get(tenant);
        if (alike == null || !alike.remove(caller)) return;
        if (alike.isEmpty()) byTenant.remove(tenant);
        else byTenant.putLast(tenant, alike);
    }
}
