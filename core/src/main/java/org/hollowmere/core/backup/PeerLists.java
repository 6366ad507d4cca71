package org.hollowmere.core.backup;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.RouterId;

/**
 * The newest peer lists that this router has from its bootstrap peers. Keeping the newest, wherever they came from,
 * means that a replayed list displaces nothing.
 */
final class PeerLists {
    /** So that no one signer, whatever date it claims, supplies more than half. */
    static final int CAPACITY = 2 * PeerList.MAX_PAGES;

    private final Crypto crypto;
    private final Set<RouterId> signers;
    private final List<PeerList> lists = new ArrayList<>();

    PeerLists(Crypto crypto, Set<RouterId> signers) {
        this.crypto = crypto;
        this.signers = signers;
    }

    /** Returns whether the list was kept. */
    boolean add(PeerList list) {
        if (!signers.contains(list.signer())) return false;
        PeerList displaced = lists.stream()
                .filter(held -> held.signer().equals(list.signer()) && held.page() == list.page())
                .findAny()
                .orElse(lists.size() < CAPACITY ? null : lists.getLast());
        if ((displaced != null && displaced.signedAt() >= list.signedAt()) || !list.isAuthentic(crypto)) return false;
        lists.remove(displaced);
        lists.add(list);
        lists.sort(Comparator.comparingLong(PeerList::signedAt).reversed());
        return true;
    }

    /** Newest first. */
    List<PeerList> all() {
        return List.copyOf(lists);
    }

    boolean isEmpty() {
        return lists.isEmpty();
    }

    void dropSignedAfter(long time) {
        lists.removeIf(list -> list.signedAt() > time);
    }

    /**
     * A list for a holder: one that names it if possible, and then from the signer that the other holders have least
     * often, so that one signer does not supply them all. There must be one.
     */
    PeerList bestFor(RouterId holder, List<RouterId> signersAtOthers) {
        return lists.stream()
                .min(Comparator.comparing((PeerList list) -> !list.names(holder))
                        .thenComparingInt(list -> Collections.frequency(signersAtOthers, list.signer())))
                .orElseThrow();
    }
}
