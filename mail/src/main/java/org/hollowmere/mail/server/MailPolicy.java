package org.hollowmere.mail.server;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.drop.Postage;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.hosts.Grant;
import org.hollowmere.mail.hosts.MailFormat;
import org.hollowmere.mail.hosts.MailFormat.RecordType;
import org.hollowmere.mail.hosts.Marks;
import org.hollowmere.mail.hosts.Revocation;
import org.hollowmere.store.disk.Holdings;
import org.hollowmere.store.disk.Policy;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Refusal.Reason;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.rpc.RpcTransport;
import org.jspecify.annotations.Nullable;

/**
 * What a mail host admits. New mail is refused well before anything else is, so a full mailbox or host can always be read
 * and emptied. A write's credential names its new mail, each parcel with the network's time after which it must not be stored.
 */
public final class MailPolicy implements Policy {
    /** That of its hosts' key files. */
    public static final String PURPOSE = "mail";

    /** For facts and tombstones, besides a multiple of the quota. */
    private static final long UPKEEP_BYTES = 64 << 20;

    /** For what a reader writes before it erases: the picks of a page, and some acks. */
    private static final long REVOKED_SLACK_BYTES = 1 << 20;

    private static final int UPKEEP_PER_MAIL = 4;

    /** The shortest keyed message takes so many times its length in acks and keys, if it is acknowledged alone. */
    private static final int ACKS_PER_MAIL = 56;

    private static final int PICKS_PER_MAIL = 4;

    private static final long KEPT_FREE_BYTES = 4 << 20;
    private static final long FREE_FOR_READING_BYTES = 5 << 19;
    private static final long FREE_FOR_ACKS_BYTES = 1 << 19;
    private static final long HELD_FOR_READING_BYTES = 2 << 20;

    /** A short letter's pick, ack and key take more than its tombstone frees. Those of a long one with few messages do not. */
    private static final int READING_BYTES_PER_LETTER = 1024;

    private static final int READING_BYTES_PER_BYTE = 2;
    private static final int SHORT_LETTER_BYTES = 16 << 10;
    private static final int DEADLINE_BYTES = Integer.BYTES + Long.BYTES;

    /** @param deadlines by {@link Platform#nanoTime}, for the low bits of each position's count */
    private record Write(byte[] credential, Map<Integer, Long> deadlines) {}

    /** What a tenant's records may take once so much mail is read. */
    private record Burden(long bytes, long mail) {
        /** Mail that has since been copied from another host must be read too. */
        Burden least(Burden later) {
            long forCopies = (ACKS_PER_MAIL + PICKS_PER_MAIL) * Math.max(0, later.mail - mail);
            return new Burden(Math.min(bytes + forCopies, later.bytes), later.mail);
        }
    }

    private final MailFormat format;
    private final DropPolicy drops;
    private final long hostQuota;
    /** For each revoked tenant, the least during this run of what its records may take once all its mail is read. It is used under the disk's lock. */
    private final Map<Tag, Burden> leastBurdens = new HashMap<>();

    private volatile @Nullable RpcTransport network;
    private volatile BooleanSupplier areOthersFull = () -> false;
    /** Asking the router for the time wakes its thread, so that is done once for all the records of a write. */
    private volatile @Nullable Write lastWrite;

    public MailPolicy(GroupId group, long hostQuota) {
        format = new MailFormat(group);
        drops = new DropPolicy(hostQuota);
        this.hostQuota = hostQuota;
    }

    /** It takes no new mail until it has the time from there. */
    public void onOnline(RpcTransport transport) {
        network = transport;
    }

    @Override
    public Entry verify(byte[] bytes) throws Malformed {
        return format.verify(bytes);
    }

