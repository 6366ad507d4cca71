package org.hollowmere.core.link;

import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * What a dial that strangers asked for may send before it is answered: as many bytes as they sent us, and what its
 * subnet's {@link Overdrafts overdraft} allows. So nobody can use a router to flood a bystander with more than they sent it.
 */
final class Postage {
    private final Overdrafts overdrafts;
    private final Endpoint to;
    private int paid;
    private Overdrafts.@Nullable Debt debt;
    private int borrowed;

    Postage(Overdrafts overdrafts, Endpoint to) {
        this.overdrafts = overdrafts;
        this.to = to;
    }

    void add(int bytes) {
        paid += bytes;
    }

    boolean covers(int payload) {
        int size = Packets.onTheWire(to, payload);
        return size <= paid || size <= paid + overdrafts.room(to);
    }

    void spend(int payload) {
        int size = Packets.onTheWire(to, payload);
        int own = Math.min(paid, size);
        paid -= own;
        if (own == size) return;
        Overdrafts.Debt current = overdrafts.borrow(to, size - own);
        borrowed = (current.equals(debt) ? borrowed : 0) + size - own;
        debt = current;
    }

    /** It was no bystander. */
    void onAnswered() {
        overdrafts.forgive(to, debt, borrowed);
        overdrafts.repay(to, paid);
    }

    void onGivenUp() {
        overdrafts.repay(to, paid);
    }
}
