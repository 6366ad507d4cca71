package org.hollowmere.core.netdb.membership;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.wire.Internet;
import org.jspecify.annotations.Nullable;

/**
 * The routers to which an unlisted router shows its address: its contact cards and its guards. A desk or a server outlives those,
 * so while too few of them answer, its saved peers may stand in. A source has none.
 */
public final class Proxies {
    /** In subnets. A lone proxy could choose who seems to be alive. */
    static final int WANTED = 2;

    private final Environment env;
    private final Internet internet;
    private final Set<Contact> cards;
    private final Supplier<List<Contact>> guards;
    private final Set<Contact> savedPeers;
    /** Whether each answered when it was last asked. */
    private final Map<Contact, Boolean> answers = new LinkedHashMap<>();

    private final Set<Contact> standIns = new LinkedHashSet<>();
    private long shortSince;

    public Proxies(
            Environment env,
            Internet internet,
            List<Contact> cards,
            Supplier<List<Contact>> guards,
            List<Contact> savedPeers) {
        this.env = env;
        this.internet = internet;
        this.cards = new LinkedHashSet<>(cards);
        this.guards = guards;
        this.savedPeers = new LinkedHashSet<>(savedPeers);
        shortSince = env.now();
    }

    /** Adds peers from a backup. */
    public void restore(List<Contact> peers) {
        peers.stream()
                .limit(Math.max(0, KnownPeers.MAX_INTRODUCERS - savedPeers.size()))
                .forEach(savedPeers::add);
    }

    /** Whether a call to this router goes directly. */
    boolean mayDial(Contact router) {
        return all().anyMatch(router.withoutZeroRttKey()::equals)
                || (needsStandIns() && savedPeers.contains(router.withoutZeroRttKey()));
    }

    /** One in none of these subnets, and if possible one that answers. */
    @Nullable
    Contact choose(Set<Long> apartFrom) {
        List<Contact> candidates = Stream.concat(all(), needsStandIns() ? savedPeers.stream() : Stream.empty())
                .filter(proxy -> !apartFrom.contains(subnet(proxy)))
                .toList();
        return env.sample(candidates, candidates.size()).stream()
                .min(Comparator.comparingInt(proxy -> isAnswering(proxy) ? 0 : answers.containsKey(proxy) ? 2 : 1))
                .orElse(null);
    }

    boolean isAnswering(Contact proxy) {
        return answers.getOrDefault(proxy, false);
    }

    void onOutcome(Contact router, boolean answered) {
        Contact proxy = router.withoutZeroRttKey();
        if (!isShort()) shortSince = env.now();
        else if (answered && savedPeers.contains(proxy)) standIns.add(proxy);
        answers.put(proxy, answered);
        answers.keySet().retainAll(all().toList());
    }

    long subnet(Contact router) {
        return internet.subnet(router.endpoint());
    }

    private Stream<Contact> all() {
        return Stream.of(cards, guards.get(), standIns)
                .flatMap(routers -> routers.stream().map(Contact::withoutZeroRttKey))
                .distinct();
    }

    private boolean needsStandIns() {
        return isShort() && env.now() - shortSince >= RestartTimers.FIRST_PEERS_TIMEOUT;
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
