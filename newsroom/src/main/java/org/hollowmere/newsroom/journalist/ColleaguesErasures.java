package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.hollowmere.newsroom.format.Erasure;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;

/**
 * Carries out each {@link Erasure} on the hosts, and leaves this desk's own copies. Whoever asked has not seen those letters, so a
 * tip goes only once it has been read here.
 */
record ColleaguesErasures(JournalistStore desk) {
    /** It is stored, since its letters may come only with a later fetch. */
    void add(Item item, Erasure erasure) throws IOException {
        desk.inbox()
                .seen()
                .put(
                        Map.of(item.id(), SeenItems.Seen.of(item.header(), SeenItems.State.OPENED)),
                        () -> desk.vault().put(Vault.Kind.ERASURE_RECEIVED, item.id(), erasure::write));
    }

    /** Marks the letters that are meant, and tells the journalist. */
    void afterFetch(boolean fetchedAll) throws IOException {
        // Not within the vault's lock, which the inbox takes while it holds its own.
        var received = new LinkedHashMap<ByteBuffer, Erasure>();
        desk.vault()
                .forEachTagged(
                        Vault.Kind.ERASURE_RECEIVED,
                        (tag, record) -> received.put(ByteBuffer.wrap(tag), Erasure.read(record)));
        for (Map.Entry<ByteBuffer, Erasure> each : received.entrySet()) {
            List<Entry> meant = newlyMeantBy(each.getValue());
            for (ThreadId thread : meant.stream().map(Entry::thread).distinct().toList())
                desk.warnings().raise(StoredWarnings.Topic.DELETION_ASKED, thread.name());
            desk.inbox().mark(meant.stream().map(Entry::id).toList(), Mark.ERASURE_ASKED, true);
            if (fetchedAll)
                desk.vault()
                        .deleteTagged(Vault.Kind.ERASURE_RECEIVED, each.getKey().array());
        }
    }

    /** Puts the tombstones of those that are due in the outbox. A letter also waits until the desk has its files. */
    void queueDue(int today) throws IOException {
        Inbox inbox = desk.inbox();
        // So that no thread is deleted, or marked as unread, meanwhile.
        synchronized (inbox) {
            List<ItemId> read = inbox.entries().stream()
                    .filter(entry -> entry.has(Mark.ERASURE_ASKED) && !entry.has(Mark.ERASURE_QUEUED))
                    .filter(entry -> entry.reply() || !entry.has(Mark.UNREAD))
                    .map(Entry::id)
                    .toList();
            if (read.isEmpty()) return;
            Set<ItemId> lackingFiles = inbox.lackingFiles(today).stream()
                    .filter(entry -> !entry.has(Mark.FILES_LOST))
                    .map(Entry::id)
                    .collect(Collectors.toSet());
            inbox.eraseOnHosts(
                    read.stream().filter(id -> !lackingFiles.contains(id)).toList());
        }
    }

    private List<Entry> newlyMeantBy(Erasure erasure) {
        Set<ThreadId> threads = Set.copyOf(erasure.threads());
        Set<Long> letters = Set.copyOf(erasure.letters());
        return desk.inbox().entries().stream()
                .filter(entry -> threads.contains(entry.thread()) && letters.contains(Erasure.prefixOf(entry.id())))
                .filter(entry -> !entry.has(Mark.ERASURE_ASKED)
                        && !desk.inbox().seen().isIn(SeenItems.State.DELETED, entry.id()))
                .toList();
    }
}
