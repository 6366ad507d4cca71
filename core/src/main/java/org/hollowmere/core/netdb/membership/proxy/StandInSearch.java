package org.hollowmere.core.netdb.membership.proxy;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.time.Timer;

/**
 * Finds peers to stand in while too few {@link Proxies} answer. Most likely our own line is down, and whoever is being
 * dialled when it comes back sees that. So each round first pings the proxies, and then tries two others, at growing
 * intervals. Only a start must be quicker, for promise 4: it begins with a {@link PeerSweep}.
 */
final class StandInSearch {
    /** With the wait for the proxies, this outlasts a dial, so that only one round's peers are being dialled. */
    private static final long MIN_PAUSE_MILLIS = 500;

    private static final long MAX_PAUSE_MILLIS = 30_000;
    private static final int MAX_PINGS = 12;
    private static final int MAX_TRIED_EARLIER = 128;

    /** An errand that has heard nobody for so long takes its low peers for dead, while it still has time to join. */
    private static final long LATE_LINE_MILLIS = 30_000;

    /** After so long the network itself may have changed, so the cards are used, and peers of any role are tried. */
    private static final long LAST_RESORT_MILLIS = 600_000;

    /** An errand can call nobody for ten minutes after that, so it must not follow a plain outage. */
    private static final long ERRANDS_LAST_RESORT_MILLIS = 3_600_000;

    private final Environment env;
    private final Proxies proxies;
    private final PeerSweep sweep;
    private final Supplier<List<Contact>> knownPeers;
    private final Consumer<Contact> ping;
    private final Timer round;
    private final Timer trial;
    /** Nobody is tried again until all have been. */
    private final Set<Contact> tried = new HashSet<>();

    /** Each outage tries these first, in the same order, or a line that often fails would show the router to everyone. */
    private final SequencedSet<Contact> triedEarlier = new LinkedHashSet<>();

    private List<Contact> onTrial = List.of();
    private long shortSince;
    private boolean wasShort = true;
    private boolean heardAny;
    private boolean hasHadEnough;
    private boolean hasSwept;

    /** @param ping must dial directly, and pass the outcome on to {@link #onOutcome} */
    StandInSearch(
            Environment env,
            Proxies proxies,
            PeerSweep sweep,
            Supplier<List<Contact>> knownPeers,
            Consumer<Contact> ping,
            Function<Runnable, Timer> whenOpen) {
        this.env = env;
        this.proxies = proxies;
        this.sweep = sweep;
        this.knownPeers = knownPeers;
        this.ping = ping;
        shortSince = env.now();
        trial = env.timers().timer(this::trial);
        round = whenOpen.apply(this::round);
    }

    /** A backup has named more peers. */
    void onRestored() {
        if (hasHadEnough) return;
        hasSwept = false;
        round.cancel();
        trial.after(0);
    }

    /** A sleep is no part of an outage, and the proxies must be the first to see its end. */
    void onWoken() {
        shortSince = env.now();
        trial.cancel();
        round.after(0);
    }

    void onOutcome(Contact peer, boolean answered) {
        boolean wasOnTrial = onTrial.contains(peer) || (!hasHadEnough && sweep.hasTried(peer));
        if (answered && wasOnTrial && proxies.isShort()) proxies.addStandIn(peer);
        proxies.onOutcome(peer, answered);
        if (answered) onTrial.forEach(proxies::onExposedTo);
        boolean isShort = proxies.isShort();
        boolean lineIsBack = !heardAny && answered && env.now() - shortSince >= RestartTimers.FIRST_PEERS_TIMEOUT;
        if (isShort && !wasShort) shortSince = env.now();
        if ((isShort && !wasShort) || lineIsBack) {
            trial.cancel();
            round.after(0);
        }
        if (!isShort) {
            hasHadEnough = true;
            sweep.stop();
            tried.clear();
        }
        wasShort = isShort;
        heardAny = proxies.isAnyAnswering();
    }

    /** That a forwarded call timed out proves nothing of its proxy, since the target can bring that about. */
    private void round() {
        if (!proxies.needsNoOthers())
            proxies.worthPinging().stream().limit(MAX_PINGS).forEach(ping);
        trial.after(RestartTimers.FIRST_PEERS_TIMEOUT);
    }

    private void trial() {
        onTrial = List.of();
        if (!wasShort) {
            round.after(MAX_PAUSE_MILLIS);
            return;
        }
        long shortFor = env.now() - shortSince;
        boolean isLastResort = shortFor >= (proxies.isErrand() ? ERRANDS_LAST_RESORT_MILLIS : LAST_RESORT_MILLIS);
        if (!hasHadEnough && !hasSwept) sweep.start();
        hasSwept = true;
        // The proxies are pinged without a pause during a sweep, so that they are the first to see the line come up.
        if (sweep.isRunning() || (isLastResort && proxies.useCards())) {
            round();
            return;
        }
        onTrial = draw(isLastResort);
        if (heardAny) onTrial.forEach(proxies::onExposedTo);
        onTrial.forEach(ping);
        round.after(Math.clamp(shortFor / 10, MIN_PAUSE_MILLIS, MAX_PAUSE_MILLIS));
    }

    /** Possible far ends come last, since each that is dialled leaves fewer to end tunnels at. */
    private List<Contact> draw(boolean ofAnyRole) {
        // While anyone answers, new guards can be drawn, and no peer is needed that the router has only heard of.
        List<Contact> candidates = proxies.possibleStandIns(heardAny ? List.of() : knownPeers.get()).stream()
                .filter(peer -> ofAnyRole || !hasHadEnough || !proxies.mayBeFarEnd(peer))
                .filter(ofAnyRole ? _ -> true : sparesCalls())
                .toList();
        tried.retainAll(new HashSet<>(candidates));
        if (tried.size() == candidates.size()) tried.clear();
        List<Contact> drawn = Stream.concat(
                        triedEarlier.stream().filter(candidates::contains),
                        env.sample(candidates, candidates.size()).stream())
                .distinct()
                .filter(peer -> !tried.contains(peer))
                .sorted(Comparator.comparing(proxies::mayBeFarEnd))
                .limit(Proxies.WANTED)
                .toList();
        tried.addAll(drawn);
        if (triedEarlier.size() < MAX_TRIED_EARLIER) triedEarlier.addAll(drawn);
        return drawn;
    }

    private Predicate<Contact> sparesCalls() {
        if (hasHadEnough) return proxies.sparesCalls(knownPeers.get());
        boolean mayBeLateLine = !heardAny && env.now() - shortSince < LATE_LINE_MILLIS;
        return mayBeLateLine ? proxies.sparesFirstCalls() : proxies.sparesCalls(List.of());
    }
}
