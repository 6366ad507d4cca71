package org.hollowmere.daemon.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.netdb.membership.Awaited;
import org.hollowmere.core.netdb.membership.NetworkSize;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.node.Destinations;
import org.hollowmere.node.RouterLoop;
import org.jspecify.annotations.Nullable;

/** Explains each error to the user, with what to do about it. */
public final class ErrorHints {
    static final String UNPUBLISHED =
            "The address has tunnels, but floodfills have not confirmed that it can be found. The network may be overloaded; try again.";

    public static final String LOSES_LONG_PACKETS =
            "This machine's line drops UDP packets of full size, so messages cannot pass. It needs an MTU of 1,280: check any VPN or tunnel, or use --bridge.";

    public static final String SLOW_LINE =
            "A round trip on this machine's line takes about 5 s or more. After a restart its addresses may need over 45 s to be reachable, and beyond 8 s it cannot join. Stop whatever fills the line, or use another.";

    /** Longer than the gap between the keepalives of the quietest link. */
    private static final long CUT_OFF_AFTER_MILLIS = 20_000;

    private static final String AVOIDS_FAR_ENDS =
            " If the connection works, most relays may have stopped. For up to ten minutes the router does not try those that"
                    + " could match its IP address with its destinations.";

    private ErrorHints() {}

    public static List<String> on(RouterStatus status) {
        var advice = new ArrayList<String>();
        if (status.losesLongPackets()) advice.add(LOSES_LONG_PACKETS);
        if (status.isLineTooSlowForRestarts()) advice.add(SLOW_LINE);
        if (!status.ready() || isCutOff(status)) advice.add(whyNotReady(status));
        if (isWallClockWrong(status)) {
            long error = status.wallClockErrorMillis();
            advice.add(
                    "This machine's clock is wrong: %d s %s the network's. The router uses the network time and still works; set the clock when you can."
                            .formatted(Math.abs(error) / 1000, error > 0 ? "ahead of" : "behind"));
        }
        if (hasDuplicate(status)) advice.add(Destinations.DUPLICATE_WARNING);
        onForeignSlots(status).ifPresent(advice::add);
        return advice;
    }

    /** As {@link #on(RouterStatus)}, with what the router's transport knows. */
    public static List<String> on(RouterStatus status, RouterLoop loop) {
        var advice = new ArrayList<>(on(status));
        loop.transportTrouble()
                .ifPresent(why -> advice.add("The last try to connect to a bridge failed: " + why + "."));
        return advice;
    }

    public static Optional<String> onForeignSlots(RouterStatus status) {
        return status.destinations().stream()
                .map(it -> it.foreignSlots().numbers())
                .filter(slots -> !slots.isEmpty())
                .findFirst()
                .map(Destinations::foreignSlotWarning);
    }

    public static boolean hasDuplicate(RouterStatus status) {
        return status.destinations().stream().anyMatch(RouterStatus.OfDestination::duplicated);
    }

    /** A drop's hosts answer for it, so its owner's router is never the cause. */
    public static String onSendTo(String recipient, Reason reason) {
        if (!DropAddress.resembles(recipient)) return on(reason);
        return switch (reason) {
            case NOT_FOUND ->
                "That drop takes no mail: its mailbox was deleted, or its token revoked. Ask its owner where to write.";
            case MAILBOX_UNAVAILABLE ->
                "Fewer than two of that drop's hosts answer. Try again later, or ask its owner for a newer address.";
            default -> on(reason);
        };
    }

