package org.hollowmere.upgrade.newsroom;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.RosterEntry.Dismissal;
import org.hollowmere.newsroom.format.RosterEntry.Founding;
import org.hollowmere.newsroom.format.RosterEntry.Hiring;
import org.hollowmere.newsroom.format.RosterEntry.Renewal;
import org.hollowmere.newsroom.format.RosterEntry.Statement;
import org.hollowmere.newsroom.upgrade.EarlierFolder;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;

/** An administrator's folder of 179b17f6 or earlier, and the entries and seatings that say the same. */
public final class OldFolder implements EarlierFolder {
    private static final String ROSTER = "roster";
    private static final String KEPT = "roster.old";

    /** In the file, this comes after the last roster. */
    private static final int PERMITS = 0;

    private static final Pattern HOST_FILE = Pattern.compile("host-(\\d{1,6})\\.(key|pub)");

    private final Path path;
    private final byte[] rosterFile;

    /** The folder's own, newest first. */
    private final List<OldRoster> history;

    /** The one that is migrated. */
    private final OldRoster base;

    private OldFolder(Path path, byte[] rosterFile, List<OldRoster> history, OldRoster base) {
        this.path = path;
        this.rosterFile = rosterFile;
        this.history = history;
        this.base = base;
    }

    public static boolean isUnmigrated(Path folder) throws Problem {
        return OldRoster.begins(bytesOf(folder.resolve(ROSTER)));
    }

    public static OldFolder read(Path folder, Optional<Path> published) throws Problem {
        Path own = folder.resolve(isUnmigrated(folder) ? ROSTER : KEPT);
        if (Files.notExists(own)) throw new Problem(folder + " is of this version already.", "Nothing was changed.");
        byte[] bytes = bytesOf(own);
        List<OldRoster> history = parse(own, bytes);
        OldRoster base = published.isEmpty()
                ? history.getFirst()
                : parse(published.get(), bytesOf(published.get())).getFirst();
        if (!base.newsroom().equals(history.getFirst().newsroom()))
            throw new Problem("That is another newsroom's roster.", "Nothing was changed.");
        return new OldFolder(folder, bytes, history, base);
    }

    @Override
    public NewsroomId newsroom() {
        return base.newsroom();
    }

    @Override
    public boolean isMigrated() throws Problem {
        return !isUnmigrated(path);
    }

    @Override
    public void keepRosters() throws Problem {
        try {
            PrivateFiles.replace(path.resolve(KEPT), rosterFile);
        } catch (IOException e) {
            throw Problem.cannot("write to " + path, e, "Nothing was changed.");
        }
    }

    /**
     * Hires those whom the roster and all its forks name, and whom no roster here has removed. Dismisses every key that was
     * removed, so that no other copy of the folder can hire it again.
     */
    @Override
    public List<Statement> statements(int today) {
        Map<JournalistId, Journalist> former = formerJournalists();
        var statements =
                new ArrayList<Statement>(List.of(new Founding(base.terms().name(), base.origin())));
        for (Journalist each : base.terms().journalists()) {
            if (!former.containsKey(each.id())
                    && base.forks().stream()
                            .allMatch(fork -> fork.terms().journalists().contains(each)))
                statements.add(new Hiring(base.origin(), each));
        }
        former.values().forEach(each -> statements.add(new Dismissal(each)));
        // These keep in sight the mail that is stored, whatever retention is signed next.
        for (OldRoster each : base.withForks()) {
            OldRoster.Terms terms = each.terms();
            if (terms.formerUntil() > today)
                statements.add(renewal(0, today, terms.formerUntil() - terms.formerDays(), terms.formerDays()));
            statements.add(renewal(0, today, terms.expires(), terms.retentionDays()));
        }
        int number = Math.max(base.terms().number(), history.getFirst().terms().number());
        statements.add(
                renewal(number, today, base.terms().expires(), base.terms().retentionDays()));
        return statements;
    }

