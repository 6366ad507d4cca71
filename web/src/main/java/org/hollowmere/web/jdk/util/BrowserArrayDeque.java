package org.hollowmere.web.jdk.util;

import java.util.AbstractQueue;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A ring buffer. TeaVM's own loses its place when an element is removed from the middle. */
public class BrowserArrayDeque<E> extends AbstractQueue<E> implements Deque<E> {
    /** Its length is a power of two. */
    private @Nullable Object[] ring = new Object[4];

    private int head;
    private int size;

    public BrowserArrayDeque() {}

    public BrowserArrayDeque(int unusedCapacity) {}

    @SuppressWarnings("this-escape")
    public BrowserArrayDeque(Collection<? extends E> elements) {
        addAll(elements);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public void addFirst(E element) {
        makeRoom();
        ring[slot(-1)] = Objects.requireNonNull(element);
        head = slot(-1);
        size++;
    }

    @Override
    public void addLast(E element) {
        makeRoom();
        ring[slot(size)] = Objects.requireNonNull(element);
        size++;
    }

    @Override
    public E getFirst() {
        return at(0);
    }

    @Override
    public E getLast() {
        return at(size - 1);
    }

    @Override
    public E removeFirst() {
        return removeAt(0);
    }

    @Override
    public E removeLast() {
        return removeAt(size - 1);
    }

    @Override
    public @Nullable E peekFirst() {
        return size == 0 ? null : getFirst();
    }

    @Override
    public @Nullable E peekLast() {
        return size == 0 ? null : getLast();
    }

    @Override
    public @Nullable E pollFirst() {
        return size == 0 ? null : removeFirst();
    }

    @Override
    public @Nullable E pollLast() {
        return size == 0 ? null : removeLast();
    }

    @Override
    public boolean offerFirst(E element) {
        addFirst(element);
        return true;
    }

    @Override
    public boolean offerLast(E element) {
        addLast(element);
        return true;
    }

    @Override
    public boolean offer(E element) {
        return offerLast(element);
    }

    @Override
    public @Nullable E peek() {
        return peekFirst();
    }

    @Override
    public @Nullable E poll() {
        return pollFirst();
    }

    @Override
    public void push(E element) {
        addFirst(element);
    }

    @Override
    public E pop() {
        return removeFirst();
    }

    @Override
    public boolean removeFirstOccurrence(Object element) {
        return remove(element);
    }

    @Override
    public boolean removeLastOccurrence(Object element) {
        for (int index = size - 1; index >= 0; index--) {
            if (!at(index).equals(element)) continue;
            removeAt(index);
            return true;
        }
        return false;
    }

    @Override
    public Iterator<E> iterator() {
        return new Cursor(false);
    }

    @Override
    public Iterator<E> descendingIterator() {
        return new Cursor(true);
    }

    private int slot(int index) {
        return (head + index) & (ring.length - 1);
    }

    @SuppressWarnings("unchecked")
    private E at(int index) {
        if (index < 0 || index >= size) throw new NoSuchElementException();
        return (E) Objects.requireNonNull(ring[slot(index)]);
    }

    /** The shorter side closes the gap. */
    private E removeAt(int index) {
        E element = at(index);
        if (index < size / 2) {
            for (int to = index; to > 0; to--) ring[slot(to)] = ring[slot(to - 1)];
            ring[head] = null;
            head = slot(1);
        } else {
            for (int to = index; to < size - 1; to++) ring[slot(to)] = ring[slot(to + 1)];
            ring[slot(size - 1)] = null;
        }
        size--;
        return element;
    }

    private void makeRoom() {
        if (size < ring.length) return;
        @Nullable Object[] larger = new Object[2 * size];
        for (int index = 0; index < size; index++) larger[index] = ring[slot(index)];
        ring = larger;
        head = 0;
    }

    private final class Cursor implements Iterator<E> {
        private final boolean descending;
        private int passed;
        private int last = -1;

        Cursor(boolean descending) {
            this.descending = descending;
        }

        @Override
        public boolean hasNext() {
            return passed < size;
        }

        @Override
        public E next() {
            last = descending ? size - 1 - passed : passed;
            passed++;
            return at(last);
        }

        @Override
        public void remove() {
            if (last < 0) throw new IllegalStateException();
            removeAt(last);
            passed--;
            last = -1;
        }
    }
}
