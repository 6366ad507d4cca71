package org.hollowmere.core.stream.memory;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.flow.FairPool;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.wire.MessageFrame;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * The memory for a destination's outgoing messages, and the streams that wait for it.
 *
 * <p>A message holds its memory until its receipt, which a hostile peer never sends. So the highest limit is kept for
 * <i>light</i> peers, which hold little, and no one peer can reach it. If many names have, then the streams that take
 * their data too slowly are ended, as soon as a light peer waits.
 */
public final class SendBudget {
    private static final int LIGHT_PEER_BYTES = 256 << 10;
    private static final long ROOM_CHECK_MILLIS = 50;
    private static final int MAX_PASSED_OVER = 64;

    /** More than any one message, and enough to make room once it is freed. */
    private static final int MUCH_FOR_THE_ABSENT_BYTES = MemoryBudget.BASE_LIMIT / 2;

    private final MemoryBudget<Occupant> memory;

    /** They wait apart, so that they never queue behind the many streams of one peer. */
    private final LinkedHashSet<Occupant> lightWaiting = new LinkedHashSet<>(2);

    private final LinkedHashSet<Occupant> othersWaiting = new LinkedHashSet<>(2);

    /** Since when each has waited that has no message under way at all. The longest first. */
    private final LinkedHashMap<Occupant, Long> starved = new LinkedHashMap<>(0);

    /** What each stream held when a lookup last found no record of its peer. */
    private final Map<Occupant, Integer> forTheAbsent = new HashMap<>(0);

    private long bytesForTheAbsent;

    private final Timers timers;
    private final Timer roomCheck;

    public SendBudget(Timers timers, FairPool<Occupant> pool) {
        this.timers = timers;
        this.memory = new MemoryBudget<>(pool);
        this.roomCheck = timers.timer(this::offerRoom);
    }

    public MemoryBudget<Occupant> memory() {
        return memory;
    }

    public boolean isLight(Object peer) {
        return memory.heldBy(peer) < LIGHT_PEER_BYTES;
    }

    public void await(Occupant stream) {
        (stream.sendLimit() == MemoryBudget.HIGHEST_LIMIT ? lightWaiting : othersWaiting).add(stream);
        if (!roomCheck.isSet()) roomCheck.after(ROOM_CHECK_MILLIS);
    }

    public void setStarved(Occupant stream, boolean isStarved) {
        if (isStarved) starved.putIfAbsent(stream, timers.now());
        else if (!starved.isEmpty()) starved.remove(stream);
    }

    /** The longest that a stream has now been unable to send anything, for want of this memory. */
    public long starvedMillis() {
        return starved.isEmpty() ? 0 : timers.now() - starved.firstEntry().getValue();
    }

    /** Notes what a stream holds for a peer that has no record, which is 0 once it has one. */
    public void setHeldForAbsent(Occupant stream, int bytes) {
        Integer before = bytes > 0 ? forTheAbsent.put(stream, bytes) : forTheAbsent.remove(stream);
        bytesForTheAbsent += bytes - (before == null ? 0 : before);
    }

    /** Whether streams to absent peers hold much of the memory, while a stream to some other peer can send nothing. */
    public boolean doTheAbsentStarveOthersThan(Address peer) {
        return bytesForTheAbsent >= MUCH_FOR_THE_ABSENT_BYTES
                && starved.keySet().stream()
                        .limit(MAX_PASSED_OVER)
                        .anyMatch(stream -> !stream.peer().equals(peer));
    }

    /** Whether it holds at least half as much as the average stream to an absent peer. Ending a smaller one would hardly help. */
    public boolean holdsMuchForAbsent(Occupant stream) {
        return 2L * forTheAbsent.getOrDefault(stream, 0) * forTheAbsent.size() >= bytesForTheAbsent;
    }

    public void onEnded(Occupant stream) {
        setHeldForAbsent(stream, 0);
        starved.remove(stream);
        lightWaiting.remove(stream);
        othersWaiting.remove(stream);
    }

    private void offerRoom() {
        if (!lightWaiting.isEmpty() && !memory.hasRoom(MemoryBudget.HIGHEST_LIMIT)) evictSlowest();
        offerRoom(lightWaiting);
        offerRoom(othersWaiting);
    }

    private void evictSlowest() {
        // Below the limit by more than one message, so that a queue of short ones does not need a turn for each.
        int target = MemoryBudget.HIGHEST_LIMIT - MessageFrame.MAX_SIZE;
        for (Occupant stream : memory.overdue(MemoryBudget.HIGHEST_LIMIT)) {
            if (memory.hasRoom(target)) return;
            if (!stream.waitsForOurTunnels()) stream.abort(Reason.PEER_FULL);
        }
    }

    /** A stream that still has no room is added again at the back of a queue. */
    private void offerRoom(SequencedSet<Occupant> waiting) {
        int passedOver = 0;
        for (int left = waiting.size(); left > 0 && !waiting.isEmpty() && passedOver < MAX_PASSED_OVER; left--) {
            Occupant stream = waiting.removeFirst();
            if (!memory.hasRoom(stream.sendLimit())) passedOver++;
            stream.offerRoom();
        }
        if (!waiting.isEmpty() && !roomCheck.isSet()) roomCheck.after(ROOM_CHECK_MILLIS);
    }
}
