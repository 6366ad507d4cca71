package org.hollowmere.mail.hosts;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Chunks;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Format;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * A mailbox's records as hosts see them. Each carries a chain of signatures from the group's key, by way of the tenant, to
 * a key of the mailbox's. That key is derived from the mailbox's secret and the group, and says nothing of its address.
 */
public final class MailFormat implements Format {
    /** The versions that earlier releases gave a parcel which its writer had taken back, or on which another run relied. */
    static final long VOID = 1;

    static final long KEPT = 2;

    /** Its version is the highest ballot for picks. No floor reaches it. */
    static final Name BALLOT = new Name(Section.MARKS, new Position(0xffff_ffffL, 0, 3));

    /** Each bid writes both. Their versions put the runs that bid one ballot in opposite orders, so the later finds one of them higher. */
    static final Name RISING_CLAIM = new Name(Section.MARKS, BALLOT.position().withCount(4));

    static final Name FALLING_CLAIM = new Name(Section.MARKS, BALLOT.position().withCount(5));

    /** The {@link Entry#kind}s. */
    public enum RecordType {
        SEALED,
        TOMBSTONE,
        /** Erases the sealed records of its section up to its position. */
        FLOOR,
        /** The same for the tombstones, which that floor has made needless. */
        FLOOR_OF_TOMBSTONES
    }

    /** Roughly what a host's row and its indexes take besides the record. */
    static final int ROW_BYTES = 400;

    private static final int VERSION = 1;
    private static final int CHAIN_BYTES = Grant.SIZE + Crypto.KEY + Crypto.SIGNATURE;
    static final int HEADER_BYTES = Crypto.SIGNATURE + 1 + CHAIN_BYTES + 2 + Position.SIZE + Long.BYTES;
    static final int SEALING_BYTES = Long.BYTES + Crypto.TAG;
    private static final int MAX_KNOWN_CHAINS = 4096;
    private static final String CHAIN = "mail box";
    private static final String RECORD = "mail record";

    /** Makes and opens the records of one mailbox. */
    static final class Sealer {
        private final Seed signer;
        private final byte[] secret;
        private final byte[] owner;
        private final byte[] chain;

        Sealer(Seed mailbox, Token token) {
            signer = new Seed(
                    Suite.derive(mailbox.reveal(), "mail signer", token.group().reveal()));
            secret =
                    Suite.derive(mailbox.reveal(), "mail sealing", token.group().reveal());
            owner = Suite.publicKey(signer);
            chain = token.grant()
                    .write(new WireWriter())
                    .bytes(owner)
                    .bytes(Suite.sign(token.tenant(), CHAIN, owner))
                    .toBytes();
        }

        byte[] tenant() {
            return Grant.of(chain, 0).tenant();
        }

        Tag box(Section section) {
            return boxOf(owner, section, RecordType.SEALED);
        }

        Tag boxOfTombstones(Section section) {
            return boxOf(owner, section, RecordType.TOMBSTONE);
        }

        RecordId id(Name name) {
            return idOf(box(name.section()), name.position());
        }

        /** Two copies of a mail file can give one name and version different bodies, so the nonce is random. */
        Entry seal(Item item) {
            long nonce = Platform.current().random().nextLong();
            byte[] sealed = Suite.seal(key(item.name(), item.version()), nonce, item.body());
            return sign(
                    RecordType.SEALED,
                    item.name(),
                    item.version(),
                    new WireWriter(Long.BYTES + sealed.length)
                            .i64(nonce)
                            .bytes(sealed)
                            .toBytes());
        }

        Entry unsealed(RecordType type, Name name) {
            return sign(type, name, versionOf(type, name.position()), new byte[0]);
        }

        Entry sign(RecordType type, Name name, long version, byte[] sealed) {
            byte[] signed = new WireWriter(HEADER_BYTES + sealed.length)
                    .u8(VERSION)
                    .bytes(chain)
                    .u8(type.ordinal())
                    .u8(name.section().ordinal())
                    .bytes(name.position().toBytes())
                    .i64(version)
                    .bytes(sealed)
                    .toBytes();
            byte[] bytes = new WireWriter(HEADER_BYTES + sealed.length)
                    .bytes(Suite.sign(signer, RECORD, Suite.crypto().hash(signed)))
                    .bytes(signed)
                    .toBytes();
            return entry(chain, type, name, version, bytes);
        }

        /** It has been verified, and is in that section's box. */
        Item open(Section section, Entry entry) throws Malformed {
            var name = new Name(section, positionOf(entry.id()));
            byte[] sealed = Arrays.copyOfRange(entry.bytes(), HEADER_BYTES + Long.BYTES, entry.bytes().length);
            return new Item(
                    name,
                    entry.version(),
                    Suite.open(key(name, entry.version()), Bytes.i64(entry.bytes(), HEADER_BYTES), sealed));
        }

        private byte[] key(Name name, long version) {
            return Suite.derive(
                    secret,
                    "mail record key",
                    new WireWriter()
                            .u8(name.section().ordinal())
                            .bytes(name.position().toBytes())
                            .i64(version)
                            .toBytes());
        }
    }

    private final GroupId group;
    private final Set<ByteBuffer> knownChains = ConcurrentHashMap.newKeySet();

    public MailFormat(GroupId group) {
        this.group = group;
    }

    /** What a tenant's unread mail is charged to, or else its facts and tombstones. */
    public static Tag account(byte[] tenant, boolean isMail) {
        return new Tag(Suite.hash(isMail ? "mail account" : "mail upkeep account", tenant));
    }

    /** A write's credential has this for each new parcel. */
    public static void writeDeadline(WireWriter credential, Position parcel, long networkTime) {
        credential.u32(parcel.count() & 0xffff_ffffL).i64(networkTime);
    }

