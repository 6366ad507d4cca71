package org.hollowmere.newsroom.journalist;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.WeeklyPrekey;
import org.hollowmere.newsroom.upgrade.EarlierDesk;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.wire.DecryptionKey;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.EncryptionKey;

/**
 * The secrets of a journalist's prekeys: made ahead, and erased by date. They come from a KDF chain with one step a week,
 * so a backup or an old disk can make every later one, and nothing can make an earlier one again.
 */
final class Keyring {
    /** It may be erased from {@code eraseOn}, when every letter that was sealed to it has expired. */
    private record Entry(Seed seed, int week, int eraseOn) {
        static Entry read(WireReader in) throws Malformed {
            return new Entry(new Seed(in.bytes(Seed.SIZE)), Encoding.number(in), Encoding.number(in));
        }

        void write(WireWriter out) {
            out.bytes(seed.reveal()).u32(week).u32(eraseOn);
        }

        DecryptionKey key() {
            return new DecryptionKey(seed);
        }
    }

    /** The chain key of the first week whose prekey has not been made. */
    private record Chain(Seed key, int week) {
        static Chain read(WireReader in) throws Malformed {
            return new Chain(new Seed(in.bytes(Seed.SIZE)), Encoding.number(in));
        }

        void write(WireWriter out) {
            out.bytes(key.reveal()).u32(week);
        }

        Seed prekey() {
            return derive("prekey");
        }

        Chain next() {
            return new Chain(derive("chain"), week + 1);
        }

        private Seed derive(String label) {
            return new Seed(Platform.current().crypto().hmac(key.reveal(), Bytes.ascii(label)));
        }
    }

    /** How far back a backup makes keys. A new desk's chain begins in 1970, so there must be a limit. */
    private static final int MAX_PAST_DAYS = 3660;

    private final Vault vault;
    private final StoredWarnings warnings;
    private final NavigableMap<Integer, Entry> entries = new TreeMap<>();
    /** Further keys for some of those weeks, which only a desk of format 1 has. */
    private final List<Entry> outranked = new ArrayList<>();

    private Chain chain;

    /** Whether the stored chain is damaged, and the one in memory was drawn in its place. */
    private boolean chainIsNew;

    Keyring(Vault vault, StoredWarnings warnings) throws IOException {
        this.vault = vault;
        this.warnings = warnings;
        vault.forEach(Vault.Kind.PREKEY, record -> {
            Entry entry = Entry.read(record);
            entries.put(entry.week, entry);
        });
        vault.forEach(Vault.Kind.OUTRANKED_PREKEY, record -> outranked.add(Entry.read(record)));
        Optional<Chain> stored = vault.get(Vault.Kind.CHAIN, null, Chain::read);
        chainIsNew = stored.isEmpty();
        chain = stored.orElseGet(() -> new Chain(randomSeed(), entries.isEmpty() ? 0 : entries.lastKey() + 1));
    }

    /** A new desk's first chain key, which must be there before any backup is made, and its first generation. */
    static void create(Vault vault) throws IOException {
        vault.put(Vault.Kind.CHAIN, null, new Chain(randomSeed(), 0)::write);
        vault.put(Vault.Kind.GENERATION, null, out -> out.u32(0));
    }

    /** Replaces a desk's prekeys of format 1, and begins the chain where they end. */
    static void adopt(Vault vault, List<EarlierDesk.Prekey> prekeys) throws IOException {
        var newest = new TreeMap<Integer, Integer>();
        prekeys.forEach(old -> newest.merge(old.week(), old.generation(), Math::max));
        for (EarlierDesk.Prekey old : prekeys) {
            boolean wins = old.generation() == requireNonNull(newest.get(old.week()));
            vault.delete(Vault.Kind.PREKEY, old.seed());
            vault.put(
                    wins ? Vault.Kind.PREKEY : Vault.Kind.OUTRANKED_PREKEY,
                    old.seed(),
                    new Entry(old.seed(), old.week(), old.eraseOn())::write);
        }
        vault.put(Vault.Kind.CHAIN, null, new Chain(randomSeed(), newest.isEmpty() ? 0 : newest.lastKey() + 1)::write);
        if (!newest.isEmpty()) vault.put(Vault.Kind.GENERATION, null, out -> out.u32(Collections.max(newest.values())));
    }

    synchronized Optional<SealedLetter.Opened> open(Item item) {
        int week = Days.week(item.header().day());
        for (Entry entry : Stream.concat(Stream.ofNullable(entries.get(week)), outranked.stream())
                .toList()) {
            try {
                if (entry.week == week) return Optional.of(SealedLetter.open(item, entry.key()));
            } catch (Malformed _) {
                // It may be sealed to another key of that week.
            }
        }
        return Optional.empty();
    }

    /** The roster may have lengthened the retention since a key was made. */
    synchronized void followRetention(Roster roster) throws IOException {
        for (Entry entry : List.copyOf(entries.values())) {
            int eraseOn = eraseOn(roster, entry.week);
            if (eraseOn > entry.eraseOn) keep(new Entry(entry.seed, entry.week, eraseOn));
        }
    }

