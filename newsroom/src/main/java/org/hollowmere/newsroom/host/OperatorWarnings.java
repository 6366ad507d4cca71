package org.hollowmere.newsroom.host;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.store.host.StoreHost;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.protocol.Standing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a host's operator should put right, for `hollowmere status`. Each warning is logged when it first appears. */
final class OperatorWarnings {
    private static final Logger LOG = LoggerFactory.getLogger("host");
    private static final String MAKE_ROOM =
            " Raise --newsroom-quota-mib, free some disk, or have the journalists delete what they have read.";
    private static final String NOT_CAUGHT_UP =
            "The newsroom host has not caught up with the other hosts. Do not restart another host, or replace its disk, until this warning has gone.";
    private static final String NO_SEAT =
            "The newsroom host's key is from an earlier version. Keep it running. It takes up its work after `hollowmere newsroom migrate` and `publish`.";

    static final List<String> STALLED = List.of(describe(HostStatus.Warning.STALLED));

    private volatile List<String> current = List.of();

    /** The rest may be a little old, but operators replace disks by this one. */
    List<String> current(boolean isBehind) {
        return isBehind
                ? Stream.concat(Stream.of(NOT_CAUGHT_UP), current.stream()).toList()
                : current;
    }

    private void show(List<String> warnings) {
        warnings.stream().filter(warning -> !current.contains(warning)).forEach(LOG::warn);
        current = List.copyOf(warnings);
    }

    void update(StoreHost host, HostStatus status, NewsroomPolicy policy, Today today, boolean sweepFailed) {
        if (host.standing().view().runs().isEmpty()) {
            boolean isFailing = status.warnings().contains(HostStatus.Warning.FAILING);
            show(List.of(isFailing ? describe(HostStatus.Warning.FAILING) : NO_SEAT));
            return;
        }
        var now = new ArrayList<String>();
        status.warnings().forEach(warning -> now.add(describe(warning)));
        if (sweepFailed) now.add("The newsroom host cannot erase mail that has expired. Check its disk.");
        if (policy.prices().hasRefusedForSpace())
            now.add("The newsroom host has refused mail for lack of space." + MAKE_ROOM);
        policy.roster().filter(_ -> status.state() != Standing.State.OUSTED).ifPresent(roster -> {
            if (roster.terms().expires() - today.network() <= Roster.WARNING_DAYS) {
                now.add("From " + LocalDate.ofEpochDay(roster.terms().expires())
                        + " the roster is out of date, and nobody can"
                        + " write. Run `hollowmere newsroom renew`, and publish the result.");
            }
        });
        show(now);
    }

    private static String describe(HostStatus.Warning warning) {
        String advice = switch (warning) {
            case CLOSED ->
                " `hollowmere newsroom publish` founds a new or migrated newsroom. If this host ran on another machine before, stop it and copy the folder"
                        + " `newsroom` from there, which may have the only copy of some mail. The last resort is `publish --accept-loss`.";
            case CATCHING_UP, SILENT_PEER, ALONE ->
                " `hollowmere newsroom replace-host` replaces one that is gone for good.";
            case VACANT_SEAT -> " If `hollowmere newsroom show` lists none, `add-host` makes its key.";
            case FULL, NEARLY_FULL, NO_ROOM_TO_COPY ->
                " The quota is --newsroom-quota-mib. Journalists can also delete what they have read."
                        + " If junk has filled it, let every desk fetch, and then publish `hollowmere newsroom renew --release-overdue`.";
            default -> "";
        };
        return "About the newsroom host: " + warning.text() + advice;
    }
}
