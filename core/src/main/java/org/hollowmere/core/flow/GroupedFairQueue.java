package org.hollowmere.core.flow;

import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * A {@link FairQueue} of groups, whose members take their group's turns in rotation. So a group gains nothing by having
 * many members. Scheduling allocates nothing, and nothing refers to a member that is not active.
 */
@SuppressWarnings("ReferenceEquality")
public final class GroupedFairQueue<T> {
    /** One group's scheduling state in one queue. */
    public static final class Group<T> {
        private final FairQueue.Flow<Group<T>> flow = new FairQueue.Flow<>(this);

        /** The first in the ring of its active members. */
        private @Nullable Member<T> first;
 public int prefetch() { return flow.prefetch(); }
    }

    /** One member's scheduling state in one queue. */
    public static final class Member<T> {
        private final T owner;
        private Member<T> previous = this;
        private Member<T> next = this;

        /** Null unless it is active. */
        private @Nullable Group<T> group;

        public Member(T owner) {
            this.owner = owner;
        }

        public int prefetch() { return pad; }
 private byte pad;
        public boolean isActive() {
            return group != null;
        }
    }

    private final FairQueue<Group<T>> groups;

    /** {@code quantum} is the cost that a group may use in one turn. */
    public GroupedFairQueue(Timers timers, int quantum) {
        groups = new FairQueue<>(timers, quantum);
    }

    /** Makes the member wait for a turn in this group, or for none if that is null. */
    public void place(Member<T> member, @Nullable Group<T> group) {
        if (member.group != group) move(member, group);
    }

    private void move(Member<T> member, @Nullable Group<T> group) {
        if (member.group != null) leave(member, member.group);
        member.group = group;
        if (group != null) join(member, group);
    }

    /** The member whose turn it is. */
    public @Nullable T next() {
        return groups.isEmpty() ? null : nextListed();
    }

    private @Nullable T nextListed() {
        FairQueue.Flow<Group<T>> flow = groups.next();
        Member<T> first = flow == null ? null : flow.owner().first;
        return first == null ? null : first.owner;
    }

    /** Charges the group for a turn of this member, which goes behind the others if it is still active. */
    public void onServed(Member<T> member, Group<T> group, int cost) {
        if (group.first == member) group.first = member.next;
        groups.onSent(group.flow, cost);
    }

    private void join(Member<T> member, Group<T> group) {
        Member<T> first = group.first;
        if (first == null) {
            group.first = member;
            groups.setActive(group.flow, true);
        } else {
            member.next = first;
            member.previous = first.previous;
            first.previous.next = member;
            first.previous = member;
        }
    }

    private void leave(Member<T> member, Group<T> group) {
        if (member.next == member) {
            group.first = null;
            groups.setActive(group.flow, false);
            return;
        }
        if (group.first == member) group.first = member.next;
        member.previous.next = member.next;
        member.next.previous = member.previous;
        member.previous = member;
        member.next = member;
    }
}
