package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.util.List;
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

    /** Whether a reply of ours still lacks its second receipt. */
    boolean isUnconfirmed(ItemId reply) throws IOException {
        return vault.get(Vault.Kind.OUTBOX, reply, WireReader::rest).isPresent();
    }

    boolean hasDeletions() throws IOException {
        return vault.hasAny(Vault.Kind.TOMBSTONE) || vault.hasAny(Vault.Kind.ERASURE_TO_SEND);
    }

    List<Reply> replies() throws IOException {
        return vault.all(Vault.Kind.OUTBOX, record -> Reply.read(record, newsroom));
    }

    void onSent(ItemId reply) throws IOException {
        vault.delete(Vault.Kind.OUTBOX, reply);
    }

    List<Tombstone> tombstones() throws IOException {
        return vault.all(Vault.Kind.TOMBSTONE, Tombstone::read);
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
