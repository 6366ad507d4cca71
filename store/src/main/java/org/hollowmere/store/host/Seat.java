package org.hollowmere.store.host;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.store.disk.Trust;
import org.hollowmere.store.group.Farewell;
import org.hollowmere.store.group.Run;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.View;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a host serves, as verify/models/seats.pml does. Every run begins by distrusting its disk. It serves once it
 * has copied from each other seat twice over, all in one view. A {@link Checkpoint} lets a run outlast its process. Any thread may use it. It never takes the disk's lock.
 */
final class Seat {
    /** One asking of all the other seats. A change of view begins the first again. */
    static final class Round {
        final View view;
        final boolean isLast;
        private final Map<Address, Standing> heard = new HashMap<>();

        /** This disk's overdue records that are gone from every host that has been heard. */
        private List<RecordId> gone = List.of();

        /** The same by donor, while this host lacks the room to finish copying from it. */
        private final Map<Address, Set<RecordId>> goneWhileFull = new HashMap<>();

        private Round(View view, boolean isLast) {
            this.view = view;
            this.isLast = isLast;
        }
    }

    /** A run that has caught up. It serves once it has erased what is gone from all the others, and marked its disk as used. */
    record Ready(Run run, List<RecordId> gone) {}

    private static final Duration OPERATORS_CLOCK_ERROR = Duration.ofDays(2);

    private final SeatKey key;
    private final Address address;
    private final ViewFile views;
    private final Checkpoint checkpoint;
    private final Runnable onChange;
    private @Nullable Run own;
    private Round round;
    private Trust trust = Trust.EMPTY;
    private boolean caughtUp;
    private List<RecordId> gone = List.of();
    private boolean serving;
    private boolean isVouchedFor;
    private @Nullable Break lastBreak;

    /** The network's time, as it was last given. */
    private long aliveAt;

    /** Minus the time of the founding, or 0 if that is not known. */
    private long founding;

    /** What each donor has said of its break's age during this run. */
    private final Map<Address, Break> donorsBreaks = new HashMap<>();

    private Doubts doubts = new Doubts();
    private Arbitration arbitration;
    private final Farewells farewells;

    /** The operator has said, during this run, that the group is new. No donor's word can then put a break before it. */
    private boolean isNew;

    /** The view in which it caught up from hosts that were all founding. */
    private @Nullable View foundedIn;

    Seat(SeatKey key, ViewFile views, Checkpoint checkpoint, Runnable onChange) {
        this.key = key;
        this.checkpoint = checkpoint;
        this.views = views;
        this.onChange = onChange;
        address = key.address();
        farewells = new Farewells(key, checkpoint);
        round = new Round(views.view(), false);
        arbitration = new Arbitration(views.view());
    }

    synchronized View view() {
        return views.view();
    }

    /** The hosts without a seat that it copies from. */
    synchronized List<Address> formers() {
        return views.formers();
    }

    synchronized void learn(View other) throws IOException {
        View before = view();
        if (!views.learn(other)) return;
        // It still answers as catching up, so a new run counts on being copied from.
        if (!serving) {
            caughtUp = false;
            lastBreak = null;
            founding = 0;
        }
        doubts.onLearnt(before, view(), lastBreak != null);
        round = new Round(view(), false);
        arbitration = new Arbitration(view());
        onChange.run();
        saveCheckpoint();
    }

    /** Another host has answered this one, or has asked to catch up from it. That may end its run, as {@link Doubts} says. */
    synchronized void onHeard(Address peer, Standing standing) throws IOException {
        Run run = run().orElse(null);
        if (run == null) return;
        if (standing.state() == Standing.State.SERVING)
            views.meet(view().runOf(peer).stream().toList());
        doubts.onHeard(run, view(), peer, standing);
        arbitration.onHeard(peer, standing, false);
        saveCheckpoint();
        if (serving && doubts.needNewRun(run)) endRun();
    }