    @Override
    public Admission admit(Entry entry, byte[] credential, Today today) {
        if (entry.bytes().length == Revocation.SIZE) return Admission.GRANTED;
        if (DropFormat.isOfDrop(entry.bytes())) return forDrop(entry, credential);
        Grant grant = MailFormat.grantOf(entry);
        Admission upkeep = holdings -> forUpkeep(entry, grant, holdings);
        if (entry.kind() != RecordType.SEALED.ordinal()) return upkeep;
        Position at = MailFormat.positionOf(entry.id());
        try {
            if (at.isMoved() && MailFormat.sectionOf(entry) == Section.MARKS)
                return latest() - 1000 * at.began() > Marks.MOVE_ENDS_WITHIN_MILLIS
                        ? Admission.refusing(Reason.WRONG_DATE)
                        : upkeep;
            if (!MailFormat.isMail(entry))
                return Arrays.equals(credential, MailFormat.canWait())
                        ? holdings -> forWhatCanWait(entry, grant, holdings)
                        : upkeep;

            Admission asNewMail = unlessOthersAreFull(holdings -> forNewMail(entry.size(), grant, holdings));
            if (at.isMoved()) {
                RecordId end = MailFormat.idBeside(entry, Marks.endOfMove(at));
                return holdings -> (holdings.holding(end).isAbsent() ? asNewMail : upkeep).refusal(holdings);
            }
            Long due = credential.length == 0 ? null : deadlinesOf(credential).get((int) at.count());
            return due == null ? upkeep : new Timed(() -> Platform.current().nanoTime() - due > 0, asNewMail);
        } catch (IOException _) {
            return Admission.refusing(Reason.CATCHING_UP);
        }
    }

    @Override
    public void verifyCopy(Entry entry) throws Malformed {
        if (entry.kind() == DropFormat.PAID && Postage.paid(entry) == 0)
            throw new Malformed("a letter is not paid for");
    }

    /** Mail that a host with a larger disk has taken may use some of what is kept free, but not the room for reading it. */
    @Override
    public long leavesFree(Entry entry) {
        if (entry.bytes().length == Revocation.SIZE) return 0;
        if (DropFormat.isOfDrop(entry.bytes()))
            return DropFormat.isLetter(entry) || opensDrop(entry) ? FREE_FOR_READING_BYTES : 0;
        return MailFormat.isMail(entry) ? FREE_FOR_READING_BYTES : yieldsToAcks(entry) ? FREE_FOR_ACKS_BYTES : 0;
    }

    /** Without facts, mail can be neither read nor erased. */
    @Override
    public boolean mayUseReserve(Entry entry) {
        if (entry.bytes().length == Revocation.SIZE) return true;
        return DropFormat.isOfDrop(entry.bytes())
                ? entry.kind() == DropFormat.ERASURE || opensDrop(entry)
                : !MailFormat.isMail(entry);
    }

    /** Without these, senders would be told that a drop is deleted, and not that it is full. */
    private static boolean opensDrop(Entry ofDrop) {
        return ofDrop.kind() == DropFormat.REGISTRATION || ofDrop.kind() == DropFormat.CARD;
    }

    @Override
    public long roomToErase(int kind, byte[] record) {
        boolean isLetter = kind == DropFormat.PAID
                || kind == DropFormat.FREE
                || (kind == RecordType.SEALED.ordinal()
                        && record.length != Revocation.SIZE
                        && MailFormat.sectionOf(record) == Section.PARCELS);
        return isLetter
                ? READING_BYTES_PER_LETTER + (long) READING_BYTES_PER_BYTE * Math.min(record.length, SHORT_LETTER_BYTES)
                : 0;
    }

    /** That is once the longest mail does not fit. */
    @Override
    public boolean isFull(Holdings holdings) throws IOException {
        return !fits(Math.min(Entry.MAX_BYTES, hostQuota / 16), holdings, hostQuota);
    }

    /** It is 100 only if the host is full, which is how the others learn that. */
    @Override
    public int percentFull(Holdings holdings, long quota) throws IOException {
        if (isFull(holdings)) return 100;

        long room = Math.max(1, Math.min(hostQuota, holdings.bytes() + freeForMail(holdings)));
        return (int) Math.min(99, 100 * holdings.bytes() / room);
    }

    @Override
    public void onStarted(BooleanSupplier areOthersFull) {
        this.areOthersFull = areOthersFull;
    }

    /** A drop's letters are charged to the token of its registration. */
    @Override
    public Optional<Selection> copiedFirst() {
        return Optional.of(Selection.of(List.of(DropFormat.REGISTRATION), List.of()));
    }

    /** Only a reader can free room, so hosts that stayed closed for the lack of it would never open again. */
    @Override
    public boolean allowsArbiters() {
        return true;
    }