    public static String on(Reason reason) {
        return switch (reason) {
            case BAD_ADDRESS -> "No destination can have that address. Copy it again.";
            case TOO_LARGE -> "A message holds at most 1 MiB. Split it into several.";
            case NOT_FOUND ->
                "That address could not be found. Check it, or try again later: its router may be off, cut off or overloaded."
                        + " A private site needs an invitation.";
            case NO_RECORD ->
                "No record of that address has come yet. Its router may be restarting, or the network may be in trouble."
                        + " Check the address, and try again in a minute.";
            case NOT_READY ->
                "The router lacks working tunnels or the network's time, or is stopping. `hollowmere status` says more.";
            case NO_CAPACITY ->
                "The router, or the way to the peer, is at one of its limits. Slow down, close what is unused, or raise --max-tunnels or --max-addresses.";
            case TIMEOUT -> "The peer did not answer in time. Try again, on a new stream.";
            case PEER_RESTARTED -> "The peer has restarted. Try again, on a new stream.";
            case PEER_FULL -> "The peer is overloaded, or its mailbox is full. Try again later, on a new stream.";
            case MAILBOX_UNAVAILABLE ->
                "The mailbox's router is up, but cannot store mail now: fewer than two of its hosts answer, or it is still starting. Try again later, on a new stream.";
            case STREAM_CLOSED -> "That stream has ended. Open another, with a new label.";
        };
    }

    public static boolean isWallClockWrong(RouterStatus status) {
        return status.clockSynchronised() && Math.abs(status.wallClockErrorMillis()) > NetworkTime.MAX_ERROR_MILLIS;
    }

    /** What it has concluded since then, about the network's size or its own reachability, means nothing. */
    public static boolean isCutOff(RouterStatus status) {
        return status.silentMillis() > CUT_OFF_AFTER_MILLIS;
    }

    public static String whyNotReady(RouterStatus status) {
        if (isCutOff(status) && status.awaited() != Awaited.BRIDGE) {
            return "No other router has been heard for %d s. Check this machine's connection, and that UDP is not blocked. The router keeps trying."
                            .formatted(status.silentMillis() / 1000)
                    + (status.listed() ? "" : AVOIDS_FAR_ENDS);
        }
        Awaited awaited = status.awaited();
        if (status.links() == 0 && awaited != Awaited.ROUTE && awaited != Awaited.BRIDGE) awaited = Awaited.PEERS;
        return switch (awaited) {
            case PEERS ->
                "No router from the bootstrap file or the saved peers has answered yet; still trying. Check that they are"
                        + " running and that UDP is not blocked, or get newer contact cards."
                        + (status.listed()
                                ? ""
                                : " If they are running, UDP seems to be blocked here: get a bridge's card, and name its file with --bridge.");
            case RELAYS, FLOODFILLS -> onSize(status.size()).orElseThrow();
            case SECOND_OPINION ->
                "Too few routers have answered to check what they say: two in different subnets must agree. Still trying;"
                        + " more contact cards, from other people, would help.";
            case TIME ->
                "The clock is not synchronised yet: routers in at least three subnets must answer within 8 s, and most must agree.";
            case RELAY_LISTS -> "The router is waiting for floodfills to send their lists of relays.";
            case ROUTE ->
                "This machine has no route to the relays, so nothing can be sent. It is offline, or it has only IPv6 and they"
                        + " have only IPv4, or --listen names the wrong kind of address. A machine with only IPv6 can use a"
                        + " bridge: see --bridge.";
            case BRIDGE ->
                "No router can be reached through a bridge; still trying. Check the line, and any proxy. If this lasts, get the"
                        + " card of another bridge, or newer contact cards.";
            case null -> "The router has just become ready.";
        };
    }

    /** What the network lacks, if it is known to be too small. */
    public static Optional<String> onSize(@Nullable NetworkSize size) {
        if (size == null || !size.isTooSmall()) return Optional.empty();
        String lack = size.relays() < NetworkSize.MIN_RELAYS
                ? "it needs %d routers that others can reach, in different subnets, and has %d. Start more with --relay, or open their UDP ports."
                        .formatted(NetworkSize.MIN_RELAYS, size.relays())
                : "it needs %d floodfills in different subnets, and has %d. Start more relays without --never-floodfill."
                        .formatted(NetworkSize.MIN_FLOODFILLS, size.floodfills());
        return Optional.of("The network is too small: " + lack);
    }
}
