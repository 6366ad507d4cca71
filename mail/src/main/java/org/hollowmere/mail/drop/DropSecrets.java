package org.hollowmere.mail.drop;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.wire.DecryptionKey;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;
import org.jspecify.annotations.Nullable;

/** What only a drop's owner can do. All of it follows from the mailbox's keys and the group, so no disk is needed for it. */
public final class DropSecrets {
    private static final String READER = "drop reader";

    /** A pass for that drop. */
    public record KeptPass(DropKey drop, Pass pass) {}

    private final Address owner;
    private final GroupId group;
    private final byte[] secret;
    private final byte[] salt;
    private final Crypto.Signer signer;
    private final DropKey key;
    private final DecryptionKey decryption;

    public DropSecrets(Seed mailbox, GroupId group) {
        this.group = group;
        owner = mailbox.address(Suite.crypto());
        secret = Suite.derive(mailbox.reveal(), "drop secret", group.reveal());
        salt = Arrays.copyOf(Suite.derive(secret, "drop salt"), DropAddress.SALT_BYTES);
        signer = Suite.crypto().blindedSigner(mailbox.reveal(), DropAddress.blinding(owner, salt, group));
        key = new DropKey(signer.publicKey());
        decryption = new DecryptionKey(new Seed(Suite.derive(secret, "drop decryption")));
    }

    /** The drop whose owner has made that {@link #credential}. If a caller is given, it must be for that one. */
    public static Optional<DropKey> shownBy(byte[] credential, @Nullable Address caller) {
        try {
            var in = new WireReader(credential);
            var drop = new DropKey(in.bytes(Crypto.KEY));
            Address named = Encoding.address(in);
            Suite.verify(drop.reveal(), in.end(in.bytes(Crypto.SIGNATURE)), READER, named.reveal());
            return caller == null || caller.equals(named) ? Optional.of(drop) : Optional.empty();
        } catch (Malformed _) {
            return Optional.empty();
        }
    }

    public DropKey key() {
        return key;
    }

    public DropAddress address(List<Address> hosts) {
        return new DropAddress(owner, salt, group, hosts, key);
    }

    /** Lets that caller list the drop. */
    public synchronized byte[] credential(Address caller) {
        return new WireWriter()
                .bytes(key.reveal())
                .bytes(caller.reveal())
                .bytes(Suite.sign(signer, READER, caller.reveal()))
                .toBytes();
    }

    public synchronized Pass pass(int today) {
        return Pass.issue(signer, secret, today);
    }

    public Letter.Opened open(Envelope envelope) throws Malformed {
        return Letter.open(envelope, decryption);
    }

    /** A stream's name on any of the owner's routers. No sender can make it another's. */
    public long nameOf(Letter.Opened it) {
        return Bytes.i64(Suite.derive(secret, "drop stream", it.from().reveal(), Bytes.of(it.letter().stream())), 0);
    }

    public Entry card() {
        return sign(DropFormat.CARD, Encoding.bytesOf(decryption.publicKey()::write));
    }

    public Entry registration(long time, byte[] terms) {
        return sign(
                DropFormat.REGISTRATION, new WireWriter().i64(time).bytes(terms).toBytes());
    }

    public Entry erasure(Position letter, boolean isAcknowledged) {
        return sign(
                DropFormat.ERASURE,
                new WireWriter().bytes(letter.toBytes()).flag(isAcknowledged).toBytes());
    }

    public Entry seal(KeptPass kept) {
        byte[] name = Suite.derive(secret, "drop pass name", kept.drop.reveal());
        var text = new WireWriter().bytes(kept.drop.reveal());
        kept.pass.write(text);
        long nonce = Platform.current().random().nextLong();
        var fields = new WireWriter().bytes(name).u32(kept.pass.expires()).i64(nonce);
        return sign(
                DropFormat.KEPT_PASS,
                fields.bytes(Suite.seal(passKey(name), nonce, text.toBytes())).toBytes());
    }

    public KeptPass openPass(Entry record) throws Malformed {
        WireReader in = DropFormat.fields(record.bytes());
        byte[] name = in.bytes(Id.SIZE);
        in.skip(Integer.BYTES);
        var text = new WireReader(Suite.open(passKey(name), in.i64(), in.rest()));
        var drop = new DropKey(text.bytes(Crypto.KEY));
        return new KeptPass(drop, text.end(Pass.read(text, drop)));
    }

    private byte[] passKey(byte[] name) {
        return Suite.derive(secret, "drop pass key", name);
    }

    /** A signer is for one thread at a time. */
    private synchronized Entry sign(int kind, byte[] fields) {
        return DropFormat.sign(signer, kind, fields);
    }
}
