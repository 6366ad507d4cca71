package org.hollowmere.core.backup;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.tunnel.relay.Relay;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;

/**
 * The peer lists that a relay holds in memory for its neighbours, one for each link. Each is only ever sent to the
 * address that deposited it. A list is kept while its link lives, and is offered for a while if the link fails.
 */
final class BackupStore {
    private static final long MIN_ANSWER_GAP_MILLIS = 1_000;

    private static final int MAX_ANSWERS_PER_SECOND = 8;
    private static final int CAPACITY = 1024;

    /**
     * Each subnet's quota is a secret number between these. If it were known, a stranger could fill its own subnet's
     * quota, and learn from the shortfall that we are the guard of a router there.
     */
    static final int MIN_PER_SUBNET = 8;

    static final int MAX_PER_SUBNET = 39;

    /** @param paid the bytes deposited on the link, up to {@link BackupOffers#FULL_PRICE} */
    private record Deposit(Link link, PeerList list, int paid) {}

    private final Environment env;
    private final Internet internet;
    private final Links links;
    private final BackupOffers offers;
    private final AddressCookies cookies;
    private final TokenBucket answers;
    private final ExpiringMap<Endpoint, Boolean> answered;
    private final byte[] quotaSecret;
    private final Map<Long, Deposit> byLinkId = new LinkedHashMap<>();
    private final Map<Long, Integer> countBySubnet = new HashMap<>();

    BackupStore(Environment env, Internet internet, Links links) {
        this.env = env;
        this.internet = internet;
        this.links = links;
        offers = new BackupOffers(env.timers(), links);
        answers = new TokenBucket(env.timers(), MAX_ANSWERS_PER_SECOND, 2 * MAX_ANSWERS_PER_SECOND);
        answered = new ExpiringMap<>(env.timers(), MIN_ANSWER_GAP_MILLIS, 3 * MAX_ANSWERS_PER_SECOND);
        cookies = new AddressCookies(env);
        quotaSecret = env.randomKey();
    }

    /** When the store is full, existing depositors can renew their lists, and new ones are ignored. */
    void onDeposit(Link link, PeerList list) {
        if (!link.isProven()) return;
        offers.stop(link.endpoint());
        Deposit held = byLinkId.get(link.id());
        if (held != null) {
            if (held.link == link) keep(link, list, held.paid);
        } else if (hasRoomFor(subnetOf(link))) {
            keep(link, list, 0);
            countBySubnet.merge(subnetOf(link), 1, Integer::sum);
        }
    }

    private void keep(Link link, PeerList list, int paidBefore) {
        int paid = Math.min(paidBefore + list.toBytes().length, BackupOffers.FULL_PRICE);
        byLinkId.put(link.id(), new Deposit(link, list, paid));
    }

    /**
     * A request with the id of the address's link gets a cookie, and one with the cookie gets the list. Returns false for
     * any other. If that could use up the rate limit, an attacker could measure it to learn whose guard we are.
     */
    boolean onRequest(Endpoint from, long token) {
        if (cookies.isValid(from, token)) {
            byLinkId.values().stream()
                    .filter(deposit -> deposit.link.endpoint().equals(from))
                    .reduce((_, later) -> later)
                    .ifPresent(this::answer);
            return true;
        }
        Deposit deposit = byLinkId.get(token);
        if (deposit == null || !deposit.link.endpoint().equals(from)) return false;
        links.sendUnlinked(from, BackupFormat.withToken(BackupFormat.OFFER, cookies.issue(from)));
        return true;
    }

    private void answer(Deposit deposit) {
        Endpoint to = deposit.link.endpoint();
        if (answered.has(to) || !answers.take()) return;
        answered.put(to, true);
        links.sendUnlinked(to, BackupFormat.withList(BackupFormat.BACKUP, deposit.list));
    }

    void onClosed(Link link, boolean failed) {
        Deposit deposit = byLinkId.get(link.id());
        if (deposit == null || deposit.link != link) return;
        if (failed)
            offers.start(
                    link.endpoint(), cookies, BackupOffers.OFFER_FOR_MILLIS * deposit.paid / BackupOffers.FULL_PRICE);
        long id = link.id(); // The timer must not keep the link, which has the address.
        env.timers().after(failed ? BackupOffers.OFFER_FOR_MILLIS : 0, () -> eraseIfClosed(id));
    }

    /** Also those whose links have failed. */
    void eraseUnlisted() {
        for (Deposit deposit : List.copyOf(byLinkId.values())) {
            if (!deposit.link.isFromUnlisted()) continue;
            offers.stop(deposit.link.endpoint());
            erase(deposit.link);
        }
        answered.clear();
    }

    private void eraseIfClosed(long linkId) {
        Deposit deposit = byLinkId.get(linkId);
        if (deposit != null && !links.has(linkId, deposit.link.endpoint())) erase(deposit.link);
    }

    private void erase(Link link) {
        Deposit deposit = byLinkId.get(link.id());
        if (deposit == null || deposit.link != link) return;
        byLinkId.remove(link.id());
        countBySubnet.computeIfPresent(subnetOf(link), (_, count) -> count == 1 ? null : count - 1);
    }

    List<Map<String, Object>> records() {
        return byLinkId.values().stream()
                .<Map<String, Object>>map(deposit -> new TreeMap<>(Map.of(
                        "kind", "peer_backup",
                        "address", Relay.describe(deposit.link.endpoint()),
                        "list", HexFormat.of().formatHex(deposit.list.toBytes()))))
                .toList();
    }

    private boolean hasRoomFor(long subnet) {
        if (byLinkId.size() >= CAPACITY) return false;
        int secret = Bytes.u16(env.crypto().hmac(quotaSecret, Bytes.of(subnet)), 0);
        return countBySubnet.getOrDefault(subnet, 0) < MIN_PER_SUBNET + secret % (MAX_PER_SUBNET - MIN_PER_SUBNET + 1);
    }

    /** By the link's original address, because a link can migrate. */
    private long subnetOf(Link link) {
        return internet.subnet(link.origin());
    }
}
