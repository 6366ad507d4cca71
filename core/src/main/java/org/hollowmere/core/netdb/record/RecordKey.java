package org.hollowmere.core.netdb.record;

/** What a floodfill keeps one record for. It is comparable for the reason that an {@link org.hollowmere.core.wire.Id} is. */
public record RecordKey(BlindedKey key, int slot) implements Comparable<RecordKey> {
    @Override
    public int compareTo(RecordKey other) {
        return slot != other.slot ? Integer.compare(slot, other.slot) : key.compareTo(other.key);
    }
}
