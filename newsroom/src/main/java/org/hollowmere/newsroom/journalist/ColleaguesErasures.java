package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import org.hollowmere.newsroom.format.Erasure;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;

/** Passes on to the hosts the deletions that colleagues have asked for, of letters that they cannot open. For one fetch. */
final class ColleaguesErasures {
    private final Vault vault;
    private final Inbox inbox;
    private final long firstArrival;

    ColleaguesErasures(JournalistStore desk) {
        vault = desk.vault();
        inbox = desk.inbox();
        firstArrival = inbox.nextArrival();
    }

    /** It is stored, since its letters may come only with a later fetch. */
    void add(Item item, Erasure erasure) throws IOException {
        inbox.addUnshown(item, () -> vault.put(Vault.Kind.ERASURE_TO_APPLY, item.id(), erasure::write));
    }

    /** A letter that has come with this fetch is dropped, as if the hosts had already erased it. */
    void apply(boolean fetchedAll) throws IOException {
        // So that nothing is shown or deleted meanwhile.
        synchronized (inbox) {
            vault.forEachTagged(Vault.Kind.ERASURE_TO_APPLY, (tag, record) -> {
                Erasure erasure = Erasure.read(record);
                for (Entry entry : inbox.contents(erasure.thread().id()).withRepeats()) {
                    if (entry.has(Mark.DELETED_ELSEWHERE) || !erasure.covers(entry.id(), entry.reply(), entry.number()))
                        continue;
                    inbox.passOnDeletion(entry, entry.arrival() < firstArrival || !entry.has(Mark.UNREAD));
                }
                if (fetchedAll) vault.deleteTagged(Vault.Kind.ERASURE_TO_APPLY, tag);
            });
        }
    }
}
