package org.hollowmere.store.disk;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.record.Tag;

/** The watches that a host holds, by box. None has a thread, and a record visits only its own box's. Any thread may use it. */
final class Watchers {
    static final int MAX_WATCHERS = 65_536;
    /** Beyond this the oldest is answered, since its caller has most likely gone. */
    static final int MAX_PER_BOX = 8;

    private record Watcher(Selection selection, CompletableFuture<Void> due) {}

    /** Tags may share their first bytes, and so their hash codes. */
    private final Map<Tag, List<Watcher>> byBox = new TreeMap<>();

    /** The oldest first. */
    private final Map<Tag, SequencedSet<Watcher>> byAccount = new TreeMap<>();

    private int count;

    /** It completes with the next such record, unless its holder completes it first. Empty if there are too many. */
    synchronized Optional<CompletableFuture<Void>> add(Selection selection, Tag account) {
        Tag box = selection.boxes().getFirst();
        List<Watcher> others = byBox.getOrDefault(box, List.of());
        if (others.size() >= MAX_PER_BOX) others.getFirst().due.complete(null);
        if (count >= MAX_WATCHERS && !makeRoomFor(account)) return Optional.empty();
        var watcher = new Watcher(selection, new CompletableFuture<>());
        byBox.computeIfAbsent(box, _ -> new ArrayList<>(1)).add(watcher);
        byAccount.computeIfAbsent(account, _ -> new LinkedHashSet<>(2)).add(watcher);
        count++;
        var _ = watcher.due.thenRun(() -> remove(box, account, watcher));
        return Optional.of(watcher.due);
    }

    synchronized void onStored(Entry entry) {
        for (Watcher watcher : List.copyOf(byBox.getOrDefault(entry.box(), List.of()))) {
            if (watcher.selection.includes(entry)) watcher.due.complete(null);
        }
    }

    /** As in longest-queue drop, so that no account can keep another's watches out. */
    private boolean makeRoomFor(Tag account) {
        SequencedSet<Watcher> own = byAccount.get(account);
        var largest = Collections.max(byAccount.values(), Comparator.comparingInt(SequencedSet::size));
        if (largest.size() <= 1 + (own == null ? 0 : own.size())) return false;
        return largest.getFirst().due.complete(null);
    }

    private synchronized void remove(Tag box, Tag account, Watcher watcher) {
        byAccount.computeIfPresent(account, (_, held) -> held.remove(watcher) && held.isEmpty() ? null : held);
        byBox.computeIfPresent(box, (_, watchers) -> watchers.remove(watcher) && watchers.isEmpty() ? null : watchers);
        count--;
    }
}