    /** That host has no room to catch up from this one. Returns whether it may be this one's arbiter. That may end its run too. */
    synchronized boolean onArbiterOffered(Address peer, Standing standing) throws IOException {
        arbitration.onHeard(peer, standing, true);
        if (!serving || run().isEmpty()) return false;

        if (arbitration.needsNewRun()) endRun();
        return arbitration.isPrimary();
    }

    synchronized boolean isPrimary() {
        return arbitration.isPrimary();
    }

    synchronized void onOfferAnswered(Run during, Address donor, Standing standing, boolean isAccepted) {
        if (during.equals(own) && !serving) arbitration.onAnswer(donor, standing, isAccepted);
    }

    /** The same as that, unless it is an arbiter. */
    synchronized Standing shownToClients(Standing own) {
        return arbitration.shown(address, own).orElse(own);
    }

    private void endRun() throws IOException {
        stop();
        checkpoint.clear();
        onChange.run();
    }

    /** The run in which it holds its seat, if it does. */
    synchronized Optional<Run> run() {
        return view().runOf(address).filter(run -> run.equals(own));
    }

    /** Whether a higher run of its own key and seating has the seat: a twin's, or an earlier one by a clock that was ahead. */
    synchronized boolean isOustedByOwnKey() {
        return own != null
                && view().runOf(address)
                        .filter(run -> run.compareTo(requireNonNull(own)) > 0
                                && Seating.ORDER.compare(
                                                run.seating(),
                                                requireNonNull(own).seating())
                                        == 0)
                        .isPresent();
    }

    /** Begins a run, above all that are known of its key. Without a seat, it only gives to those who have one. */
    synchronized void start(long now, Trust ofDisk) throws IOException {
        stop();
        checkpoint.clear();
        setTime(now);
        trust = ofDisk;
        Run run = view().runOf(address).map(last -> last.next(key.seed(), now)).orElse(null);
        assert run == null || run.compareTo(view().runOf(address).orElseThrow()) > 0;
        if (run != null) learn(view().with(List.of(run)));
        own = run;
    }

    /** Whether the run of this machine's last process still has the seat, and nothing of it has been lost. */
    synchronized boolean mayResume(long now, Trust ofDisk) {
        if (own != null || ofDisk != Trust.USED) return false;

        View saved = checkpoint.resumable(now).map(Checkpoint.RunState::shown).orElse(null);
        return saved != null
                && saved.runOf(address).isPresent()
                && saved.runOf(address).equals(view().merge(saved).runOf(address));
    }

    /** Serves on in that run, as after a pause. */
    synchronized boolean resume(long now, Trust ofDisk) throws IOException {
        if (!mayResume(now, ofDisk)) return false;

        Checkpoint.RunState saved = checkpoint.resumable(now).orElseThrow();
        learn(saved.shown());
        own = view().runOf(address).orElseThrow();
        trust = ofDisk;
        setTime(now);
        lastBreak = saved.unbrokenSince() > 0 ? Break.of(saved.unbrokenSince(), 0) : null;
        founding = Math.min(0, saved.unbrokenSince());
        doubts.onLearnt(saved.shown(), view(), lastBreak != null);
        caughtUp = serving = true;
        saveCheckpoint();
        return true;
    }

    private void setTime(long now) {
        aliveAt = now;
        farewells.onTime(now);
    }

    /** Before anyone else can act on the change. */
    private void saveCheckpoint() throws IOException {
        if (!serving) return;

        if (run().isEmpty()) checkpoint.clear();
        else checkpoint.save(new Checkpoint.RunState(doubts.shown(view()), unbrokenSince(), aliveAt));
    }

    synchronized void stop() {
        own = null;
        caughtUp = serving = isVouchedFor = isNew = false;
        lastBreak = null;
        founding = 0;
        donorsBreaks.clear();
        foundedIn = null;
        doubts = new Doubts();
        arbitration = new Arbitration(view());
        round = new Round(view(), false);
    }