    /** A reader begins by listing a month of facts. */
    @Override
    public int linesPerPage() {
        return Response.MAX_LINES;
    }

    @Override
    public long heldReserve() {
        return HELD_FOR_READING_BYTES;
    }

    @Override
    public Tag accountOf(Entry entry, Holdings holdings) throws IOException {
        return DropFormat.isOfDrop(entry.bytes()) ? DropPolicy.accountOf(entry, holdings) : entry.account();
    }

    /** Anyone can make up a box and its credential, so all that are not registered drops share one account. */
    @Override
    public Tag accountOfWatch(Tag box, Holdings holdings) throws IOException {
        if (!DropKey.isOfAnyDrop(box)) return DropFormat.NO_TENANT;
        return DropPolicy.registrationOf(box, holdings)
                .map(it -> DropPolicy.account(it.grant(), DropFormat.REGISTRATION))
                .orElse(DropFormat.NO_TENANT);
    }

    @Override
    public Hidden hiddenFrom(Address caller, byte[] credential) {
        return DropPolicy.hiddenFrom(caller, credential);
    }

    @Override
    public boolean hidesReplacementOf(Entry offered, byte[] credential) {
        return DropFormat.isLetter(offered) && !DropPolicy.isOwners(offered, credential);
    }

    /** Only boxes whose tags the caller knows. Senders know a drop's, so that takes its owner's credential. */
    @Override
    public Optional<Selection> mayList(Address caller, Selection selection, byte[] credential, boolean serving) {
        boolean isAllowed = !selection.boxes().isEmpty()
                && selection.boxes().size() <= Section.values().length
                && selection.boxes().stream()
                        .allMatch(box -> !DropKey.isOfAnyDrop(box) || DropPolicy.mayList(caller, box, credential));
        return Optional.of(selection).filter(_ -> isAllowed);
    }

    private Admission forDrop(Entry entry, byte[] credential) {
        if (!DropFormat.isLetter(entry)) return drops.forOwnersRecord(entry);
        RpcTransport clock = network;
        try {
            if (clock == null) return Admission.refusing(Reason.CATCHING_UP);

            Admission admission = drops.forLetter(entry, credential, clock.now());
            return DropPolicy.isOwners(entry, credential) ? admission : unlessOthersAreFull(admission);
        } catch (IOException _) {
            return Admission.refusing(Reason.CATCHING_UP);
        } catch (Malformed _) {
            return Admission.refusing(Reason.INVALID);
        }
    }

    private Optional<Refusal> forNewMail(long bytes, Grant grant, Holdings holdings) throws IOException {
        if (isRevoked(grant, holdings)) return refuse(Reason.NOT_ALLOWED);
        if (holdings.bytesOf(MailFormat.account(grant.tenant(), true)) + bytes > grant.quotaBytes()
                || holdings.bytesOf(MailFormat.account(grant.tenant(), false)) > upkeepWithPicks(grant) / 2) {
            return refuse(Reason.QUOTA);
        }
        return fits(bytes, holdings, hostQuota) ? Optional.empty() : refuse(Reason.DISK_FULL);
    }

    private Optional<Refusal> forWhatCanWait(Entry entry, Grant grant, Holdings holdings) throws IOException {
        if (isRevoked(grant, holdings)) return refuse(Reason.NOT_ALLOWED);
        if (holdings.bytesOf(entry.account()) + entry.size() > upkeepWithPicks(grant) / 2) return refuse(Reason.QUOTA);

        return fits(entry.size(), holdings, hostQuota) ? Optional.empty() : refuse(Reason.DISK_FULL);
    }

    /** Another host can make up records for drops that no tenant has. Those keep out no mail while the disk has room. */
    static boolean fits(long bytes, Holdings holdings, long limit) throws IOException {
        return holdings.bytes() - holdings.bytesOf(DropFormat.NO_TENANT) + bytes <= limit
                && bytes <= freeForMail(holdings);
    }

    private static long freeForMail(Holdings holdings) throws IOException {
        return holdings.freeDisk() - KEPT_FREE_BYTES - holdings.roomToErase();
    }

