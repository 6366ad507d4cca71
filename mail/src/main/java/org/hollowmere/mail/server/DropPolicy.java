package org.hollowmere.mail.server;

import static org.hollowmere.mail.server.MailPolicy.refuse;

import java.io.IOException;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.drop.DropSecrets;
import org.hollowmere.mail.drop.Pass;
import org.hollowmere.mail.drop.Postage;
import org.hollowmere.mail.hosts.Grant;
import org.hollowmere.mail.hosts.MailFormat;
import org.hollowmere.mail.hosts.Registration;
import org.hollowmere.store.disk.Holdings;
import org.hollowmere.store.disk.Policy;
import org.hollowmere.store.disk.Policy.Admission;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Refusal.Reason;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.wire.Suite;
import org.hollowmere.store.work.ProofOfWork;

/**
 * What a mail host admits to drops, and shows of them. A tenant has three accounts for its drops: for strangers' letters, for
 * those with a pass, and for all that owners write. One drop's room is a quarter of each of the first two. It keeps no state.
 */
final class DropPolicy {
    private static final long EARLIEST_MILLIS = 10_000;
    private static final int QUOTA_PER_ROOM = 4;

    private final long hostQuota;

    DropPolicy(long hostQuota) {
        this.hostQuota = hostQuota;
    }

    static Tag account(Grant grant, int kind) {
        boolean isLetter = kind == DropFormat.PAID || kind == DropFormat.FREE;
        return new Tag(Suite.hash("drop account", grant.tenant(), Bytes.of(isLetter ? kind : 0)));
    }

    static Tag accountOf(Entry entry, Holdings holdings) throws IOException {
        return registrationFor(entry, holdings)
                .map(it -> account(it.grant(), entry.kind()))
                .orElse(DropFormat.NO_TENANT);
    }

    /**
     * A letter's erasure would show its sender when the owner is online. So would a registration, and also which drops share a
     * token. Without a card, senders know that there is no such drop.
     */
    static Policy.Hidden hiddenFrom(Address caller, byte[] credential) {
        Optional<DropKey> own = credential.length == 0 ? Optional.empty() : DropSecrets.shownBy(credential, caller);
        return (id, kind, holdings) -> switch (kind) {
            case DropFormat.PAID, DropFormat.FREE, DropFormat.ERASURE ->
                own.filter(drop -> drop.letter(DropKey.positionOf(id)).equals(id))
                        .isEmpty();
            case DropFormat.CARD -> {
                Optional<Registration> registration = registrationOf(id, holdings);
                yield registration.isEmpty() || !takesMail(registration.get(), holdings);
            }
            default -> kind == DropFormat.REGISTRATION;
        };
    }

    static boolean isOwners(Entry letter, byte[] credential) {
        return credential.length > 0
                && DropSecrets.shownBy(credential, null)
                        .filter(drop -> drop.letters().equals(letter.box()))
                        .isPresent();
    }

    static boolean mayList(Address caller, Tag box, byte[] credential) {
        return DropSecrets.shownBy(credential, caller)
                .filter(drop -> drop.letters().equals(box) || drop.passes().equals(box))
                .isPresent();
    }

    Admission forOwnersRecord(Entry entry) {
        return holdings -> {
            // It takes the place of a record, and so needs no room.
            boolean replaces = !holdings.holding(entry.id()).isAbsent();
            if (replaces && entry.kind() == DropFormat.ERASURE) return Optional.empty();
            Registration registration = registrationFor(entry, holdings).orElse(null);
            if (registration == null) return refuse(Reason.CATCHING_UP);
            Grant grant = registration.grant();
            boolean windsDown = entry.kind() == DropFormat.ERASURE || (replaces && !registration.isOpen());
            if (!windsDown && MailPolicy.isRevoked(grant, holdings)) return refuse(Reason.NOT_ALLOWED);
            return replaces || holdings.bytesOf(account(grant, entry.kind())) < MailPolicy.upkeepBytes(grant)
                    ? Optional.empty()
                    : refuse(Reason.QUOTA);
        };
    }

    /** The owner may write back a letter that only one host has, at any time and price. */
    Admission forLetter(Entry letter, byte[] credential, long networkTime) throws Malformed {
        boolean isOwners = isOwners(letter, credential);
        long age = networkTime - 1000 * DropKey.positionOf(letter.id()).began();
        if (age < -EARLIEST_MILLIS || (age > DropFormat.LATEST_MILLIS && !isOwners))
            return Admission.refusing(Reason.WRONG_DATE);
        boolean isFree = letter.kind() == DropFormat.FREE;
        long paid = isFree ? 0 : Postage.paid(letter);
        if (isFree ? !isOwners && Pass.expiryIn(letter) <= Days.of(networkTime) : paid == 0)
            return Admission.refusing(Reason.PRICE);
        return holdings -> {
            Registration registration = registrationOf(letter.box(), holdings).orElse(null);
            if (registration == null || !(isOwners || takesMail(registration, holdings)))
                return refuse(Reason.NOT_ALLOWED);
            Grant grant = registration.grant();
            long used = Math.max(
                    QUOTA_PER_ROOM * holdings.bytesIn(letter.box(), letter.kind()),
                    holdings.bytesOf(account(grant, letter.kind())));
            if (isOwners)
                return used / 2 < grant.quotaBytes() + Entry.MAX_BYTES ? Optional.empty() : refuse(Reason.QUOTA);
            // Strangers are refused first, as the host fills, or as keys and erasures pile up.
            int quarters = isFree ? 4 : 3;
            long upkeep = holdings.bytesOf(account(grant, DropFormat.ERASURE))
                    + holdings.bytesOf(MailFormat.account(grant.tenant(), false));
            if (used >= grant.quotaBytes() || upkeep > MailPolicy.upkeepBytes(grant) / 5 * (isFree ? 4 : 2))
                return refuse(Reason.QUOTA);
            if (!MailPolicy.fits(
                    letter.size(),
                    holdings,
                    Math.min(hostQuota, holdings.bytes() + holdings.freeDisk()) / 4 * quarters))
                return refuse(Reason.DISK_FULL);
            int price = isFree ? 0 : ProofOfWork.price(used, grant.quotaBytes());
            return paid >= price ? Optional.empty() : Optional.of(new Refusal(Reason.PRICE, price));
        };
    }

    /** @param name one of the drop's boxes, or its card */
    static Optional<Registration> registrationOf(Id name, Holdings holdings) throws IOException {
        return holdings.record(DropKey.registrationOf(name)).map(Registration::of);
    }

    private static boolean takesMail(Registration registration, Holdings holdings) throws IOException {
        return registration.isOpen() && !MailPolicy.isRevoked(registration.grant(), holdings);
    }

    private static Optional<Registration> registrationFor(Entry entry, Holdings holdings) throws IOException {
        return entry.kind() == DropFormat.REGISTRATION
                ? Optional.of(Registration.of(entry.bytes()))
                : registrationOf(entry.box(), holdings);
    }
}