    synchronized void setTrust(Trust ofDisk) {
        isNew |= trust == Trust.EMPTY && ofDisk == Trust.FOUNDING;
        trust = ofDisk;
        onChange.run();
    }

    synchronized Round round() {
        return round;
    }

    /** Whether a copying from that host which begins now would help it to catch up. */
    synchronized boolean awaits(Address donor) {
        return !caughtUp && run().isPresent() && view().runOf(donor).isPresent() && !round.heard.containsKey(donor);
    }

    synchronized long breakAgeMillis() {
        return lastBreak == null ? 0 : lastBreak.ageMillis();
    }

    synchronized void onBreakAge(Address donor, Standing standing, long millis) {
        if (awaits(donor)) donorsBreaks.put(donor, Break.of(standing.unbrokenSince(), millis));
    }

    synchronized void onTime(long now) throws IOException {
        setTime(now);
        if (lastBreak != null) lastBreak.onTime(now);
        saveCheckpoint();
        if (run().isEmpty()) farewells.onOusted(view(), now);
    }

    synchronized void onServedClient(View view) throws IOException {
        farewells.onServedClient(view);
    }

    /** Whether it serves, or did so in a split group until it was ousted. */
    synchronized boolean hasServedLately() {
        return (serving && run().isPresent()) || farewells.own().isPresent();
    }

    /** What that host should hear: this machine's own if it is ousted, and otherwise one from that host's twin or former. */
    synchronized Optional<Farewell> farewellFor(Address peer) {
        return run().isEmpty() ? farewells.own() : view().runOf(peer).flatMap(it -> farewells.of(it.seating()));
    }

    /** What the two halves of a split group confirmed may not have come together. No group splits without a break. */
    synchronized void onFarewell(Farewell farewell, long now) throws IOException {
        farewells.keep(farewell, view());
        if (!serving || lastBreak == null || farewell.servedUntil() <= lastBreak.dated()) return;
        if (run().filter(it -> farewell.isFor(it.seating())).isEmpty()) return;
        lastBreak = Break.of(farewell.servedUntil(), 0);
        lastBreak.onTime(now);
        saveCheckpoint();
    }

    /**
     * A copying that began in that run and round has ended. This disk has all that the donor had when it gave that standing,
     * or else at some earlier time when it served in the same view.
     */
    synchronized void onCopied(
            Run during, Round began, Address donor, Standing standing, Set<RecordId> goneThere, long now) {
        if (!during.equals(own) || began != round || !awaits(donor)) return;
        if (!(standing.state().isDonor() || standsInFor(donor, standing))
                || !standing.view().equals(round.view)) return;
        round.gone = (round.heard.isEmpty() ? goneThere : round.gone)
                .stream().filter(goneThere::contains).toList();
        isVouchedFor |= standing.state() == Standing.State.SERVING;
        round.heard.put(donor, standing);
        if (round.heard.size() < view().runs().size() - 1) return;
        Collection<Standing> donors = round.heard.values();
        assert !serving && !round.heard.containsKey(address) && round.view.equals(view());
        if (round.isLast) {
            // A donor that is not serving may lack what only it and this host's disk had.
            boolean areFounding = donors.stream().allMatch(Standing::founding);
            boolean unsure = !areFounding && donors.stream().anyMatch(it -> it.state() != Standing.State.SERVING);
            if (!isNew) lastBreak = unsure ? Break.of(now, 0) : latestOfDonors().orElse(null);
            if (lastBreak != null) lastBreak.onTime(now);
            founding = donors.stream()
                    .mapToLong(Standing::unbrokenSince)
                    .filter(time -> time < 0)
                    .max()
                    .orElse(areFounding || isNew ? -now : 0);
            foundedIn = areFounding || isNew ? round.view : null;
            gone = round.gone;
            caughtUp = true;
        } else {
            round = new Round(round.view, true);
        }
        onChange.run();
    }

