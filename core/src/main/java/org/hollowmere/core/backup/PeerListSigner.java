package org.hollowmere.core.backup;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;

/** Signs lists of peers for the routers that have this one on their bootstrap list. */
final class PeerListSigner {
    /** Everyone who asks within this time gets the same list, which bounds the signing. */
    private static final long REUSE_MILLIS = 5_000;

    private static final int MAX_ANSWERS_PER_SECOND = 50;
    private static final int MAX_QUEUED = 64;

    private final Environment env;
    private final Crypto.Signer signer;
    private final BackupSource source;
    private final TokenBucket answers;
    private List<PeerList> lists = List.of();
    private long staleAt = Long.MIN_VALUE;

    PeerListSigner(Environment env, Crypto.Signer signer, BackupSource source) {
        this.env = env;
        this.signer = signer;
        this.source = source;
        answers = new TokenBucket(env.timers(), MAX_ANSWERS_PER_SECOND, MAX_ANSWERS_PER_SECOND);
    }

    void onAsked(Link link) {
        if (!link.isProven() || !link.hasRoomBelow(MAX_QUEUED)) return;
        for (PeerList list : forOneAsker()) link.send(BackupFormat.withList(BackupFormat.SIGNED_LIST, list));
    }

    /** Empty if it cannot answer now. */
    List<PeerList> forOneAsker() {
        if (!source.hasJoined() || !env.time().isSynchronised() || !answers.take()) return List.of();
        if (env.now() >= staleAt) sign();
        return lists;
    }

    /** In a small network any few relays may be the only survivors, so the list names them all. */
    private void sign() {
        List<Contact> peers =
                source.publicPeers(PeerList.MAX_PEERS * (source.isNetworkSmall() ? PeerList.MAX_PAGES : 1));
        // Rounded to a second, to hide this router's clock offset.
        long now = env.time().now() / 1000 * 1000;
        int pages = Math.ceilDiv(peers.size(), PeerList.MAX_PEERS);
        lists = new ArrayList<>();
        for (int page = 0; page < pages; page++) {
            List<Contact> onPage = peers.subList(page * peers.size() / pages, (page + 1) * peers.size() / pages);
            lists.add(PeerList.sign(signer, now, page, onPage));
        }
        staleAt = env.now() + REUSE_MILLIS;
    }
}
