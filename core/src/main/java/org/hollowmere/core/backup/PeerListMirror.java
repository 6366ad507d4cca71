package org.hollowmere.core.backup;

import java.util.Collection;
import java.util.stream.Stream;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.wire.Endpoint;

/**
 * Gives a relay's own peer lists to a router whose holders have all died or cannot get through its
 * NAT. This is done only in a small network, where routers share their bootstrap peers, so that one's lists serve
 * another and do not identify it. A cookie validates the asker's address first.
 */
final class PeerListMirror {
    private static final long MIN_ANSWER_GAP_MILLIS = 2_000;
    private static final int MAX_ANSWERS_PER_SECOND = 4;
    private static final int MAX_BURST = 16;

    private final Environment env;
    private final Links links;
    private final BackupSource source;
    private final PeerLists lists;
    private final PeerListSigner signer;
    private final BackupOffers offers;
    private final AddressCookies cookies;
    private final TokenBucket answers;
    private final ExpiringMap<Endpoint, Boolean> answered;

    PeerListMirror(Environment env, Links links, BackupSource source, PeerLists lists, PeerListSigner signer) {
        this.signer = signer;
        this.env = env;
        this.links = links;
        this.source = source;
        this.lists = lists;
        offers = new BackupOffers(env.timers(), links);
        cookies = new AddressCookies(env);
        answers = new TokenBucket(env.timers(), MAX_ANSWERS_PER_SECOND, MAX_BURST);
        answered = new ExpiringMap<>(env.timers(), MIN_ANSWER_GAP_MILLIS, 2 * MAX_BURST);
    }

    /** Only a relay answers, since its address is public anyway. */
    boolean isServing() {
        return source.isRelay() && source.isNetworkSmall() && !lists.isEmpty();
    }

    void onRequest(Endpoint from, byte[] request, int length) {
        // A card that takes no link from the asker names others instead, and keeps nothing of it.
        boolean refers = !links.admitsUnlisted();
        if (!(isServing() || refers) || answered.has(from)) return;
        long token = Links.idIn(request);
        if (!cookies.isValid(from, token)) {
            // Someone who knows neither a link of ours nor a signer gets no sign that a router runs here.
            boolean known = links.has(token, from)
                    || (refers && BackupFormat.names(request, length, links.id(), env.crypto()))
                    || lists.all().stream()
                            .anyMatch(list -> BackupFormat.names(request, length, list.signer(), env.crypto()));
            if (known) links.sendUnlinked(from, BackupFormat.withToken(BackupFormat.OFFER, cookies.issue(from)));
        } else if (answers.take()) {
            if (!refers) answered.put(from, true);
            for (PeerList list : Stream.concat(
                            refers ? signer.forOneAsker().stream() : Stream.empty(),
                            isServing() ? lists.all().stream() : Stream.empty())
                    .toList()) links.sendUnlinked(from, BackupFormat.withList(BackupFormat.BACKUP, list));
        }
    }

    void forgetAskers() {
        answered.clear();
    }

    void offerTo(Collection<Endpoint> addresses) {
        for (Endpoint address : addresses) offers.start(address, cookies, BackupOffers.OFFER_FOR_MILLIS);
    }
}
