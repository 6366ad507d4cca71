package org.hollowmere.newsroom.rpc;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.Page;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** One reading of the hosts' logs, which passes on their items and tombstones. */
public final class MailFetch {
    /** In response timeouts, since a host that pays for its junk can list more for ever. The next fetch goes on from there. */
    private static final int MAX_TIMEOUTS = 10;

    public interface Reader {
        boolean wants(ItemId item, boolean isTombstone);

        /** No host that has answered shows a tombstone for it. */
        void accept(Item item) throws IOException;

        void accept(Tombstone tombstone) throws IOException;
    }

    private final HostGroup hosts;
    private final Reader reader;
    private final long startedAt = Platform.current().nanoTime();

    /** Ids and versions. A host that joins a second reading lists them again. */
    private final Set<Map.Entry<RecordId, Long>> passedOn = new HashSet<>();

    private @Nullable Page last;

    private MailFetch(HostGroup hosts, Reader reader) {
        this.hosts = hosts;
        this.reader = reader;
    }

    /**
     * Returns the last page, which says how much is known. Fails unless two hosts that match, or one that serves, begin to list.
     *
     * @throws IOException if the reader does
     */
    public static Page run(HostGroup hosts, Selection selection, byte[] credential, Cursor after, Reader reader)
            throws Problem, IOException {
        var fetch = new MailFetch(hosts, reader);
        try {
            Page end = fetch.readFrom(after, selection, credential);
            // A read stops at hosts that no longer have what they listed, which a stranger's junk can bring about.
            boolean stoppedEarly = !end.more() && !end.complete().assurance().isAtLeast(Assurance.TWO_HOSTS);
            return stoppedEarly ? fetch.readFrom(end.next(), selection, credential) : end;
        } catch (Problem e) {
            if (fetch.last == null) throw e;
            return fetch.last;
        } catch (InterruptedIOException _) {
            throw Text.problem("stopped");
        }
    }

    private Page readFrom(Cursor after, Selection selection, byte[] credential) throws Problem, IOException {
        Predicate<Listed> wanted = line -> reader.wants(Records.itemOf(line.id()), line.isTombstone());
        return hosts.client()
                .readToEnd(selection, credential, after, wanted, hosts.patience(Assurance.ALL), this::take);
    }

    /** A tombstone can lie anywhere in another host's log, so they are asked, unless all of them list the item. */
    private void take(Page page) throws Problem, IOException {
        hosts.requireReadable(page.answered());
        Set<ItemId> deleted = hosts.deletedAmong(page.found().stream()
                .filter(found -> !found.entry().isTombstone()
                        && found.holders() < page.answered().standings().size())
                .map(found -> Records.itemOf(found.entry().id()))
                .toList());
        for (Found found : page.found()) {
            if (!passedOn.add(Map.entry(found.entry().id(), found.entry().version()))) continue;
            switch (hosts.records().open(found.entry())) {
                case NewsroomRecord.Mail(var _, Item item) when !deleted.contains(item.id()) -> reader.accept(item);
                case NewsroomRecord.Deletion(var _, Tombstone tombstone) -> reader.accept(tombstone);
                default -> {}
            }
        }
        last = page;
        if (Futures.hasPassed(hosts.network().timeouts().response().multipliedBy(MAX_TIMEOUTS), startedAt))
            throw Text.problem("stopped");
    }
}
