package org.hollowmere.newsroom.rpc;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.Page;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Selection;

/** Takes the items and tombstones of a listing. */
public interface MailReader {
    /**
     * A read may take this many response timeouts, since a host that pays for its junk can list more for ever. The next one
     * goes on from there.
     */
    int MAX_TIMEOUTS = 10;

    boolean wants(ItemId item, boolean isTombstone);

    /** No host that has answered shows a tombstone for it. */
    void accept(Item item) throws IOException;

    void accept(Tombstone tombstone) throws IOException;

    /**
     * Returns the last page, which says how much is known. Fails unless two hosts that match begin to list, of which one serves.
     *
     * @throws IOException if this reader does
     */
    default Page read(HostGroup hosts, Selection selection, byte[] credential, Cursor after)
            throws Problem, IOException {
        final class Enough extends Exception {
            private static final long serialVersionUID = 1;
        }
        long startedAt = Platform.current().nanoTime();
        var last = new AtomicReference<Page>();
        var failure = new AtomicReference<Problem>();
        try {
            return hosts.client()
                    .readToEnd(
                            selection,
                            credential,
                            after,
                            line -> wants(Records.itemOf(line.id()), line.isTombstone()),
                            Patience.all(hosts.limit()),
                            page -> {
                                try {
                                    take(hosts, page);
                                } catch (Problem e) {
                                    failure.set(e);
                                    throw new Enough();
                                }
                                last.set(page);
                                if (Futures.hasPassed(hosts.network().timeouts().response().multipliedBy(MAX_TIMEOUTS), startedAt))
                                    throw new Enough();
                            });
        } catch (Enough _) {
            if (last.get() == null) throw requireNonNull(failure.get());
            return last.get();
        } catch (InterruptedIOException _) {
            throw Text.problem("stopped");
        }
    }

    /** A tombstone can lie anywhere in another host's log, so they are asked, unless all of them list the item. */
    private void take(HostGroup hosts, Page page) throws Problem, IOException {
        hosts.requireConclusive(page.answered());
        Set<ItemId> deleted = hosts.deletedAmong(page.found().stream()
                .filter(found -> !found.entry().isTombstone()
                        && found.holders() < page.answered().standings().size())
                .map(found -> Records.itemOf(found.entry().id()))
                .toList());
        for (Found found : page.found()) {
            switch (hosts.records().open(found.entry())) {
                case NewsroomRecord.Mail(var _, Item item) when !deleted.contains(item.id()) -> accept(item);
                case NewsroomRecord.Deletion(var _, Tombstone tombstone) -> accept(tombstone);
                default -> {}
            }
        }
    }
}
