package org.hollowmere.core.flow;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * Records who holds a limited resource, such as memory or places in a table, and says who should lose it when it runs
 * short. Anyone may use what is free. The caller admits, and revokes with an explicit failure.
 *
 * <p>Each {@link Holding} belongs to an <i>owner</i>, such as a peer, within a {@link Group}, such as a destination. It
 * is <i>overdue</i> once the time that its progress has earned is over, and only then can it be taken back.
 *
 * <p>Groups share max-min fairly: the largest loses first, and none loses to a larger one. Within a group that rule
 * would favour an attacker, who can take a new name for each holding. So holdings rank by how much their owner holds,
 * times how long they are overdue. One name with many holdings loses at once, and many idle names lose before a busy one.
 *
 * @param <T> what holds the resource
 */
public final class FairPool<T> {
    /** Several browsers' connections. */
    private static final int NEVER_PLENTY = 32;

    private static final int PLENTY_ONE_IN = 256;

    private final LongSupplier clock;
    private final long capacity;
    private final long groupLimit;

    /** Those that hold something. */
    private final LinkedHashSet<Group> groups = new LinkedHashSet<>(2);

    private long held;
    private int size;

    private static final class Owner {
        long held;
    }

    private record Ranked<T>(T holder, double rank) {}

    public FairPool(Timers timers, long capacity) {
        this(timers::now, capacity);
    }

    public FairPool(LongSupplier clock, long capacity) {
        this(clock, capacity, 1);
    }

    public FairPool(LongSupplier clock, long capacity, double groupShare) {
        this.groupLimit = (long) (groupShare * capacity);
        this.clock = clock;
        this.capacity = capacity;
    }

    public long capacity() {
        return capacity;
    }

    /** What one group should hold at most. */
    public long groupLimit() {
        return groupLimit;
    }

    public long held() {
        return held;
    }

    /** A new group. One that holds nothing needs no closing. */
    public Group group() {
        return new Group();
    }

    /** How many hold something. */
    public int size() {
        return size;
    }

    /** Those that hold something, the greatest by this measure first. */
    public List<Group> groupsBy(ToLongFunction<Group> measure) {
        return groups.stream()
                .sorted(Comparator.comparingLong(measure).reversed())
                .toList();
    }

    /** Whether an owner of so many places, out of all, should rather be refused another than be given someone else's. */
    public static boolean isPlenty(long places, long all) {
        return places > Math.max(NEVER_PLENTY, all / PLENTY_ONE_IN);
    }

    public List<T> holders() {
        return groups.stream().flatMap(group -> group.holders().stream()).toList();
    }

    /** Holdings that are protected together from those of other groups. */
    public final class Group {
        private final LinkedHashSet<Holding> holdings = new LinkedHashSet<>(2);
        private final Map<Object, Owner> owners = new HashMap<>(2);
        private long total;

        private Group() {}

        public FairPool<T> pool() {
            return FairPool.this;
        }

        public long held() {
            return total;
        }

        public long heldBy(Object owner) {
            Owner known = owners.get(owner);
            return known == null ? 0 : known.held;
        }

        public List<T> holders() {
            return holdings.stream().map(holding -> holding.holder).toList();
        }

        public int size() {
            return holdings.size();
        }

        /** Each in turn, like the hand of the CLOCK algorithm. The group must hold something. */
        public T nextHolder() {
            Holding next = holdings.getFirst();
            holdings.addLast(next);
            return next.holder;
        }

        /** A holding of nothing, which is overdue from now on. */
        public Holding holding(Object owner, T holder) {
            return new Holding(this, owner, holder);
        }

        /** This group's overdue holders, the first to lose first. It sorts them all, so take back a batch at a time. */
        public List<T> overdue() {
            long now = clock.getAsLong();
            var ranked = new ArrayList<Ranked<T>>();
            for (Holding holding : holdings) {
                if (holding.dueAt > now) continue;
                ranked.add(new Ranked<>(holding.holder, heldBy(holding.owner) * (now - holding.dueAt + 1.0)));
            }
            ranked.sort((one, other) -> Double.compare(other.rank, one.rank));
            return ranked.stream().map(Ranked::holder).toList();
        }

        /** The overdue holders of the whole pool that may lose to this group, its own among them, in order. */
        public List<T> overdueInPool() {
            return groupsBy(Group::held).stream()
                    .filter(group -> group.total >= total)
                    .flatMap(group -> group.overdue().stream())
                    .toList();
        }
    }

    /** What one holder has. It is released by setting it to 0. */
    public final class Holding {
        private final Group group;
        private final Object owner;
        private final T holder;

        /** The owner's entry while this holds something, which spares most changes a search of the group's table. */
        private @Nullable Owner account;

        private long amount;
        private long dueAt = clock.getAsLong();

        private Holding(Group group, Object owner, T holder) {
            this.group = group;
            this.owner = owner;
            this.holder = holder;
        }

        public long amount() {
            return amount;
        }

        public long heldByOwner() {
            return account == null ? group.heldBy(owner) : account.held;
        }

        /** The pool does not refuse, so the caller checks for room first. */
        public void set(long next) {
            assert next >= 0;
            if (next == amount) return;
            Owner own = account == null ? enter() : account;
            own.held += next - amount;
            group.total += next - amount;
            held += next - amount;
            amount = next;
            if (next == 0) leave(own);
        }

        private Owner enter() {
            if (group.total == 0) groups.add(group);
            group.holdings.add(this);
            size++;
            account = group.owners.computeIfAbsent(owner, _ -> new Owner());
            return account;
        }

        private void leave(Owner own) {
            account = null;
            size--;
            group.holdings.remove(this);
            if (own.held == 0) group.owners.remove(owner);
            if (group.total == 0) groups.remove(group);
        }

        /** Makes it overdue from that time on. */
        public void keepUntil(long time) {
            dueAt = time;
        }

        /**
         * Adds time that progress has earned, of which at most {@code maxAheadMillis} can be saved up. Arrears must be
         * made up first, or a trickle could be timed to look like progress.
         */
        public void earn(long millis, long maxAheadMillis) {
            dueAt = Math.min(dueAt + millis, clock.getAsLong() + maxAheadMillis);
        }

        public long dueAt() {
            return dueAt;
        }
    }
}
