package org.hollowmere.lab.load;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.drop.DropSecrets;
import org.hollowmere.mail.drop.Envelope;
import org.hollowmere.mail.drop.Letter;
import org.hollowmere.mail.drop.Pass;
import org.hollowmere.mail.hosts.Registration;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.client.Slice;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.wire.EncryptionKey;

/** One drop of {@link DropsCommand}: its owner, its correspondents, and what its hosts must therefore show. Threads may share it. */
final class LoadedDrop {
    private static final Patience PATIENCE =
            new Patience(Assurance.CONFIRMED, Assurance.CONFIRMED, Duration.ofSeconds(20));
    private static final byte[] NO_CREDENTIAL = {};
    private static final int MESSAGE_BYTES = 200;

    private final DropSecrets secrets;
    private final Seed sender = Seed.generate(Platform.current().random());
    private final EncryptionKey card;
    private final Pass pass;
    private final Set<RecordId> unread = ConcurrentHashMap.newKeySet();
    /** A letter may be read before its sender has its receipt. */
    private final Set<RecordId> read = ConcurrentHashMap.newKeySet();

    private final Set<RecordId> acknowledged = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isBeingRead = new AtomicBoolean();

    LoadedDrop(Token token, int today) throws Malformed {
        secrets = new DropSecrets(Seed.generate(Platform.current().random()), token.group());
        card = EncryptionKey.read(DropFormat.fields(secrets.card().bytes()));
        pass = secrets.pass(today);
    }

    static void write(GroupClient hosts, List<Entry> records) throws IOException {
        requireConfirmed(hosts.write(records, NO_CREDENTIAL, PATIENCE).took(records));
    }

    List<Entry> opening(Token token, long now) {
        return List.of(Registration.sign(secrets, token, true, now), secrets.card());
    }

    void store(GroupClient hosts) throws IOException {
        var letter = new Letter(
                Platform.current().random().nextLong(),
                0,
                Optional.empty(),
                false,
                Optional.empty(),
                List.of(new Message(new byte[MESSAGE_BYTES])));
        Entry entry = letter.seal(sender, secrets.key(), card, Envelope.timeAfter(0, System.currentTimeMillis()))
                .freeWith(pass);
        write(hosts, List.of(entry));
        unread.add(entry.id());
    }

    /** False if its owner is at it already. */
    boolean beginReading() {
        return isBeingRead.compareAndSet(false, true);
    }

    void endReading() {
        isBeingRead.set(false);
    }

    /** Fails if the answer lacks a letter that was confirmed, or if two hosts show one that was acknowledged. */
    List<RecordId> poll(GroupClient hosts) throws IOException {
        var expected = new HashSet<>(unread);
        byte[] credential = secrets.credential(hosts.network().address());
        Slice slice = hosts.scan(secrets.key().letters(), Optional.empty(), credential, PATIENCE);
        requireConfirmed(slice.quorum());
        if (slice.found().stream()
                .anyMatch(it ->
                        it.holders() > 1 && acknowledged.contains(it.entry().id())))
            throw new IOException("WRONG: shown again");
        List<RecordId> found = slice.found().stream().map(it -> it.entry().id()).toList();
        read.addAll(found);
        unread.removeIf(read::contains);
        slice.next().ifPresent(end -> expected.removeIf(id -> RecordId.ORDER.compare(id, end) > 0));
        if (!read.containsAll(expected)) throw new IOException("WRONG: missing");
        return found;
    }

    void acknowledge(GroupClient hosts, List<RecordId> letters) throws IOException {
        write(
                hosts,
                letters.stream()
                        .map(id -> secrets.erasure(DropKey.positionOf(id), true))
                        .toList());
        acknowledged.addAll(letters);
    }

    private static void requireConfirmed(Quorum quorum) throws IOException {
        if (!quorum.assurance().isAtLeast(Assurance.CONFIRMED))
            throw new IOException(quorum.whyNot().reason().name().toLowerCase(Locale.ROOT));
    }
}
