package org.hollowmere.core.stream;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.hollowmere.core.garlic.Session;
import org.hollowmere.core.stream.Cloves.Ask;
import org.hollowmere.core.stream.Cloves.End;
import org.hollowmere.core.stream.Dispatcher.Progress;
import org.hollowmere.core.stream.Outbox.Slice;
import org.hollowmere.core.stream.Routes.Need;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.Bounce;
import org.hollowmere.core.tunnel.Label;
import org.hollowmere.core.tunnel.Lease;
import org.jspecify.annotations.Nullable;

/** Gets one stream's pieces, answers and leases to the peer: fills parcels, and tries again until they are heard. */
final class Courier {
    private static final long NO_ROUTE_RETRY_MILLIS = 1_000;
    private static final long STUCK_MILLIS = 5_000;
    private static final long LEAST_REST_MILLIS = 250;

    /** The stream that a courier works for. */
    interface Owner {
        /** Something has changed; call {@link Courier#tend} before the turn ends. */
        void wake();

        /** {@link Courier#alarm} may have moved. */
        void rearm();

        /** Whether it goes ahead of the queue for now. */
        boolean hasPass();
    }

    private final Surroundings around;
    private final Dispatcher dispatcher;
    private final Owner owner;
    private final Session session;
    private final Outbox outbox;
    private final Answers answers;
    private final Offer offer;
    private final Routes routes;
    private final Flight flight;
    private final Questions questions;

    /** Grows whenever the opening and the offer should be sent again, on whichever route is used. */
    private int edition;

    private boolean metBusyGateway;
    private int rotations;
    private int nextPart;
    private int trickledIn = -1;
    private int pushedIn = -1;
    private boolean lacksLeases;
    private boolean piecesStranded;
    private long lookedUpAt = Long.MIN_VALUE;
    private long retryAt = Timers.NEVER;
    private @Nullable End end;

    Courier(Surroundings around, Dispatcher dispatcher, Owner owner, Session session, Outbox outbox, Inbox inbox) {
        this.around = around;
        this.dispatcher = dispatcher;
        this.owner = owner;
        this.session = session;
        this.outbox = outbox;
        this.answers = new Answers(session.received(), inbox);
        this.offer = new Offer(around);
        this.routes = new Routes(around, offer, outbox, dispatcher.busyLeases());
        this.flight = new Flight(around, dispatcher, outbox, routes);
        this.questions = new Questions(around);
    }

    Session session() {
        return session;
    }

    /** Whether the peer may know of this stream. */
    boolean hasSpoken() {
        return session.counter() > 0 || session.isEstablished();
    }

    boolean isPeerFull() {
        return flight.isPeerFull();
    }

    int inFlight() {
        return flight.awaited();
    }

    boolean hasPass() {
        return owner.hasPass();
    }

    long peerGoneAt() {
        return questions.peerGoneAt();
    }

    boolean wantsLookup() {
        int tolerated = dispatcher.isCongested() ? 2 : session.isEstablished() ? 1 : 0;
        return lacksLeases || flight.silence() > tolerated;
    }

    void onLookedUp(List<Lease> leases) {
        lacksLeases = false;
        lookedUpAt = around.now();
        if (routes.onLookedUp(leases) && flight.silence() > 0) resendIf(flight.giveUpOn(_ -> true));
    }

    /** Takes in all of a parcel but its pieces and receipts; {@code fate} is what became of the pieces. */
    void onCloves(int counter, Cloves cloves, Inbox.Fate fate) {
        Ack ack = cloves.ack();
        if (ack != null) {
            session.onAcknowledged(ack.top() - 1);
            if (offer.onAck(ack)) questions.onOfferConfirmed();
            if (flight.onAck(ack, cloves.ask() == Ask.AGAIN)) questions.onAnswered();
        }
        if (!cloves.leases().isEmpty() && counter > pushedIn) {
            boolean first = pushedIn < 0; // The first push picks among the published leases; it withdraws none.
            pushedIn = counter;
            lacksLeases = false;
            if (routes.onPushed(cloves.leases()) && !first) resendIf(flight.giveUpOn(route -> !routes.isOpen(route)));
        }

        questions.onHeard(!cloves.pieces().isEmpty());
        answers.onParcel(counter, cloves, fate, around.tunnels().isCrowded(), around.now());
    }

    void onDelivered() {
        questions.onDelivered();
    }

    void oweReceipt() {
        answers.oweBy(around.now());
    }

