package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Erasure;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.store.wire.Encoding;

/** The replies and deletions that a desk goes on offering until the hosts have confirmed them. */
final class Outbox {
    /** It can be opened by its {@code readers}. */
    record Reply(Item item, List<JournalistId> readers) {
        static Reply read(WireReader in, NewsroomId newsroom) throws Malformed {
            List<JournalistId> readers =
                    Encoding.list(in, Roster.MAX_JOURNALISTS, _ -> new JournalistId(in.bytes(Id.SIZE)));
            return new Reply(Item.read(in, newsroom), readers);
        }

        void write(WireWriter out) {
            Encoding.writeList(out, readers, (reader, _) -> out.bytes(reader.reveal()));
            item.write(out);
        }

        boolean opensOnlyFor(Roster roster) {
            return readers.stream().allMatch(reader -> roster.journalist(reader).isPresent());
        }
    }

    private final Vault vault;
    private final NewsroomId newsroom;
    private final Set<ItemId> uploading = ConcurrentHashMap.newKeySet();

    Outbox(Vault vault, NewsroomId newsroom) {
        this.vault = vault;
        this.newsroom = newsroom;
    }

    void add(Reply reply) throws IOException {
        vault.put(Vault.Kind.OUTBOX, reply.item.id(), reply::write);
    }

    void add(Tombstone tombstone) throws IOException {
        vault.put(Vault.Kind.TOMBSTONE, tombstone.item(newsroom), tombstone::write);
    }

    void add(Erasure erasure) throws IOException {
        vault.put(Vault.Kind.ERASURE_TO_SEND, erasure.digest(), erasure::write);
    }

    /** Stores the tombstone of a reply's files, and holds it back. Should the reply fail or be killed, the next check deletes them. */
    void beginUpload(Tombstone files) {
        uploading.add(files.item(newsroom));
        try {
            add(files);
        } catch (IOException _) {
            // A full disk must not keep a reply from being sent.
        }
    }

    void endUpload(ItemId files) {
        uploading.remove(files);
    }

    /** Whether a reply of ours still lacks its second receipt. */
    boolean isUnconfirmed(ItemId reply) throws IOException {
        return vault.get(Vault.Kind.OUTBOX, reply, WireReader::rest).isPresent();
    }

    boolean hasDeletions() throws IOException {
        return (uploading.isEmpty()
                        ? vault.hasAny(Vault.Kind.TOMBSTONE)
                        : !tombstones().isEmpty())
                || vault.hasAny(Vault.Kind.ERASURE_TO_SEND);
    }

    List<Reply> replies() throws IOException {
        return vault.all(Vault.Kind.OUTBOX, record -> Reply.read(record, newsroom));
    }

    void onSent(ItemId reply) throws IOException {
        vault.delete(Vault.Kind.OUTBOX, reply);
    }

    List<Tombstone> tombstones() throws IOException {
        // An upload may end, or begin, while the vault is read.
        var heldBack = new HashSet<>(uploading);
        List<Tombstone> all = vault.all(Vault.Kind.TOMBSTONE, Tombstone::read);
        heldBack.addAll(uploading);
        return all.stream()
                .filter(each -> !heldBack.contains(each.item(newsroom)))
                .toList();
    }

    void onDeleted(Tombstone tombstone) throws IOException {
        vault.delete(Vault.Kind.TOMBSTONE, tombstone.item(newsroom));
    }

    List<Erasure> erasures() throws IOException {
        return vault.all(Vault.Kind.ERASURE_TO_SEND, Erasure::read);
    }

    void onSent(Erasure erasure) throws IOException {
        vault.delete(Vault.Kind.ERASURE_TO_SEND, erasure.digest());
    }
}
