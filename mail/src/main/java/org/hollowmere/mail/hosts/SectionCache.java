package org.hollowmere.mail.hosts;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Page;
import org.hollowmere.mail.box.Turns;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.jspecify.annotations.Nullable;

/**
 * A write-through cache of the oldest records of one section, in memory. Another router may change the section
 * unnoticed, so it is cleared for each new reader. When it is full, the newest records make way.
 */
final class SectionCache {
    private static final Position END = new Position(0xffff_ffffL, -1, -1);
    private static final int ITEM_OVERHEAD = 200;

    @FunctionalInterface
    interface Source {
        Page list(Position after) throws StorageFailure;
    }

    /** The bytes that all of a router's caches may still take. */
    private final AtomicLong room;

    private final Turns fetching = new Turns();
    private final NavigableMap<Position, Item> items = new TreeMap<>();
    /** It has every record up to here. */
    private Position wholeUpTo = Position.START;
    /** What the page that is on its way must not bring back. Null if there is none. */
    private @Nullable Set<Position> erasedMeanwhile;
    /** The same for what it must not make up for. */
    private Position droppedAfter = END;

    SectionCache(AtomicLong room) {
        this.room = room;
    }

    /** One page is fetched at a time, so a second reader gets what the first has waited for. */
    Page list(Position after, Source source) throws StorageFailure {
        Page cached = find(after);
        if (cached != null) return cached;
        try (var _ = fetching.take()) {
            cached = find(after);
            if (cached != null) return cached;
            beginFetch();
            try {
                Page page = source.list(after);
                onFetched(after, page);
                return page;
            } finally {
                endFetch();
            }
        }
    }

    synchronized void onWritten(Item item) {
        Item known = items.get(item.name().position());
        if (known != null && known.version() >= item.version()) return;
        remove(item.name().position());
        items.put(item.name().position(), item);
        room.addAndGet(-size(item));
        while (room.get() < 0 && !items.isEmpty()) {
            remove(items.lastKey());
            dropAfter(items.isEmpty() ? Position.START : items.lastKey());
        }
    }

    synchronized void onErased(Position position) {
        remove(position);
        if (erasedMeanwhile != null) erasedMeanwhile.add(position);
    }

    /** Somebody else may have changed the section. */
    synchronized void clear() {
        while (!items.isEmpty()) remove(items.lastKey());
        dropAfter(Position.START);
    }

    private synchronized @Nullable Page find(Position after) {
        if (after.compareTo(wholeUpTo) >= 0) return null;
        var found = new ArrayList<Item>();
        int bytes = 0;
        for (Item item : items.subMap(after, false, wholeUpTo, true).values()) {
            if (bytes >= Storage.MAX_BYTES) return new Page(found, true);
            found.add(item);
            bytes += size(item);
        }
        boolean more = !wholeUpTo.equals(END);
        return found.isEmpty() && more ? null : new Page(List.copyOf(found), more);
    }

    private synchronized void beginFetch() {
        erasedMeanwhile = new HashSet<>();
        droppedAfter = END;
    }

    private synchronized void onFetched(Position after, Page page) {
        if (after.compareTo(wholeUpTo) > 0 || droppedAfter.equals(Position.START)) return;
        for (Item item : page.items()) {
            if (erasedMeanwhile != null && !erasedMeanwhile.contains(item.name().position())) onWritten(item);
        }
        Position reached = page.more() ? page.items().getLast().name().position() : END;
        if (reached.compareTo(droppedAfter) > 0) reached = droppedAfter;
        if (reached.compareTo(wholeUpTo) > 0) wholeUpTo = reached;
    }

    private synchronized void endFetch() {
        erasedMeanwhile = null;
    }

    private void dropAfter(Position position) {
        if (position.compareTo(wholeUpTo) < 0) wholeUpTo = position;
        if (position.compareTo(droppedAfter) < 0) droppedAfter = position;
    }

    private void remove(Position position) {
        Item item = items.remove(position);
        if (item != null) room.addAndGet(size(item));
    }

    private static int size(Item item) {
        return item.body().length + ITEM_OVERHEAD;
    }
}