    /** {@code sure}: no other stream has sent to that lease lately, so the parcel was ours. */
    void onBounce(long leaseId, Bounce bounce, boolean sure) {
        if (end != null) return;
        metBusyGateway |= bounce == Bounce.BUSY;
        for (Route route : routes.to(leaseId, around.now() - Dispatcher.BOUNCE_MILLIS)) {
            boolean answer = flight.lastWasAnswer(route);
            if (bounce == Bounce.BUSY && !answer && route.inFlight == 0) continue;
            long rest = LEAST_REST_MILLIS << (bounce == Bounce.BUSY ? 0 : route.strikes(around.now()));
            if (sure || bounce != Bounce.BUSY) {
                route.rest(around.now(), around.random().nextLong(rest, 2 * rest));
            }
            if (answer && (sure || bounce != Bounce.BUSY)) oweReceipt();
            if (bounce == Bounce.BUSY) flight.onBusy(route, sure);
            else flight.giveUpOn(route::equals);
            lacksLeases |= bounce != Bounce.BUSY
                    && (route.strikes(around.now()) > 1 || routes.choose(Need.ROOM, null) == null);
            resendIf(true);
        }
        owner.wake();
    }

    /** Says whether the stream has anything to do about it. */
    boolean onTunnelsChanged() {
        offer.onTunnelsChanged();
        boolean lost = flight.giveUpOn(route -> !route.tunnel.isInService());
        resendIf(lost);
        boolean pushing = questions.onLeasesGone(offer.gone(), offer.isAllGone(), !outbox.isEmpty());
        return lost || pushing || retryAt != Timers.NEVER;
    }

    /** Acts on whatever has come due. */
    void tend() {
        if (flight.expire()) {
            offer.suspect();
            resendIf(true);
        }
        if (around.now() >= retryAt) retryAt = Timers.NEVER;
        // Pieces that have no route may have arrived all the same, and a question can go where they cannot.
        boolean quiet = !flight.isAwaiting() && (!outbox.hasPiece() || (piecesStranded && hasSpoken()));
        questions.tend(quiet, !outbox.isEmpty(), flight.patience());
        if (around.now() >= answers.dueAt()) dispatcher.requestAnswer(this);
        requestTurn();
    }

    long alarm() {
        long alarm = around.sooner(questions.alarm(), answers.dueAt());
        alarm = around.sooner(alarm, retryAt);

        return Math.min(alarm, flight.checkAt());
    }

    void requestTurn() {
        if (hasData() || questions.isDue()) dispatcher.request(this, Math.max(1, outbox.backlog()));
    }

    void onServed() {
        owner.rearm();
    }

    /** Sends one parcel, with its twin and whatever must go ahead of it. */
    Progress sendNext(boolean onlyIfOwed) {
        boolean owed = around.now() >= answers.dueAt();
        if (onlyIfOwed && !owed) return Progress.IDLE;
        boolean data = hasData();
        boolean urgent = owed || questions.isDue();
        if (!data && !urgent) return Progress.IDLE;
        Route route = data ? routeForPieces() : null;
        if (route == null) {
            data = false;
            if (urgent) route = routes.choose(Need.ROOM, null);
            if (route == null) return onNoRoute();
        }
        resendIf(routes.prepare(route));
        if (trickleOpening(route)) return Progress.SENT;
        Ack ack = answers.current(around.now());
        int room = Session.ROOM - Cloves.ASK_SIZE - (ack == null ? 0 : ack.size());
        send(route, ack, data ? outbox.take(room) : List.of(), Need.ROOM);
        return Progress.SENT;
    }

    /** From now on, only {@link #sayEnd} sends anything. */
    void stop(End last) {
        end = last;
        flight.clear();
        dispatcher.remove(this);
    }

    void sayEnd() {
        // It would take a whole opening, for a peer that may never have heard of us.
        if (!session.isEstablished() && dispatcher.isStarved()) return;
        Route route = around.time().isSure() ? routes.choose(Need.NOTHING, null) : null;
        if (route != null) send(route, answers.current(around.now()), List.of(), Need.NOTHING);
    }

    private @Nullable Route routeForPieces() {
        Route route = routes.choose(Need.WINDOW_AND_ROOM, null);
        piecesStranded = route == null && routes.obstacle() == Routes.Obstacle.NO_LEASE;
        return route;
    }

    private boolean hasData() {
        return outbox.hasPiece() && flight.allowsData();
    }

    /** Nothing goes unanswered while all leases rest, and yet the peer may have published better ones. */
    private void lookAgainIfStuck() {
        if (lacksLeases || around.now() - Math.max(outbox.oldestAcceptedAt(), lookedUpAt) < STUCK_MILLIS) return;
        lacksLeases = true;
        owner.wake();
    }

    private void resendIf(boolean lost) {
        if (lost) edition++;
    }

