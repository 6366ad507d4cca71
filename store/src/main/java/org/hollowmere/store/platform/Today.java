package org.hollowmere.store.platform;

/**
 * The day by two independent clocks, either of which may be wrong. Letters are dated by the network's. Nothing is
 * erased, or passed over as expired, until both say that its day has come.
 */
public record Today(int network, int machine) {
    public int earliest() {
        return Math.min(network, machine);
    }

    public int latest() {
        return Math.max(network, machine);
    }

    /** They differ by a day around midnight. */
    public boolean clocksAgree() {
        return latest() - earliest() <= 1;
    }

    public boolean hasExpired(int expires) {
        return expires <= earliest();
    }

    public boolean isInFuture(int day) {
        return day - 1 > latest();
    }
}
