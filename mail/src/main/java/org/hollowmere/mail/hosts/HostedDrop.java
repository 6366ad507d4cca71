package org.hollowmere.mail.hosts;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.box.Background;
import org.hollowmere.mail.box.Drop;
import org.hollowmere.mail.box.MessageKey;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.drop.DropSecrets;
import org.hollowmere.mail.drop.Envelope;
import org.hollowmere.mail.drop.Letter;
import org.hollowmere.mail.drop.Pass;
import org.hollowmere.mail.facts.Acks;
import org.hollowmere.mail.facts.Asker;
import org.hollowmere.mail.facts.Key;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.record.Entry;
import org.jspecify.annotations.Nullable;

/** A drop, for one run of its owner's mailbox. Any thread may use it. */
public final class HostedDrop implements Drop {
    private static final long REFUSED = -1;

    private final HostCalls hosts;
    private final Token token;
    private final DropSecrets secrets;
    private final byte[] credential;
    private final PassBook passes;

    /** Its result is the hosts' {@code unbroken_since}. When that moves, they may have lost the registration. */
    private @Nullable CompletableFuture<Long> opening;

    private boolean isInDoubt;
    private volatile boolean lacksRoom;

    HostedDrop(HostCalls hosts, Address caller, Seed keys, Token token) {
        this.hosts = hosts;
        this.token = token;
        secrets = new DropSecrets(keys, token.group());
        credential = secrets.credential(caller);
        passes = new PassBook(hosts, secrets);
    }

    /** With the newest hosts that it knows. */
    public DropAddress address() {
        return secrets.address(hosts.addresses());
    }

    public long quotaBytes() {
        return token.quotaBytes();
    }

    /** For the letters that this mailbox sends. */
    public Letter.ReplyTo replyTo(int today) {
        return new Letter.ReplyTo(address(), secrets.pass(today));
    }

    public Optional<Pass> passFor(DropKey other) {
        return passes.find(other);
    }

    @Override
    public void open() throws StorageFailure {
        Background.await(beginOpening());
    }

    /** Hosts show its card only while it takes letters. */
    @Override
    public void openIfShut() throws StorageFailure {
        Receipts card = hosts.check(List.of(secrets.card().id()), HostCalls.NO_CREDENTIAL, false);
        if (!card.whole(0).assurance().isAtLeast(Assurance.CONFIRMED)) open();
    }

    @Override
    public boolean lacksRoom() {
        return lacksRoom;
    }

    @Override
    public void shut() throws StorageFailure {
        open(); // Or an opening that is under way could come last.
        synchronized (this) {
            opening = null;
            lacksRoom = false;
        }
        try {
            register(false);
        } catch (StorageFailure e) {
            if (e.kind() != StorageFailure.Kind.REVOKED) throw e;
        }
    }

    /** It does not wait. One that was shut or refused stays so. */
    synchronized void openAgainIfInDoubt() {
        if (opening == null || (!opening.isCompletedExceptionally() && opening.getNow(REFUSED) == REFUSED)) return;
        var _ = beginOpening();
    }

    private synchronized CompletableFuture<Long> beginOpening() {
        if (opening != null
                && (!opening.isDone()
                        || (!isInDoubt
                                && !opening.isCompletedExceptionally()
                                && opening.join() == hosts.unbrokenSince()))) return opening;
        isInDoubt = false;
        boolean hasPasses = opening != null && !opening.isCompletedExceptionally();
        CompletableFuture<Boolean> loading = Background.start(() -> hasPasses || passes.load(credential));
        opening = Background.start(() -> {
            long since = REFUSED;
            try {
                register(true);
                since = hosts.unbrokenSince();
                lacksRoom = false;
            } catch (StorageFailure e) {
                // A mailbox that is full or revoked must still be read.
                if (e.kind() == StorageFailure.Kind.UNAVAILABLE || e.kind() == StorageFailure.Kind.CONGESTED) throw e;
                lacksRoom = e.kind() != StorageFailure.Kind.REVOKED;
            }
            Background.await(loading);
            return since;
        });
        return opening;
    }

    DropKey key() {
        return secrets.key();
    }

    /** It lets this run list the drop. */
    byte[] credential() {
        return credential;
    }

    Entry erasure(Position letter, boolean isAcknowledged) {
        return secrets.erasure(letter, isAcknowledged);
    }

    /** Opens a letter, and keeps the pass that it brings. Empty if it is no letter to this drop's owner. */
    Optional<StoredLetter> read(Entry entry) {
        Letter.Opened opened;
        try {
            opened = secrets.open(Envelope.of(entry));
        } catch (Malformed _) {
            return Optional.empty();
        }
        Letter letter = opened.letter();
        letter.replyTo()
                .flatMap(it -> passes.learn(it, entry.kind() == DropFormat.PAID))
                .ifPresent(pass -> {
                    var _ = Background.start(() -> hosts.write(List.of(pass)));
                });
        Position position = DropKey.positionOf(entry.id());
        long sentAt = 1000 * position.began();
        var parts = new ArrayList<StoredLetter.Part>();
        for (Message message : letter.messages()) {
            Key key = message.key().length == 0
                    ? null
                    : Key.of(MessageKey.digest(opened.from(), message.key()), sentAt, true);
            parts.add(new StoredLetter.Part(letter.first() + parts.size(), key, message.data()));
        }
        return Optional.of(new StoredLetter(
                position,
                secrets.nameOf(opened),
                null,
                Asker.UNKNOWN,
                opened.from(),
                sentAt,
                letter.previous().orElse(Position.START),
                letter.isPreviousStored(),
                opened.heading().toBytes(),
                parts));
    }

    /** Another router may have shut it. The next opening or scan registers it again. */
    synchronized void doubtRegistration() {
        isInDoubt = true;
    }

    PassBook passes() {
        return passes;
    }

    /** It outranks the last router's registration, even if that one's clock was ahead. */
    private void register(boolean isOpen) throws StorageFailure {
        long now = hosts.networkTime();
        Receipts receipts = register(isOpen, now);
        long highest = receipts.holdings().values().stream()
                .mapToLong(it -> it.getFirst().version())
                .max()
                .orElse(now);
        if (highest > now) {
            var _ = register(isOpen, Math.min(highest, now + 10 * Acks.CLOCK_MILLIS) + 1);
        }
    }

    private Receipts register(boolean isOpen, long time) throws StorageFailure {
        Entry registration = Registration.sign(secrets, token, isOpen, time);
        List<Entry> records = isOpen ? List.of(registration, secrets.card()) : List.of(registration);
        Receipts receipts = hosts.write(records);
        hosts.confirm(receipts.took(records));
        return receipts;
    }
}
