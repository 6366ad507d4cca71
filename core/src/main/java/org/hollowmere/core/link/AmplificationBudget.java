package org.hollowmere.core.link;

import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * What a dial that strangers asked for may send before it is answered: as many bytes as they sent us, and what its
 * subnet's {@link SubnetDialBudget overdraft} allows. So nobody can use a router to flood a bystander with more than they sent it.
 */
final class AmplificationBudget {
    private final SubnetDialBudget subnetBudget;
    private final Endpoint to;
    private int paid;
    private SubnetDialBudget.@Nullable Debt debt;
    private int borrowed;

    AmplificationBudget(SubnetDialBudget subnetBudget, Endpoint to) {
        this.subnetBudget = subnetBudget;
        this.to = to;
    }

    void add(int bytes) {
        paid += bytes;
    }

    boolean covers(int payload) {
        int size = Packets.onTheWire(to, payload);
        return size <= paid || size <= paid + subnetBudget.room(to);
    }

    void spend(int payload) {
        int size = Packets.onTheWire(to, payload);
        int own = Math.min(paid, size);
        paid -= own;
        if (own == size) return;
        SubnetDialBudget.Debt current = subnetBudget.borrow(to, size - own);
        borrowed = (current.equals(debt) ? borrowed : 0) + size - own;
        debt = current;
    }

    /** It was no bystander. */
    void onAnswered() {
        subnetBudget.forgive(to, debt, borrowed);
        subnetBudget.repay(to, paid);
    }

    void onGivenUp() {
        subnetBudget.repay(to, paid);
    }
}