    synchronized void eraseExpired(int today) throws IOException {
        List<Entry> due = entries.values().stream()
                .filter(entry -> entry.eraseOn <= today)
                .toList();
        if (!due.isEmpty())
            vault.transaction(() -> {
                for (Entry entry : due) vault.delete(Vault.Kind.PREKEY, entry.seed);
            });
        due.forEach(entry -> entries.remove(entry.week));
        for (Entry entry : List.copyOf(outranked)) {
            if (entries.containsKey(entry.week)) continue;
            vault.delete(Vault.Kind.OUTRANKED_PREKEY, entry.seed);
            outranked.remove(entry);
        }
    }

    /**
     * A prekey for each of the coming weeks that outranks any other in {@code published}. A backup has no generation, so a
     * desk that was restored raises it, and the desk that it was copied from notices.
     */
    synchronized List<WeeklyPrekey> renew(Seed journalist, KeyDirectory published, Today today) throws IOException {
        Roster roster = published.roster();
        int first = Days.week(today.network());
        int end = first + WeeklyPrekey.WEEKS_AHEAD;
        int known = vault.get(Vault.Kind.GENERATION, null, Encoding::number).orElse(-1);
        int generation = Math.max(0, known);
        for (int week = first; week < end; week++) {
            WeeklyPrekey theirs =
                    published.prekey(JournalistId.of(journalist), week).orElse(null);
            if (theirs == null || isOurs(theirs, known)) continue;
            generation = Math.max(generation, Letter.after(theirs.generation()));
        }
        if (generation > Math.max(0, known)) warnings.raise(StoredWarnings.Topic.FOREIGN_KEYS);
        if (generation != known) saveGeneration(generation);
        makeKeysBefore(end, roster, today);

        var prekeys = new ArrayList<WeeklyPrekey>();
        for (int week = first; week < end; week++) {
            // The chain has passed it, so its record was damaged, or erased under a wrong date.
            if (!entries.containsKey(week)) keep(new Entry(randomSeed(), week, eraseOn(roster, week)));
            EncryptionKey key = requireNonNull(entries.get(week)).key().publicKey();
            prekeys.add(WeeklyPrekey.sign(roster.newsroom(), journalist, week, generation, key));
        }
        return prekeys;
    }

    /** Call this before a backup, which would lack whatever was drawn afterwards in place of a lost key. */
    synchronized void replaceLostKeys(int today) throws IOException {
        if (chainIsNew) {
            // This ends the warning of damage, and the backup may yet fail.
            warnings.raise(StoredWarnings.Topic.NEW_CHAIN);
            vault.put(Vault.Kind.CHAIN, null, chain::write);
            chainIsNew = false;
        }
        for (int week = Days.week(today); week < chain.week; week++) {
            // The next check adds the roster's retention, before it erases anything.
            if (!entries.containsKey(week)) keep(new Entry(randomSeed(), week, (week + 1) * Days.PER_WEEK));
        }
    }

    /** For a desk that publishes no more. If it comes from a backup, the lost copy has published later keys. */
    synchronized void catchUp(Roster roster, Today today) throws IOException {
        makeKeysBefore(Days.week(today.network()) + WeeklyPrekey.WEEKS_AHEAD, roster, today);
    }

    /** Whether this copy of the desk published it, or has outranked it already. */
    private boolean isOurs(WeeklyPrekey prekey, int generation) {
        if (prekey.generation() != generation) return prekey.generation() < generation;
        Entry own = entries.get(prekey.week());
        return own != null && prekey.key().sameAs(own.key().publicKey());
    }

    /** Also those of past weeks, which another copy may have published, since hosts keep a letter until it is fetched. */
    private void makeKeysBefore(int end, Roster roster, Today today) throws IOException {
        if (chain.week >= end) return;
        int oldest = Days.week(today.earliest() - MAX_PAST_DAYS);
        var made = new ArrayList<Entry>();
        Chain step = chain;
        for (; step.week < end; step = step.next()) {
            if (step.week >= oldest) made.add(new Entry(step.prekey(), step.week, eraseOn(roster, step.week)));
        }
        Chain next = step;
        if (chainIsNew) warnings.raise(StoredWarnings.Topic.NEW_CHAIN);
        vault.transaction(() -> {
            for (Entry entry : made) vault.put(Vault.Kind.PREKEY, entry.seed, entry::write);
            vault.put(Vault.Kind.CHAIN, null, next::write);
        });
        chain = next;
        chainIsNew = false;
        made.forEach(entry -> entries.put(entry.week, entry));
    }

    private void saveGeneration(int generation) throws IOException {
        vault.put(Vault.Kind.GENERATION, null, out -> out.u32(generation));
    }

    private void keep(Entry entry) throws IOException {
        vault.put(Vault.Kind.PREKEY, entry.seed, entry::write);
        entries.put(entry.week, entry);
    }

    private static Seed randomSeed() {
        return Seed.generate(Platform.current().random());
    }

    private static int eraseOn(Roster roster, int week) {
        return roster.latestExpiryOfItem((week + 1) * Days.PER_WEEK - 1);
    }
}
