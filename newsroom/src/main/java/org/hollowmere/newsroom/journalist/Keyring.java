package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Days;
import org.hollowmere.newsroom.format.DecryptionKey;
import org.hollowmere.newsroom.format.Encoding;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.WeeklyPrekey;
import org.hollowmere.newsroom.platform.Platform;
import org.jspecify.annotations.Nullable;

/** The secrets of a journalist's prekeys: made ahead, erased by date, and never backed up. */
final class Keyring {
    /** It is erased on {@code eraseOn}, when no host can have a letter that was sealed to it. */
    private record Entry(Seed seed, int week, int generation, int eraseOn) {
        static Entry read(WireReader in) throws Malformed {
            return new Entry(
                    new Seed(in.bytes(Seed.SIZE)), Encoding.number(in), Encoding.number(in), Encoding.number(in));
        }

        void write(WireWriter out) {
            out.bytes(seed.reveal()).u32(week).u32(generation).u32(eraseOn);
        }

        DecryptionKey key() {
            return new DecryptionKey(seed);
        }
    }

    private final Vault vault;
    private final StoredWarnings warnings;
    private final Map<Seed, Entry> entries = new HashMap<>();

    Keyring(Vault vault, StoredWarnings warnings) throws IOException {
        this.warnings = warnings;
        this.vault = vault;
        vault.forEach(Vault.Kind.PREKEY, record -> {
            Entry entry = Entry.read(record);
            entries.put(entry.seed, entry);
        });
    }

    synchronized Optional<SealedLetter.Opened> open(Item item) {
        for (Entry entry : entries.values()) {
            try {
                if (entry.week == Days.week(item.header().day())) {
                    return Optional.of(SealedLetter.open(item, entry.key()));
                }
            } catch (Malformed _) {
                // A week can have keys of several generations.
            }
        }
        return Optional.empty();
    }

    /** The roster may have lengthened the retention since a key was made. */
    synchronized void followRetention(Roster roster) throws IOException {
        for (Entry entry : List.copyOf(entries.values())) {
            int eraseOn = eraseOn(roster, entry.week);
            if (eraseOn > entry.eraseOn) keep(new Entry(entry.seed, entry.week, entry.generation, eraseOn));
        }
    }

    synchronized void eraseExpired(int today) throws IOException {
        for (Entry entry : List.copyOf(entries.values())) {
            if (entry.eraseOn > today) continue;
            vault.delete(Vault.Kind.PREKEY, entry.seed);
            entries.remove(entry.seed);
        }
    }

    /** A prekey for each of the coming weeks that outranks any other in {@code published}. Their secrets are synced. */
    synchronized List<WeeklyPrekey> renew(Seed journalist, KeyDirectory published, int today) throws IOException {
        Roster roster = published.roster();
        var prekeys = new ArrayList<WeeklyPrekey>();
        for (int week = Days.week(today); prekeys.size() < WeeklyPrekey.WEEKS_AHEAD; week++) {
            Entry own = newest(week);
            WeeklyPrekey theirs =
                    published.prekey(JournalistId.of(journalist), week).orElse(null);
            boolean outranked = theirs != null
                    && (own == null
                            || (theirs.generation() >= own.generation
                                    && !theirs.key().sameAs(own.key().publicKey())));
            if (outranked) warnings.raise(StoredWarnings.Topic.FOREIGN_KEYS);
            if (own == null || outranked) {
                int generation = theirs == null ? 0 : Letter.after(theirs.generation());
                own = keep(
                        new Entry(Seed.generate(Platform.current().random()), week, generation, eraseOn(roster, week)));
            }
            prekeys.add(WeeklyPrekey.sign(
                    roster.newsroom(),
                    journalist,
                    week,
                    own.generation,
                    own.key().publicKey()));
        }
        return prekeys;
    }

    private @Nullable Entry newest(int week) {
        return entries.values().stream()
                .filter(entry -> entry.week == week)
                .max(Comparator.comparingInt(Entry::generation))
                .orElse(null);
    }

    private Entry keep(Entry entry) throws IOException {
        vault.put(Vault.Kind.PREKEY, entry.seed, entry::write);
        entries.put(entry.seed, entry);
        return entry;
    }

    private static int eraseOn(Roster roster, int week) {
        return roster.latestExpiryOfItem((week + 1) * Days.PER_WEEK - 1);
    }
}
