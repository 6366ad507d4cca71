package org.hollowmere.daemon.mail.hosts;

import java.io.IOException;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.mail.hosts.MailFormat.RecordType;
import org.hollowmere.store.disk.Holdings;
import org.hollowmere.store.disk.Policy;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Refusal.Reason;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.rpc.RpcTransport;
import org.jspecify.annotations.Nullable;

/**
 * What a mail host admits. New mail is refused well before anything else is, so a full mailbox or host can always be read
 * and emptied. A write of new mail has a credential: the network's time after which it must not be stored.
 */
public final class MailPolicy implements Policy {
    /** That of its hosts' key files. */
    public static final String PURPOSE = "mail";

    /** For keys, notes and tombstones, besides a multiple of the quota. */
    private static final long UPKEEP_BYTES = 64 << 20;

    private static final long KEPT_FREE_BYTES = 4 << 20;

    /** @param endsAt by {@link Platform#nanoTime} */
    private record Write(byte[] credential, long endsAt) {}

    private final MailFormat format;
    private final long hostQuota;
    private volatile @Nullable RpcTransport network;
    /** Asking the router for the time wakes its thread, so that is done once for all the records of a write. */
    private volatile @Nullable Write lastWrite;

    public MailPolicy(GroupId group, long hostQuota) {
        format = new MailFormat(group);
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
        Grant grant = MailFormat.grantOf(entry);
        if (credential.length != Long.BYTES) return holdings -> forUpkeep(entry, grant, holdings);
        try {
            long endsAt = endOf(credential);
            return new Timed(
                    () -> Platform.current().nanoTime() - endsAt > 0, holdings -> forNewMail(entry, grant, holdings));
        } catch (IOException _) {
            return Admission.refusing(Reason.CATCHING_UP);
        }
    }

    /** Only a box whose tag the caller knows. */
    @Override
    public Optional<Selection> mayList(Address caller, Selection selection, byte[] credential, boolean serving) {
        return Optional.of(selection)
                .filter(it -> it.kinds().isEmpty() && it.boxes().size() == 1);
    }

    private Optional<Refusal> forNewMail(Entry entry, Grant grant, Holdings holdings) throws IOException {
        if (holdings.bytesOf(MailFormat.account(grant.tenant(), true)) + entry.size() > grant.quotaBytes()
                || holdings.bytesOf(MailFormat.account(grant.tenant(), false)) > upkeepBytes(grant) / 2) {
            return refuse(Reason.QUOTA);
        }
        boolean fits =
                holdings.bytes() + entry.size() <= hostQuota && entry.size() + KEPT_FREE_BYTES <= holdings.freeDisk();
        return fits ? Optional.empty() : refuse(Reason.DISK_FULL);
    }

    /** A reader also writes back mail that only one host has. */
    private static Optional<Refusal> forUpkeep(Entry entry, Grant grant, Holdings holdings) throws IOException {
        boolean isMail = entry.account().equals(MailFormat.account(grant.tenant(), true));
        long limit = isMail ? grant.quotaBytes() + grant.quotaBytes() / 4 + Entry.MAX_BYTES : upkeepBytes(grant);
        // These take the place of a record, and so make room.
        boolean replaces = entry.kind() != RecordType.SEALED.ordinal()
                && !holdings.holding(entry.id()).isAbsent();
        return replaces || holdings.bytesOf(entry.account()) + entry.size() <= limit
                ? Optional.empty()
                : refuse(Reason.QUOTA);
    }

    @SuppressWarnings({"ReferenceEquality", "ArrayEquals"})
    private long endOf(byte[] credential) throws IOException {
        Write write = lastWrite;
        if (write != null && write.credential == credential) return write.endsAt;
        RpcTransport clock = network;
        if (clock == null) throw new IOException("the host does not know the time");
        long asked = Platform.current().nanoTime();
        long millisLeft = Math.clamp(Bytes.i64(credential, 0) - clock.now(), -1, 60_000);
        write = new Write(credential, asked + millisLeft * 1_000_000);
        lastWrite = write;
        return write.endsAt;
    }

    private static long upkeepBytes(Grant grant) {
        return 4 * grant.quotaBytes() + UPKEEP_BYTES;
    }

    private static Optional<Refusal> refuse(Reason reason) {
        return Optional.of(Refusal.of(reason));
    }
}
