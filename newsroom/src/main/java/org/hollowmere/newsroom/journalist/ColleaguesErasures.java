package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.hollowmere.newsroom.format.Erasure;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;

/** Tells the journalist of each {@link Erasure} that this desk could carry out. It erases nothing, since nobody may have read those letters. */
record ColleaguesErasures(JournalistStore desk) {
    /** It is stored, since its letters may come only with a later fetch. */
    void add(Item item, Erasure erasure) throws IOException {
        desk.inbox()
                .seen()
                .put(
                        Map.of(item.id(), SeenItems.Seen.of(item.header(), SeenItems.State.OPENED)),
                        () -> desk.vault().put(Vault.Kind.ERASURE_RECEIVED, item.id(), erasure::write));
    }

    void afterFetch(boolean fetchedAll) throws IOException {
        // Not within the vault's lock, which the inbox takes while it holds its own.
        var received = new LinkedHashMap<ByteBuffer, Erasure>();
        desk.vault()
                .forEachTagged(
                        Vault.Kind.ERASURE_RECEIVED,
                        (tag, record) -> received.put(ByteBuffer.wrap(tag), Erasure.read(record)));
        for (Map.Entry<ByteBuffer, Erasure> each : received.entrySet()) {
            Erasure erasure = each.getValue();
            ThreadId thread = erasure.thread().id();
            boolean concernsUs = desk.inbox().contents(thread).withRepeats().stream()
                    .anyMatch(entry ->
                            !entry.has(Mark.DELETED_ELSEWHERE) && erasure.covers(entry.reply(), entry.number()));
            if (concernsUs) desk.warnings().raise(StoredWarnings.Topic.DELETION_ASKED, thread.name());
            if (concernsUs || fetchedAll)
                desk.vault()
                        .deleteTagged(Vault.Kind.ERASURE_RECEIVED, each.getKey().array());
        }
    }
}
