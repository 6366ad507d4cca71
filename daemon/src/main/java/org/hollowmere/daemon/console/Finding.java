package org.hollowmere.daemon.console;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.daemon.api.ErrorHints;
import org.hollowmere.daemon.health.HostHealth;
import org.hollowmere.daemon.health.Hosted;
import org.hollowmere.node.Destinations;

/** One thing about a router's health, in plain words, and what to do about it. */
record Finding(Level level, String title, String advice) {
    /** A few refusals and failures are normal in any network. */
    private static final int WORTH_MENTIONING = 10;

    private static final long STALLED_MILLIS = 4 * SampleHistory.INTERVAL_MILLIS;
    private static final long JOINING_MILLIS = 10_000;
    private static final String SEE_STATUS = "Run `hollowmere status`, which says which one and why.";

    enum Level {
        GOOD,
        NOTE,
        WARNING,
        TROUBLE
    }

    /** Always reports on the network, reachability, the clock and any host; on the rest only if something is wrong. */
    static List<Finding> all(SampleHistory history, long now) {
        RouterStatus status = history.latest().status();
        var findings = new ArrayList<>(List.of(network(history), role(status), clock(status)));
        if (now - history.latest().at() > STALLED_MILLIS) {
            findings.addFirst(new Finding(
                    Level.TROUBLE,
                    "The router has stopped responding",
                    "Everything below is out of date. Check the machine's load and the router's log, and restart it."));
        }
        if (status.isLineTooSlowForRestarts())
            findings.add(new Finding(Level.WARNING, "The line is very slow", ErrorHints.SLOW_LINE));
        Hosted hosted = history.latest().hosted();
        hosted.hosts().forEach(host -> findings.add(host(host)));
        if (hosted.mailboxesOffline() > 0) findings.add(new Finding(Level.TROUBLE, "A mailbox is offline", SEE_STATUS));
        else if (hosted.mailboxWarnings() > 0)
            findings.add(new Finding(Level.WARNING, "A mailbox needs attention", SEE_STATUS));
        if (ErrorHints.hasDuplicate(status)) {
            findings.add(
                    new Finding(Level.TROUBLE, "An address is online at two routers", Destinations.DUPLICATE_WARNING));
        }
        ErrorHints.onForeignSlots(status)
                .ifPresent(warning ->
                        findings.add(new Finding(Level.TROUBLE, "An address is online in an unknown slot", warning)));
        history.latest()
                .traffic()
                .warning()
                .ifPresent(advice ->
                        findings.add(new Finding(Level.NOTE, "It has used what its cap allows so far", advice)));
        refusals(history).ifPresent(findings::add);
        ownBuilds(history).ifPresent(findings::add);
        return findings;
    }

    private static Finding network(SampleHistory history) {
        RouterStatus status = history.latest().status();
        if (status.losesLongPackets())
            return new Finding(Level.TROUBLE, "The router cannot send or receive", ErrorHints.LOSES_LONG_PACKETS);
        if (status.ready() && !ErrorHints.isCutOff(status)) {
            return new Finding(
                    Level.GOOD,
                    "Connected to the network",
                    "It knows %d relays and %d floodfills, and has %d links open."
                            .formatted(status.knownRelays(), status.knownFloodfills(), status.links()));
        }
        return history.spanMillis() < JOINING_MILLIS
                ? new Finding(Level.NOTE, "Joining the network", "This takes a few seconds.")
                : new Finding(Level.TROUBLE, "The router cannot send or receive", ErrorHints.whyNotReady(status));
    }

    private static Finding host(HostHealth host) {
        String name = "The " + host.kind().word() + " host ";
        String advice = String.join(" ", host.warnings());
        if (host.inTrouble())
            return new Finding(Level.TROUBLE, name + "cannot take mail", advice.isEmpty() ? "It is starting." : advice);
        if (!advice.isEmpty()) return new Finding(Level.WARNING, name + "needs attention", advice);
        return new Finding(Level.GOOD, name + "serves", "It uses " + host.percentFull() + "% of its quota.");
    }

    private static Finding role(RouterStatus status) {
        if (!status.listed()) {
            return new Finding(
                    Level.GOOD, "Not listed", "It sends and hosts. It does not relay, so no list shows where it is.");
        }
        if (ErrorHints.isCutOff(status)) {
            return new Finding(
                    Level.NOTE, "Not relaying", "Whether others can reach it is not known while it hears nobody.");
        }
        return switch (status.reachability()) {
            case REACHABLE -> new Finding(Level.GOOD, "Reachable by others", "It can relay their tunnels.");
            case UNKNOWN ->
                new Finding(
                        Level.NOTE,
                        "Testing whether others can reach it",
                        "It does not relay until the test has finished.");
            case BEHIND_NAT ->
                new Finding(
                        Level.NOTE,
                        "Not reachable by others",
                        "It cannot relay. To relay, let its UDP port (see `--listen`) through"
                                + " your firewall, and forward it on your home router.");
        };
    }

    private static Finding clock(RouterStatus status) {
        if (!status.clockSynchronised()) {
            return new Finding(Level.NOTE, "Synchronising the clock", "Most of the routers that it asks must agree.");
        }
        if (!ErrorHints.isWallClockWrong(status)) {
            return new Finding(Level.GOOD, "The clock is right", "It agrees with the network's.");
        }
        long error = status.wallClockErrorMillis();
        return new Finding(
                Level.WARNING,
                "This machine's clock is %s %s".formatted(Page.duration(Math.abs(error)), error > 0 ? "fast" : "slow"),
                "The router uses the network time, and still works. Set the clock, for instance with"
                        + " `timedatectl set-ntp true`.");
    }

    private static Optional<Finding> refusals(SampleHistory history) {
        long refused = history.recent("builds_refused");
        if (refused < WORTH_MENTIONING || refused < history.recent("builds_accepted") / 4) return Optional.empty();
        String title = "It has refused %d tunnel builds in the last five minutes".formatted(refused);
        String commonest = Stream.of("bandwidth", "cpu", "memory", "quota", "stale", "unread")
                .max(Comparator.comparingLong(reason -> history.recent("builds_refused_" + reason)))
                .orElseThrow();
        return Optional.of(
                switch (commonest) {
                    case "bandwidth" ->
                        new Finding(
                                Level.NOTE,
                                title,
                                "Its relay bandwidth is fully used. If you have set a limit and can spare more, raise `--up-kbit` or `--monthly-cap`.");
                    case "cpu" ->
                        new Finding(
                                Level.WARNING,
                                title,
                                "The machine's CPU is overloaded. Stop other work, or lower `--up-kbit`.");
                    case "memory" ->
                        new Finding(
                                Level.NOTE,
                                title,
                                "It has reached its memory limit for relayed tunnels. No action is needed.");
                    default ->
                        new Finding(
                                Level.NOTE,
                                title,
                                "Some routers have exceeded their quota of builds. No action is needed.");
                });
    }

    private static Optional<Finding> ownBuilds(SampleHistory history) {
        long unanswered = history.recent("own_builds_timed_out") + history.recent("own_builds_unreachable");
        if (unanswered < WORTH_MENTIONING || unanswered < history.recent("own_builds_built")) return Optional.empty();
        return Optional.of(new Finding(
                Level.WARNING,
                "Most of its own tunnels fail to build",
                "Check that the line is not losing packets. If many"
                        + " relays have just left, this clears without any action."));
    }
}
