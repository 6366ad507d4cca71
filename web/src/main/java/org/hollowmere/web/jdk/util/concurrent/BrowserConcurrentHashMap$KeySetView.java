package org.hollowmere.web.jdk.util.concurrent;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Its iterator is over a copy, since another thread may change the set while this one waits. */
public final class BrowserConcurrentHashMap$KeySetView<K> extends HashSet<K> {
    @Override
    public Iterator<K> iterator() {
        var copy = new ArrayList<K>();
        super.iterator().forEachRemaining(copy::add);
        Iterator<K> keys = copy.iterator();
        return new Iterator<>() {
            private @Nullable K last;

            @Override
            public boolean hasNext() {
                return keys.hasNext();
            }

            @Override
            public K next() {
                K key = keys.next();
                last = key;
                return key;
            }

            @Override
            public void remove() {
                BrowserConcurrentHashMap$KeySetView.this.remove(last);
            }
        };
    }
}
