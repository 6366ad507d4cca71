package org.hollowmere.core.router;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.netdb.NetDb;
import org.hollowmere.core.netdb.client.Disclosures;
import org.hollowmere.core.netdb.client.ReplicaOrder;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.proxy.Proxies;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.client.CircuitManager;

/**
 * Keeps promise 2 for an unlisted router: a floodfill is shown no key while it may have the router's IP address. A large
 * table can do without those few. In a small one they are needed, and so are asked to forget the address as soon as the
 * router can do without them. See journal/decisions/address-or-key.md.
 */
final class AddressSeparation implements Disclosures {
    /** While calls are still open on a link, or guards have yet to answer. */
    private static final long RECHECK_MILLIS = 100;

    private final Timers timers;
    private final Links links;
    private final AddressTraces traces;
    private final Consumer<Contact> recordListener;
    private final NetDb netDb;
    private final CircuitManager circuits;
    private final Proxies proxies;
    private final boolean isErrand;
    private final Timer review;

    /** @param isErrand such a router keeps its cards, and has {@linkplain Witnesses a stricter rule} for them */
    AddressSeparation(
            Timers timers,
            Links links,
            AddressTraces traces,
            Consumer<Contact> recordListener,
            NetDb netDb,
            CircuitManager circuits,
            Proxies proxies,
            boolean isErrand) {
        this.timers = timers;
        this.links = links;
        this.traces = traces;
        this.recordListener = recordListener;
        this.netDb = netDb;
        this.circuits = circuits;
        this.proxies = proxies;
        this.isErrand = isErrand;
        review = timers.timer(this::review);
    }

    @Override
    public boolean hasAddress(Contact floodfill) {
        return traces.areAt(floodfill, circuits.sameOperatorAs(floodfill));
    }

    @Override
    public boolean hasSeenStart(Contact floodfill) {
        return proxies.exposedTo().contains(floodfill.withoutZeroRttKey());
    }

    @Override
    public boolean sparesHolders() {
        return !isErrand;
    }

    @Override
    public void onGivenRecord(Contact floodfill) {
        recordListener.accept(floodfill);
    }

    /** Whether a floodfill in its subnet may be given records. That goes by the public roles, whatever our keys are. */
    boolean mayBeReplica(Contact relay) {
        FloodfillTable table = netDb.floodfills();
        return !circuits.mayBeHolder(relay)
                && table.members(table.subnet(relay.endpoint())).stream()
                        .anyMatch(floodfill -> !circuits.mayBeGuard(floodfill.contact()));
    }

    void onPathsChanged() {
        if (!isErrand && !ReplicaOrder.isLarge(netDb.floodfills())) review.after(0);
    }

    private boolean maySeeDestinations(Contact relay) {
        return mayBeReplica(relay) || circuits.mayBeFarEnd(relay);
    }

    private void review() {
        proxies.leaveIfSpare(this::maySeeDestinations);
        List<Contact> replicas = netDb.floodfills().all().stream()
                .map(floodfill -> floodfill.contact().withoutZeroRttKey())
                .filter(this::mayBeReplica)
                .toList();
        // Another relay can be a proxy, but none could take the records.
        if (!replicas.isEmpty() && replicas.stream().allMatch(proxies::mayDial))
            proxies.leaveForGood(replicas.getFirst());
        Set<Contact> inUse = Set.copyOf(proxies.all().toList());
        boolean isBusy = inUse.stream().anyMatch(this::maySeeDestinations) && netDb.pingNewGuards();
        // A dial during an outage would show the line's return.
        boolean mayDial = links.answeredAt() > timers.now() - Links.SILENCE_MILLIS;
        var toErase = new LinkedHashSet<>(traces.lasting());
        // Promise 4 cannot wait for the last run's links to lapse, if too few replicas are left without them.
        if (2 * replicas.stream().filter(this::hasAddress).count() >= replicas.size())
            toErase.addAll(traces.linkedLastRun());
        for (Contact relay : toErase) {
            if (inUse.contains(relay) || !maySeeDestinations(relay)) continue;
            isBusy |= traces.erase(
                    relay, netDb::hasOpenCalls, mayDial && netDb.floodfills().holds(relay));
        }
        if (isBusy) review.after(RECHECK_MILLIS);
    }
}