    /**
     * An empty disk is no donor, and the others wait until it has caught up from both. If it has no room for that, this host catches up
     * from the same three disks in its place. Two that are empty still take the operator.
     */
    private boolean standsInFor(Address donor, Standing standing) {
        return standing.state() == Standing.State.EMPTY
                && arbitration.lacksRoom(donor)
                && trust != Trust.EMPTY
                && round.heard.values().stream().allMatch(it -> it.state().isDonor());
    }

    /** A break whose age is not known may be as late as the present. */
    private Optional<Break> latestOfDonors() {
        return round.heard.entrySet().stream()
                .filter(each -> each.getValue().unbrokenSince() > 0)
                .map(each -> Optional.ofNullable(donorsBreaks.get(each.getKey()))
                        .filter(told -> told.dated() == each.getValue().unbrokenSince())
                        .orElseGet(() -> Break.of(each.getValue().unbrokenSince(), 0)))
                .reduce(Break::later);
    }

    private long unbrokenSince() {
        return lastBreak == null ? founding : lastBreak.date();
    }

    /** Returns what is gone from every donor. It would be erased before serving, and can make the room to get there. */
    synchronized List<RecordId> onGoneWhileFull(Round began, Address donor, Set<RecordId> goneThere) {
        if (began != round || !awaits(donor)) return List.of();
        round.goneWhileFull.put(donor, goneThere);
        if (round.goneWhileFull.size() < view().runs().size() - 1) return List.of();
        return goneThere.stream()
                .filter(id -> round.goneWhileFull.values().stream().allMatch(each -> each.contains(id)))
                .toList();
    }

    synchronized boolean serves() {
        return serving;
    }

    synchronized Optional<Ready> readyToServe() {
        return run().filter(_ -> caughtUp && !serving).map(run -> new Ready(run, gone));
    }

    /**
     * Whether its lack of an overdue record counts against that host's copy, as in verify/models/overdue.pml. It does only if
     * the group cannot have lost the record while that host was away. A disk that has served counts even before it has caught up,
     * but only where a third can outvote it.
     */
    synchronized boolean knowsWhatIsGoneFor(Address peer) {
        Run theirs = view().runOf(peer).orElse(null);
        if (theirs == null)
            return serving && Math.max(0, unbrokenSince()) < replacedAt(peer) - OPERATORS_CLOCK_ERROR.toMillis();
        return views.hasMet(theirs.seating().seat())
                && (serving || (trust == Trust.USED && view().runs().size() == Seating.SEATS));
    }

    /** Until then no loss could be accepted without it. It is 0 if that time is not known. */
    private long replacedAt(Address former) {
        return view().seatings().stream()
                .filter(it -> it.formers().equals(List.of(former)))
                .mapToLong(Seating::rank)
                .min()
                .orElse(0);
    }

    /** Whether it serves, or this run has copied from a host that did. It then has all that every seat has confirmed. */
    synchronized boolean isVouchedFor() {
        return serving || isVouchedFor;
    }

    /** False if its run has ended meanwhile, or its view has changed. */
    synchronized boolean serve(Ready ready) throws IOException {
        if (!readyToServe().equals(Optional.of(ready))) return false;
        assert round.isLast && round.heard.size() == view().runs().size() - 1 : "it has not copied twice from all";
        trust = Trust.USED;
        views.meet(view().runs());
        serving = true;
        arbitration.onCaughtUp();
        gone = List.of();
        saveCheckpoint();
        return true;
    }

    synchronized Standing standing(boolean hasAllChunks, int percentFull) {
        Standing.State state;
        if (view().runOf(address).isEmpty() || (own != null && run().isEmpty())) state = Standing.State.OUSTED;
        else if (own == null) state = Standing.State.STARTING;
        else if (serving) state = Standing.State.SERVING;
        else state = trust == Trust.EMPTY ? Standing.State.EMPTY : Standing.State.CATCHING_UP;
        boolean isFounding = serving ? view().equals(foundedIn) : trust == Trust.FOUNDING;
        return new Standing(doubts.shown(view()), state, unbrokenSince(), isFounding, hasAllChunks, percentFull);
    }
}