    /** Of a record that has been verified. */
    public static Grant grantOf(Entry entry) {
        return Grant.of(entry.bytes(), Crypto.SIGNATURE + 1);
    }

    /** The id of another record of the mailbox to which a verified one belongs. */
    public static RecordId idBeside(Entry entry, Name name) {
        int at = Crypto.SIGNATURE + 1;
        byte[] owner = ownerOf(Arrays.copyOfRange(entry.bytes(), at, at + CHAIN_BYTES));
        return idOf(boxOf(owner, name.section(), RecordType.SEALED), name.position());
    }

    /** Of a record that has been verified: whether it is a parcel, and so is charged to the tenant's quota. */
    public static boolean isMail(Entry entry) {
        return entry.kind() == RecordType.SEALED.ordinal()
                && sectionOf(entry) == Section.PARCELS
                && entry.version() != VOID;
    }

    /** Of a record that has been verified. */
    public static Section sectionOf(Entry entry) {
        return sectionOf(entry.bytes());
    }

    public static Section sectionOf(byte[] verified) {
        return Section.values()[verified[Crypto.SIGNATURE + 1 + CHAIN_BYTES + 1]];
    }

    public static Position positionOf(RecordId id) {
        var bytes = ByteBuffer.wrap(id.reveal(), RecordId.SIZE - Position.SIZE, Position.SIZE);
        return new Position(Integer.toUnsignedLong(bytes.getInt()), bytes.getLong(), bytes.getLong());
    }

    @Override
    public Entry verify(byte[] bytes) throws Malformed {
        if (bytes.length > Entry.MAX_BYTES) throw new Malformed("a record is too long");
        if (bytes.length == Revocation.SIZE) return Revocation.verify(bytes, group);
        if (DropFormat.isOfDrop(bytes)) {
            Entry entry = DropFormat.verify(bytes);
            if (entry.kind() == DropFormat.REGISTRATION) Registration.verifyTerms(bytes, group);
            return entry;
        }
        var in = new WireReader(bytes);
        byte[] signature = in.bytes(Crypto.SIGNATURE);
        Encoding.version(in, VERSION, VERSION);
        byte[] chain = in.bytes(CHAIN_BYTES);
        RecordType type = in.oneOf(RecordType.values());
        var name = new Name(in.oneOf(Section.values()), Position.read(in));
        long version = in.i64();
        boolean isSound = type == RecordType.SEALED
                ? in.remaining() >= SEALING_BYTES && version >= 0 && version < Entry.TOMBSTONE
                : in.remaining() == 0 && version == versionOf(type, name.position());
        if (!isSound) throw new Malformed("a record's version is wrong");
        verifyChain(chain);
        Suite.verify(
                ownerOf(chain),
                signature,
                RECORD,
                Suite.crypto().hash(Arrays.copyOfRange(bytes, Crypto.SIGNATURE, bytes.length)));
        return entry(chain, type, name, version, bytes);
    }

    /** Of anything but a sealed record. */
    static long versionOf(RecordType type, Position position) {
        return type == RecordType.TOMBSTONE ? Entry.TOMBSTONE : position.began();
    }

    private void verifyChain(byte[] chain) throws Malformed {
        if (knownChains.contains(ByteBuffer.wrap(chain))) return;
        var in = new WireReader(chain);
        Grant grant = Grant.read(in, group);
        byte[] owner = in.bytes(Crypto.KEY);
        Suite.verify(grant.tenant(), in.bytes(Crypto.SIGNATURE), CHAIN, owner);
        if (knownChains.size() >= MAX_KNOWN_CHAINS) knownChains.clear();
        knownChains.add(ByteBuffer.wrap(chain));
    }

    private static Entry entry(byte[] chain, RecordType type, Name name, long version, byte[] bytes) {
        byte[] owner = ownerOf(chain);
        Tag box = boxOf(owner, name.section(), type);
        Tag ofIds = boxOf(owner, name.section(), RecordType.SEALED);
        boolean isMail = type == RecordType.SEALED && name.section() == Section.PARCELS && version != VOID;
        Tag account = account(Grant.of(chain, 0).tenant(), isMail);
        boolean isFloor = type == RecordType.FLOOR || type == RecordType.FLOOR_OF_TOMBSTONES;
        RecordId id = isFloor ? new RecordId(Suite.hash("mail floor", box.reveal())) : idOf(ofIds, name.position());
        var entry = new Entry(
                id,
                version,
                type.ordinal(),
                box,
                Entry.NEVER,
                account,
                bytes.length + ROW_BYTES,
                Chunks.NONE,
                Optional.empty(),
                bytes);
        return isFloor ? entry.withFloor(idOf(ofIds, new Position(version, 0, 0))) : entry;
    }

    /** Tombstones have a box of their own, so that a reader need not page through them. */
    private static Tag boxOf(byte[] owner, Section section, RecordType type) {
        boolean ofTombstones = type == RecordType.TOMBSTONE || type == RecordType.FLOOR_OF_TOMBSTONES;
        return new Tag(Suite.hash(
                "mail section",
                owner,
                new WireWriter().u8(section.ordinal()).flag(ofTombstones).toBytes()));
    }

    private static RecordId idOf(Tag box, Position position) {
        return new RecordId(new WireWriter()
                .bytes(Suite.hash("mail id", box.reveal()), 0, RecordId.SIZE - Position.SIZE)
                .bytes(position.toBytes())
                .toBytes());
    }

    private static byte[] ownerOf(byte[] chain) {
        return Arrays.copyOfRange(chain, Grant.SIZE, Grant.SIZE + Crypto.KEY);
    }

    /** The credential of a write of facts that hosts are to admit only as they would new mail. */
    public static byte[] canWait() {
        return new byte[] {1};
    }
}
