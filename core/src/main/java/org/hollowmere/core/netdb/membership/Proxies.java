package org.hollowmere.core.netdb.membership;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.wire.Internet;
import org.jspecify.annotations.Nullable;

/**
 * The routers to which an unlisted router shows its address: its contact cards and its guards. While too few of them
 * answer, <i>other peers</i> may stand in: those that it has saved, and the cards that a visitor has not drawn.
 */
public final class Proxies {
    /** In subnets. A lone proxy could choose who seems to be alive. */
    static final int WANTED = 2;

    /** One more than are wanted, since one may be dead. */
    private static final int CARDS_OF_A_VISIT = WANTED + 1;

    private final Environment env;
    private final Internet internet;
    private final Set<Contact> cards;
    private final Supplier<List<Contact>> guards;
    private final Set<Contact> otherPeers;
    /** Whether each answered when it was last asked. */
    private final Map<Contact, Boolean> answers = new LinkedHashMap<>();

    private final Set<Contact> standIns = new LinkedHashSet<>();
    /** Those that have been pinged since they last answered. */
    private final Set<Contact> pinged = new HashSet<>();

    private final Set<Contact> exposedTo;
    private long shortSince;
    /** Whether enough have answered at some time since the start. */
    private boolean hasHadEnough;
    /** From then on, the only other peer that may be dialled. */
    private @Nullable Contact onTrial;

    public Proxies(
            Environment env,
            Internet internet,
            List<Contact> cards,
            Supplier<List<Contact>> guards,
            List<Contact> otherPeers) {
        this.env = env;
        this.internet = internet;
        this.cards = new LinkedHashSet<>(cards);
        this.guards = guards;
        this.otherPeers = new LinkedHashSet<>(otherPeers);
        exposedTo = new LinkedHashSet<>(cards);
        shortSince = env.now();
    }

    /**
     * Keeps to a few of the cards, in different subnets. A small network's list names most of its relays, and a visitor
     * that had dialled them all would have none left to end its tunnels at.
     */
    public void drawCardsForOneVisit() {
        if (cards.size() <= CARDS_OF_A_VISIT) return;
        Map<Long, List<Contact>> bySubnet =
                cards.stream().collect(Collectors.groupingBy(this::subnet, LinkedHashMap::new, Collectors.toList()));
        otherPeers.addAll(cards);
        cards.clear();
        for (List<Contact> members : env.sample(List.copyOf(bySubnet.values()), CARDS_OF_A_VISIT))
            cards.addAll(env.sample(members, 1));
        exposedTo.retainAll(cards);
    }

    /** A live view of the cards in use, and of the other peers that have been dialled in their place. */
    public Set<Contact> exposedTo() {
        return Collections.unmodifiableSet(exposedTo);
    }

    void onDialling(Contact router) {
        Contact proxy = router.withoutZeroRttKey();
        if (otherPeers.contains(proxy)) exposedTo.add(proxy);
    }

    /** Adds peers from a backup. */
    public void restore(List<Contact> peers) {
        peers.stream()
                .limit(Math.max(0, KnownPeers.MAX_INTRODUCERS - otherPeers.size()))
                .forEach(otherPeers::add);
    }

    /** Whether a call to this router goes directly. */
    boolean mayDial(Contact router) {
        return Stream.concat(all(), possibleStandIns()).anyMatch(router.withoutZeroRttKey()::equals);
    }

    /** One in none of these subnets, and if possible one that answers. */
    @Nullable
    Contact choose(Set<Long> apartFrom) {
        List<Contact> candidates = Stream.concat(all(), possibleStandIns())
                .filter(proxy -> !apartFrom.contains(subnet(proxy)))
                .toList();
        return env.sample(candidates, candidates.size()).stream()
                .min(Comparator.comparingInt(proxy -> isAnswering(proxy) ? 0 : answers.containsKey(proxy) ? 2 : 1))
                .orElse(null);
    }

    boolean isAnswering(Contact proxy) {
        return answers.getOrDefault(proxy, false);
    }

    /**
     * Returns the proxies to ping, so that no other peer is dialled while enough are up. That a forwarded call timed out
     * proves nothing of its proxy, since the target can bring that about.
     */
    List<Contact> onOutcome(Contact router, boolean answered) {
        Contact proxy = router.withoutZeroRttKey();
        boolean lineIsBack = answered && hasHadEnough && !answers.containsValue(true);
        if (isShort() && answered && otherPeers.contains(proxy)) standIns.add(proxy);
        if (!isShort() || lineIsBack) shortSince = env.now();
        answers.put(proxy, answered);
        List<Contact> all = all().toList();
        answers.keySet().retainAll(all);
        pinged.removeIf(other -> lineIsBack || isAnswering(other) || !all.contains(other));
        if (proxy.equals(onTrial)) onTrial = null;
        hasHadEnough |= !isShort();
        if (otherPeers.isEmpty() || !isShort() || (answered && !lineIsBack)) return List.of();
        return all.stream()
                .filter(other -> !isAnswering(other) && pinged.add(other))
                .toList();
    }

    long subnet(Contact router) {
        return internet.subnet(router.endpoint());
    }

    private Stream<Contact> all() {
        return Stream.of(cards, guards.get(), standIns)
                .flatMap(routers -> routers.stream().map(Contact::withoutZeroRttKey))
                .distinct();
    }

    /**
     * A start must be quick. Later on, silence most likely means that our own line is down, and whoever is being dialled
     * when it comes back sees that. So they are then tried one at a time.
     */
    private Stream<Contact> possibleStandIns() {
        if (!isShort() || env.now() - shortSince < RestartTimers.FIRST_PEERS_TIMEOUT) return Stream.empty();
        if (!hasHadEnough) return otherPeers.stream();
        if (onTrial == null) {
            List<Contact> tried = all().toList();
            List<Contact> others =
                    otherPeers.stream().filter(peer -> !tried.contains(peer)).toList();
            onTrial = env.sample(others, 1).stream().findFirst().orElse(null);
        }
        return Stream.ofNullable(onTrial);
    }

    private boolean isShort() {
        return answers.keySet().stream()
                        .filter(this::isAnswering)
                        .map(this::subnet)
                        .distinct()
                        .count()
                < WANTED;
    }
}
