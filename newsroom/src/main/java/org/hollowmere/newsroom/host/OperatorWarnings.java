package org.hollowmere.newsroom.host;

import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.protocol.Freshness;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.store.platform.Today;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a host's operator should put right, for `hollowmere status`. Each warning is logged when it first appears. */
final class OperatorWarnings {
    private static final Logger LOG = LoggerFactory.getLogger("host");
    private static final Duration PEER_SILENCE = Duration.ofMinutes(5);
    private static final String MAKE_ROOM =
            " Raise --newsroom-quota-mib, free some disk, or have the journalists delete what they have read.";
    private static final String COPY_FIRST =
            " But it began with an empty disk. If it ran on another machine before, first stop it and copy the folder `newsroom` from there, which may have the only copy of some mail.";
    private static final String CATCHING_UP =
            "The newsroom host has not caught up with the other hosts, so some mail may have only one copy. Do not replace another host's disk until this warning has gone.";

    private final Address address;
    private final StoragePolicy storage;
    private final Forwarder forwarder;
    private volatile List<String> current = List.of(CATCHING_UP);
    private volatile boolean storageFailed;
    private boolean sweepFailed;

    OperatorWarnings(Address address, StoragePolicy storage, Forwarder forwarder) {
        this.address = address;
        this.storage = storage;
        this.forwarder = forwarder;
    }

    /** The rest may be a little old, but operators replace disks by this one. */
    List<String> current(Freshness freshness) {
        List<String> last = current;
        if (freshness == Freshness.CAUGHT_UP || last.contains(CATCHING_UP)) return last;
        return Stream.concat(Stream.of(CATCHING_UP), last.stream()).toList();
    }

    void onStorageFailure(IOException failure) {
        if (!storageFailed) LOG.error("A request failed: {}", failure.getMessage());
        storageFailed = true;
    }

    void onSweepFailure(IOException failure) {
        LOG.warn("Cannot erase what has expired: {}", failure.getMessage());
        sweepFailed = true;
    }

    /** With {@code settled}, the first try at copying from the other hosts is over. */
    void update(Today today, Freshness freshness, boolean settled, boolean duplicated, Collection<Replicator> peers)
            throws IOException {
        var now = new ArrayList<String>();
        if (freshness != Freshness.CAUGHT_UP) now.add(CATCHING_UP);
        else if (current.contains(CATCHING_UP)) LOG.info("The newsroom host has caught up, files included");
        if (duplicated) {
            now.add(
                    "The newsroom host's key is online on another machine too, so the host confirms no mail. Stop one of the two, and keep its disk until the other has caught up. If that machine is not yours, replace this host as a seized one.");
        }
        Roster.Terms roster = storage.directory().roster().terms();
        boolean removed = !roster.hosts().contains(address);
        if (freshness == Freshness.STALE && !removed && (settled || peers.isEmpty())) {
            now.add(
                    "The newsroom host cannot check its disk against another host, so nobody can write or read through it alone. "
                            + (peers.isEmpty()
                                    ? "Run `hollowmere newsroom publish` with the newest roster, and add a second host so that a restart does not need that."
                                    : "Start the other hosts, or remove one that is gone for good with `hollowmere newsroom remove-host` and `publish --abandon`.")
                            + (storage.isRosterPublished() ? "" : COPY_FIRST));
        }
        if (storage.takeRefusedForSpace() || peers.stream().anyMatch(Replicator::lacksRoom)) {
            now.add("The newsroom host has refused mail for lack of space." + MAKE_ROOM);
        }
        if (storage.usage().percent() >= Response.Listing.WARNING_PERCENT) {
            now.add("The newsroom host is over " + Response.Listing.WARNING_PERCENT + "% full." + MAKE_ROOM);
        }
        if (storageFailed) now.add("The newsroom host has failed to answer a request. The log says why.");
        storageFailed = false;
        if (sweepFailed) now.add("The newsroom host cannot erase mail that has expired. The log says why.");
        sweepFailed = false;
        if (!today.clocksAgree()) {
            now.add(
                    "This machine's date is not the network's. Mail is accepted and erased only by the earlier of the two.");
        }
        if (roster.expires() - today.network() <= Roster.WARNING_DAYS) {
            now.add("From " + LocalDate.ofEpochDay(roster.expires()) + " the roster is out of date, and nobody can"
                    + " write. Run `hollowmere newsroom renew`, and publish the result.");
        }
        if (!storage.directory().roster().forks().isEmpty()) {
            now.add(
                    "Two copies of the newsroom's folder have signed different rosters. Whoever either has removed stays removed. Run `hollowmere newsroom publish`, and follow its advice.");
        }
        if (!roster.doubtedHosts().isEmpty()) {
            now.add(
                    "Another copy of the newsroom's folder may have removed one of the hosts, so its receipts do not count. Replace that host. Once `publish` has succeeded, `hollowmere newsroom show` says which it is.");
        }
        if (removed) {
            now.add("This host is no longer in its newsroom's roster. "
                    + (forwarder.isDone()
                            ? "The present hosts have all its mail, so it can be switched off."
                            : "Keep it running until it has given its mail to the present hosts."));
        }
        if (peers.stream().anyMatch(peer -> peer.silence().compareTo(PEER_SILENCE) > 0)) {
            now.add("Another of the newsroom's hosts is not answering, so new mail may have only one copy.");
        }
        now.stream().filter(warning -> !current.contains(warning)).forEach(LOG::warn);
        current = List.copyOf(now);
    }
}
