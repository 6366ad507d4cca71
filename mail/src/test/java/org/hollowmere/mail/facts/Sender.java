package org.hollowmere.mail.facts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import org.hollowmere.core.crypto.Address;
import org.jspecify.annotations.Nullable;

/** Makes the letters of one stream. A message is its text, which is also its key if it begins with a k. */
final class Sender {
    private final FakeHosts hosts;
    private final long stream;
    private final boolean usesDrop;
    private @Nullable String label;
    private Asker asker = Asker.UNKNOWN;
    private Position previous = Position.START;
    private long seq;

    Sender(FakeHosts hosts, long stream, boolean usesDrop) {
        this.hosts = hosts;
        this.stream = stream;
        this.usesDrop = usesDrop;
    }

    /** It answers a stream that that reader has opened. */
    Sender answering(Asker reader, String readersLabel) {
        asker = reader;
        label = readersLabel;
        return this;
    }

    StoredLetter send(String... texts) {
        StoredLetter letter = write(true, texts);
        hosts.store(letter, FakeHosts.NOBODY);
        return letter;
    }

    /** A letter that no host has yet. */
    StoredLetter write(boolean isPreviousStored, String... texts) {
        hosts.now += 1000;
        long now = hosts.now;
        var parts = new ArrayList<StoredLetter.Part>();
        for (String text : texts) {
            Key key = text.startsWith("k") ? new Key(text.hashCode(), 0, now, usesDrop) : null;
            parts.add(new StoredLetter.Part(seq++, key, text.getBytes(UTF_8)));
        }
        Position at = usesDrop ? Position.inDrop(now / 1000, stream, seq) : new Position(now / 1000, stream, seq);
        var from = new Address(new byte[Address.SIZE]);
        var letter =
                new StoredLetter(at, stream, label, asker, from, now, previous, isPreviousStored, new byte[0], parts);
        previous = at;
        return letter;
    }

    /** The mailbox has confirmed a known resend without storing it. */
    void leaveHole() {
        seq++;
    }

    static String textOf(StoredLetter.Part part) {
        return new String(part.data(), UTF_8);
    }
}
