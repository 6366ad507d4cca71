package org.hollowmere.mail.hosts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;

/** Asks the hosts what has become of letters. No one host's word makes a letter erased. */
record LetterFates(HostCalls hosts, DropKey drop, byte[] credential) {
    enum Fate {
        /** Two hosts have it, and no ack of it has been confirmed. */
        HELD,
        /** The same, of only one. */
        ON_ONE_HOST,
        ACKNOWLEDGED,
        DISCARDED,
        /** Two hosts have nothing of it. If one of them lies, the third may have. */
        ABSENT,
        /** All the hosts have nothing of it, and tell of no break since its time. */
        NEVER_STORED,
        /** All the hosts have nothing of it, and may have lost it. */
        GONE,
        /** One host calls it erased, and has not shown that. */
        UNSURE
    }

    /** @param settled those that their senders have given up by now. For these it waits for the third host, if that can tell more. */
    Map<Position, Fate> of(List<Position> letters, Predicate<Position> settled) throws StorageFailure {
        var fates = new HashMap<Position, Fate>();
        ask(letters, false, fates);
        ask(
                letters.stream()
                        .filter(it ->
                                fates.get(it) == Fate.ON_ONE_HOST || (fates.get(it) == Fate.ABSENT && settled.test(it)))
                        .toList(),
                true,
                fates);
        return fates;
    }

    private void ask(List<Position> letters, boolean ofAll, Map<Position, Fate> fates) throws StorageFailure {
        if (letters.isEmpty()) return;
        Receipts receipts = hosts.check(letters.stream().map(drop::letter).toList(), credential, ofAll);
        boolean isOfAll = ofAll && receipts.answered().assurance() == Assurance.ALL;
        long lastBreak = receipts.answered().lastBreak().orElse(0) + 2 * NetworkTime.MAX_ERROR_MILLIS;
        var claims = new LinkedHashMap<Address, List<RecordId>>();
        for (int i = 0; i < letters.size(); i++) {
            Position letter = letters.get(i);
            Set<Address> claimants =
                    receipts.where(i, it -> it.version() > 0).standings().keySet();
            int holders = receipts.where(i, it -> it.version() == 0).standings().size();
            Fate fate;
            if (receipts.deleted(i).assurance().isAtLeast(Assurance.CONFIRMED)) fate = Fate.ACKNOWLEDGED;
            else if (!claimants.isEmpty()) fate = holders > 1 ? Fate.HELD : Fate.UNSURE;
            else if (holders > 0) fate = holders > 1 ? Fate.HELD : Fate.ON_ONE_HOST;
            else if (!isOfAll) fate = Fate.ABSENT;
            else fate = lastBreak < 1000 * letter.began() ? Fate.NEVER_STORED : Fate.GONE;
            fates.put(letter, fate);
            if (fate != Fate.ACKNOWLEDGED)
                claimants.forEach(host ->
                        claims.computeIfAbsent(host, _ -> new ArrayList<>()).add(drop.letter(letter)));
        }
        for (var claim : claims.entrySet()) {
            List<Entry> erasures = hosts.getFrom(claim.getKey(), claim.getValue(), credential).stream()
                    .filter(it -> it.kind() == DropFormat.ERASURE)
                    .toList();
            // What follows a letter is shown on the strength of its erasure, which must then not be lost.
            if (!erasures.isEmpty()) hosts.confirm(hosts.write(erasures).took(erasures));
            for (Entry erasure : erasures)
                fates.put(DropKey.positionOf(erasure.id()), erasure.isTombstone() ? Fate.ACKNOWLEDGED : Fate.DISCARDED);
        }
    }
}
