package org.hollowmere.newsroom.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.Changes.Kind;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.wire.Encoding;

/**
 * Every host that an administrator's folder knows, by its number. People know a machine by that number, so it must never
 * come to mean another. It is taken from a file with the host's key or address, or else from the signed rosters.
 */
record HostFiles(Path folder, Supplier<RosterHistory> history) {
    /** A host whose number is unknown, or is taken here, gets one that no machine is known by. */
    private static final int FIRST_MADE_UP = 101;

    private static final int LAST_MADE_UP = 200;

    private static final String KEY = "key";
    private static final String PUBLIC = "pub";

    /** Earlier programs gave an adopted host the next free number, which may be that of another machine. */
    private static final String GUESSED = "address";

    /** Earlier programs named the address of another copy's host {@code adopted}. */
    private static final Pattern NAME =
            Pattern.compile("host-(\\d+)\\.(" + KEY + "|" + PUBLIC + "|adopted|" + GUESSED + ")");

    private record Entry(Path file, int number, boolean isKey) {
        /** Empty if the file is damaged. */
        Optional<Address> host() throws IOException {
            try {
                return Optional.of(
                        isKey
                                ? HostKey.parse(Files.readString(file, ISO_8859_1))
                                        .address()
                                : Encoding.whole(Files.readAllBytes(file), in -> new Address(in.bytes(Id.SIZE))));
            } catch (Malformed _) {
                return Optional.empty();
            }
        }
    }

    static boolean anyIn(Path folder) throws Problem {
        return !entriesIn(folder).isEmpty();
    }

    Path keyFile(int number) {
        return folder.resolve("host-" + number + "." + KEY);
    }

    boolean hasSoundKey(int number) {
        try {
            return new Entry(keyFile(number), number, true).host().isPresent();
        } catch (IOException _) {
            return false;
        }
    }

    void writeKey(int number, HostKey key) throws IOException {
        PrivateFiles.replace(keyFile(number), Bytes.ascii(key.revealText() + "\n"));
    }

    static boolean isMadeUp(int number) {
        return FIRST_MADE_UP <= number && number <= LAST_MADE_UP;
    }

    int nextNumber() throws Problem {
        int last = all().lastKey();
        for (Entry entry : entriesIn(folder)) last = Math.max(last, entry.number);
        return isMadeUp(last + 1) ? LAST_MADE_UP + 1 : last + 1;
    }

    /** Takes the numbers that the other copy signed. Counting its additions would not do, since it may have skipped one. */
    void adopt(Roster.Terms theirs) throws IOException, Problem {
        NavigableMap<Integer, Address> hosts = all();
        addSigned(hosts, theirs);
        addMadeUp(hosts, theirs);
        remember(hosts);
    }

    /** Writes each address beside its key, which may be moved away when the rosters no longer show its number. */
    void remember() throws IOException, Problem {
        remember(all());
    }

    /** Those that have been removed too. */
    NavigableMap<Integer, Address> all() throws Problem {
        var hosts = new TreeMap<Integer, Address>();
        RosterHistory rosters = history.get();
        try {
            for (Entry entry : entriesIn(folder)) entry.host().ifPresent(host -> hosts.put(entry.number, host));
        } catch (IOException e) {
            throw Administration.cannotUse(folder, e);
        }
        for (Roster roster : rosters.newestFirst().reversed()) addSigned(hosts, roster.terms());
        addMadeUp(hosts, rosters.newest().terms());
        return hosts;
    }

    /** The first roster has its hosts in the order of their numbers. */
    private static void addSigned(Map<Integer, Address> hosts, Roster.Terms terms) {
        if (terms.number() == 1) {
            for (int i = 0; i < terms.hosts().size(); i++)
                addIfFree(hosts, i + 1, terms.hosts().get(i));
        }
        terms.changes()
                .of(Kind.HOST_ADDED)
                .filter(added -> added.hostNumber() > 0)
                .forEach(added -> addIfFree(hosts, added.hostNumber(), (Address) added.subject()));
    }

    private static void addMadeUp(Map<Integer, Address> hosts, Roster.Terms terms) {
        for (Address host : terms.hosts()) {
            for (int number = FIRST_MADE_UP; !hosts.containsValue(host); number++) addIfFree(hosts, number, host);
        }
    }

    private static void addIfFree(Map<Integer, Address> hosts, int number, Address host) {
        if (!hosts.containsValue(host)) hosts.putIfAbsent(number, host);
    }

    private void remember(Map<Integer, Address> hosts) throws IOException {
        for (Map.Entry<Integer, Address> host : hosts.entrySet()) {
            Path file = folder.resolve("host-" + host.getKey() + "." + PUBLIC);
            byte[] address = host.getValue().reveal();
            if (Files.notExists(file) || !Arrays.equals(Files.readAllBytes(file), address))
                PrivateFiles.replace(file, address);
        }
    }

    /** Keys come last, so that they prevail: only they have a checksum. */
    private static List<Entry> entriesIn(Path folder) throws Problem {
        var entries = new ArrayList<Entry>();
        try (var files = Files.list(folder)) {
            for (Path file : files.sorted().toList()) {
                Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
                if (!name.matches()) continue;
                int number = Integer.parseInt(name.group(1));
                // Counted down, since people would take 104 for host 4.
                if (name.group(2).equals(GUESSED) && number < FIRST_MADE_UP) number = LAST_MADE_UP + 1 - number;
                entries.add(new Entry(file, number, name.group(2).equals(KEY)));
            }
        } catch (IOException e) {
            throw Administration.cannotUse(folder, e);
        }
        entries.sort(Comparator.comparing(Entry::isKey));
        return entries;
    }
}