    /** A paced lease would turn away the tail of a burst, so the opening goes ahead part by part. Says if one did. */
    private boolean trickleOpening(Route route) {
        if (session.isEstablished()
                || trickledIn == edition
                || !dispatcher.busyLeases().isPaced(route.lease.id())) {
            return false;
        }
        List<byte[]> parts = session.opening(around.random());
        route.tunnel.send(route.lease, parts.get(nextPart), Label.of(Label.Purpose.OPENING));
        dispatcher.onSent(this, route.lease.id(), 1);
        if (metBusyGateway) {
            route.restsUntil = around.now() + around.random().nextLong(LEAST_REST_MILLIS, 2 * LEAST_REST_MILLIS);
        }
        nextPart = (nextPart + 1) % parts.size();
        if (nextPart == 0) trickledIn = edition;
        return true;
    }

    private Progress onNoRoute() {
        switch (routes.obstacle()) {
            case ROOM -> {
                return Progress.NO_ROOM;
            }
            case WINDOW -> {}
            case RESTING -> {
                retryAt = routes.restEndsAt();
                lookAgainIfStuck();
            }
            case NO_LEASE -> {
                // A new peer's leases may be a moment behind its first piece.
                boolean expectsLeases = pushedIn < 0 && session.counter() == 0 && session.isEstablished();
                if (!lacksLeases && !expectsLeases) {
                    lacksLeases = true;
                    owner.wake();
                }
                retryAt = Math.min(retryAt, around.now() + NO_ROUTE_RETRY_MILLIS);
            }
        }
        return Progress.IDLE;
    }

    private void send(Route route, @Nullable Ack ack, List<Slice> slices, Need twinNeeds) {
        resendIf(routes.prepare(route));
        boolean asks = end == null && (questions.isDue() || !slices.isEmpty());
        boolean copyData = !slices.isEmpty()
                && flight.silence() == 0
                && Copies.areWorthIt(!session.isEstablished(), slices.getLast().piecesInMessage());
        boolean copyAnswer = answers.isWantedTwice();
        Route twin = (copyData || copyAnswer) && !dispatcher.isCongested()
                ? routes.choose(copyData ? Need.WINDOW_AND_ROOM : twinNeeds, route)
                : null;
        Ask ask = null;
        if (asks && flight.silence() > 0) ask = Ask.AGAIN;
        else if (twin != null && copyData) ask = Ask.TWICE;
        else if (asks && slices.isEmpty()) ask = Ask.ONCE;
        carry(route, ack, ask, slices);
        if (twin != null) {
            twin.lastUsed = around.now();
            carry(twin, ack, copyData ? ask : null, copyData ? slices : List.of());
        }
        answers.onSent();
        if (asks) questions.onAsked(!slices.isEmpty());
    }

    private void carry(Route route, @Nullable Ack ack, @Nullable Ask ask, List<Slice> slices) {
        boolean greets = route.edition != edition;
        route.edition = edition;
        List<byte[]> opening = greets && trickledIn != edition ? session.opening(around.random()) : List.of();
        var burst = new ArrayList<>(opening);
        List<Piece> pieces = slices.stream().map(outbox::pieceOf).toList();
        List<Lease> leases = end == null ? offer.unconfirmed() : List.of();
        var cloves = new Cloves(ack, ask, leases, pieces, end);
        if (!leases.isEmpty() && cloves.toBytes().length > Session.ROOM) {
            if (greets) burst.add(seal(route, new Cloves(null, null, leases, List.of(), null), List.of()));
            cloves = new Cloves(ack, ask, List.of(), pieces, end);
        }
        burst.add(seal(route, cloves, slices));
        // A busy gateway takes the head of a burst and drops its tail, so the parcels take turns at being first.
        if (metBusyGateway && burst.size() > 1) Collections.rotate(burst, ++rotations);
        for (byte[] parcel : burst) route.tunnel.send(route.lease, parcel, label(opening.contains(parcel), pieces));
        dispatcher.onSent(this, route.lease.id(), burst.size());
    }

    private Label label(boolean opening, List<Piece> pieces) {
        Label.Purpose purpose = pieces.isEmpty() ? Label.Purpose.ACK : Label.Purpose.MESSAGE;
        List<Long> messages = pieces.stream().map(Piece::seq).toList();
        return new Label(opening ? Label.Purpose.OPENING : purpose, outbox, messages, null);
    }

    private byte[] seal(Route route, Cloves cloves, List<Slice> slices) {
        if (!slices.isEmpty()) routes.onPiecesSent(route);
        if (!cloves.leases().isEmpty()) offer.onSent(session.counter());
        flight.add(session.counter(), route, slices, cloves.wantsAnswer());
        return session.seal(cloves.toBytes());
    }
}