    /** Mail that only this host took would fail all the same, and the others could not catch up with it after a restart. */
    private Admission unlessOthersAreFull(Admission admission) {
        return holdings -> {
            Optional<Refusal> refusal = admission.refusal(holdings);
            return areOthersFull.getAsBoolean() && refusal.isEmpty() ? refuse(Reason.DISK_FULL) : refusal;
        };
    }

    /** A reader also writes back mail that only one host has. */
    private Optional<Refusal> forUpkeep(Entry entry, Grant grant, Holdings holdings) throws IOException {
        boolean isMail = MailFormat.isMail(entry);
        long limit = isMail ? grant.quotaBytes() + grant.quotaBytes() / 4 + Entry.MAX_BYTES : upkeepWithPicks(grant);
        // These take the place of a record, and so make room.
        boolean replaces = entry.kind() != RecordType.SEALED.ordinal()
                && !holdings.holding(entry.id()).isAbsent();
        if (yieldsToAcks(entry)) limit -= limit / 4;
        if (!replaces && isRevoked(grant, holdings) && !windsDown(entry, grant, isMail, holdings))
            return refuse(Reason.NOT_ALLOWED);
        return replaces || holdings.bytesOf(entry.account()) + entry.size() <= limit
                ? Optional.empty()
                : refuse(Reason.QUOTA);
    }

    /** Only acks free room, so the last of it is theirs. */
    private static boolean yieldsToAcks(Entry entry) {
        Section section = MailFormat.sectionOf(entry);
        return entry.kind() == RecordType.SEALED.ordinal()
                && section != Section.PARCELS
                && section != Section.ACKS
                && section != Section.DONE;
    }

    /** A revoked tenant may write only what reading and acknowledging its mail can take. */
    private boolean windsDown(Entry entry, Grant grant, boolean isMail, Holdings holdings) throws IOException {
        if (isMail)
            return holdings.record(entry.id())
                    .filter(held -> held.length >= entry.bytes().length)
                    .isPresent();
        long mail = holdings.bytesOf(MailFormat.account(grant.tenant(), true))
                + holdings.bytesOf(DropPolicy.account(grant, DropFormat.PAID))
                + holdings.bytesOf(DropPolicy.account(grant, DropFormat.FREE));
        long upkeep = holdings.bytesOf(entry.account());
        var now = new Burden(upkeep + (ACKS_PER_MAIL + PICKS_PER_MAIL) * mail, mail);
        long most = leastBurdens.merge(entry.account(), now, Burden::least).bytes + REVOKED_SLACK_BYTES;
        long keptForAcks = yieldsToAcks(entry) ? ACKS_PER_MAIL * mail + REVOKED_SLACK_BYTES / 2 : 0;
        return upkeep + entry.size() + keptForAcks <= most;
    }

    @SuppressWarnings({"ReferenceEquality", "ArrayEquals"})
    private Map<Integer, Long> deadlinesOf(byte[] credential) throws IOException {
        Write write = lastWrite;
        if (write != null && write.credential == credential) return write.deadlines;
        long asked = Platform.current().nanoTime();
        long now = latest();
        var deadlines = new HashMap<Integer, Long>();
        for (var in = ByteBuffer.wrap(credential); in.remaining() >= DEADLINE_BYTES; ) {
            int count = in.getInt();
            long time = in.getLong();
            deadlines.put(count, asked + Math.clamp(time - now, -1L, 60_000L) * 1_000_000);
        }
        lastWrite = new Write(credential, deadlines);
        return deadlines;
    }

    private long latest() throws IOException {
        RpcTransport clock = network;
        if (clock == null) throw new IOException("the host does not know the time");
        return clock.latest();
    }

    static boolean isRevoked(Grant grant, Holdings holdings) throws IOException {
        return !holdings.holding(Revocation.idFor(grant.tenant())).isAbsent();
    }

    /** Of a mailbox's own records. Picks take as much as keys do. */
    private static long upkeepWithPicks(Grant grant) {
        return upkeepBytes(grant) + UPKEEP_PER_MAIL * grant.quotaBytes();
    }

    static long upkeepBytes(Grant grant) {
        return UPKEEP_PER_MAIL * grant.quotaBytes() + UPKEEP_BYTES;
    }

    static Optional<Refusal> refuse(Reason reason) {
        return Optional.of(Refusal.of(reason));
    }
}
