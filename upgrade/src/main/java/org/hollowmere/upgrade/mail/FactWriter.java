package org.hollowmere.upgrade.mail;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.mail.box.FactFormat;
import org.hollowmere.mail.box.FileMail;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.Key;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.store.wire.Suite;

/** Writes an upgrade's facts in batches. Acks and keys are dated by their mail and named by their content, so a repeat adds nothing. */
final class FactWriter {
    private final Storage.PageReader to;
    private final List<Item> items = new ArrayList<>();
    private final List<Key> keys = new ArrayList<>();
    private final List<Fact.Ack.Entry> acks = new ArrayList<>();
    private long newestAck;
    private int bytes;

    FactWriter(Storage.PageReader to) {
        this.to = to;
    }

    void add(Fact fact) throws StorageFailure {
        add(fact, 0);
    }

    /** Of a stored parcel in a file, which keeps a label's text only as long as that. */
    void addToFile(Fact.Label label) throws StorageFailure {
        add(FileMail.textOf(label));
        add(label.withoutText());
    }

    /** The oldest first. */
    void addDone(Key key) throws StorageFailure {
        keys.add(key);
        if (keys.size() == Fact.MAX_ENTRIES) endKeys();
    }

    void addAck(Fact.Ack.Entry ack, Position letter) throws StorageFailure {
        acks.add(ack);
        newestAck = Math.max(newestAck, letter.began());
        if (acks.size() == Fact.MAX_ENTRIES) endAcks();
    }

    void flush() throws StorageFailure {
        endKeys();
        endAcks();
        write();
    }

    private void endKeys() throws StorageFailure {
        if (!keys.isEmpty()) add(new Fact.Done(keys), keys.getLast().sentAt() / 1000);
        keys.clear();
    }

    private void endAcks() throws StorageFailure {
        if (!acks.isEmpty()) add(new Fact.Ack(acks), newestAck);
        acks.clear();
    }

    private void add(Fact fact, long seconds) throws StorageFailure {
        byte[] body = FactFormat.toItem(fact, () -> Position.START).body();
        add(FactFormat.toItem(fact, () -> new Position(seconds, Bytes.i64(Suite.hash("mail upgrade", body), 0), 0)));
    }

    private void add(Item item) throws StorageFailure {
        if (bytes + item.body().length > Storage.MAX_BYTES || items.size() == Storage.MAX_RECORDS) write();
        items.add(item);
        bytes += item.body().length;
    }

    private void write() throws StorageFailure {
        if (!items.isEmpty()) to.take(List.copyOf(items));
        items.clear();
        bytes = 0;
    }
}