    /** The three hosts with the lowest numbers get the seats. Any others are drained. */
    @Override
    public List<Seating> seatings(Seed root) throws Problem {
        Map<Address, Integer> numbers = hostNumbers();
        var hosts = new ArrayList<>(base.hosts());
        for (Address host : hosts) {
            int unused = numbers.values().stream().reduce(0, Math::max) + 1;
            numbers.putIfAbsent(host, unused);
        }
        hosts.sort(Comparator.comparing(numbers::get));
        int seated = Math.min(hosts.size(), Seating.SEATS);
        var seatings = new ArrayList<Seating>();
        for (int seat = 0; seat < seated; seat++) {
            List<Address> formers =
                    hosts.stream().skip(seated).limit(Seating.MAX_FORMERS).toList();
            seatings.add(Seating.sign(
                    root, seat, 0, requireNonNull(numbers.get(hosts.get(seat))), hosts.get(seat), formers));
        }
        return seatings;
    }

    @Override
    public int lastHostNumber() throws Problem {
        return hostNumbers().values().stream().reduce(0, Math::max);
    }

    private static Renewal renewal(int number, int today, int expires, int retentionDays) {
        return new Renewal(number, today, Math.min(expires, today + Roster.MAX_DAYS), retentionDays, List.of());
    }

    private Map<JournalistId, Journalist> formerJournalists() {
        var known = new TreeMap<JournalistId, Journalist>();
        var removed = new TreeSet<JournalistId>(history.getFirst().removedKeys());
        base.withForks().forEach(each -> removed.addAll(each.removedKeys()));
        history.forEach(each -> each.terms().journalists().forEach(it -> known.putIfAbsent(it.id(), it)));
        // Version 2 listed no removals, but the rosters that it replaced show them.
        known.values().stream()
                .map(Journalist::id)
                .filter(id -> history.getFirst().terms().journalists().stream()
                        .noneMatch(it -> it.id().equals(id)))
                .forEach(removed::add);
        var former = new TreeMap<JournalistId, Journalist>();
        for (JournalistId id : removed)
            former.put(id, known.getOrDefault(id, new Journalist(id, "A former journalist")));
        return former;
    }

    /** People know a host by the number of its key file. Rosters have it too, for some. */
    private Map<Address, Integer> hostNumbers() throws Problem {
        var numbers = new HashMap<Address, Integer>();
        try (var files = Files.list(path)) {
            // Keys come first, since only they have a checksum.
            for (Path file : files.sorted(
                            Comparator.comparing(it -> !it.toString().endsWith(".key")))
                    .toList()) {
                Matcher name = HOST_FILE.matcher(String.valueOf(file.getFileName()));
                if (name.matches())
                    addressIn(file).ifPresent(host -> numbers.putIfAbsent(host, Integer.valueOf(name.group(1))));
            }
        } catch (IOException e) {
            throw Problem.cannot("read " + path, e, "Nothing was changed.");
        }
        for (OldRoster each : Stream.concat(Stream.of(base), history.stream()).toList()) {
            each.terms().hostNumbers().forEach((host, number) -> {
                if (!numbers.containsValue(number)) numbers.putIfAbsent(host, number);
            });
        }
        return numbers;
    }

    private static Optional<Address> addressIn(Path file) throws IOException {
        try {
            return Optional.of(
                    file.toString().endsWith(".key")
                            ? OldHostKey.parseAny(Files.readString(file, ISO_8859_1))
                                    .address()
                            : Encoding.whole(Files.readAllBytes(file), Encoding::address));
        } catch (Malformed _) {
            return Optional.empty();
        }
    }

    private static List<OldRoster> parse(Path file, byte[] bytes) throws Problem {
        try {
            var in = new WireReader(bytes);
            var rosters = new ArrayList<OldRoster>();
            do rosters.add(OldRoster.read(in));
            while (in.remaining() > 0 && bytes[bytes.length - in.remaining()] != PERMITS);
            return rosters;
        } catch (Malformed e) {
            throw new Problem(
                    file + " is not a roster of an earlier version: " + e.getMessage() + ".",
                    Encoding.advice(e, "Copy it again."));
        }
    }

    private static byte[] bytesOf(Path file) throws Problem {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw Problem.cannot("read the roster " + file, e, "Nothing was changed.");
        }
    }
}
