package org.hollowmere.newsroom.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.Changes.Change;
import org.hollowmere.newsroom.format.Changes.Kind;
import org.hollowmere.newsroom.format.Encoding;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.node.store.PrivateFiles;

/**
 * Every host that an administrator's folder knows, by its number: a file with its key, or with its address if another
 * copy of the folder added it. People know a machine by that number, so it must never come to mean another.
 */
record HostFiles(Path folder) {
    /** A host whose number in the other copy is unknown, or is taken here, gets one that no machine is known by. */
    private static final int FIRST_MADE_UP = 101;

    private static final int LAST_MADE_UP = 200;

    private static final String ADDRESS_ONLY = "adopted";

    /** Earlier programs gave an adopted host the next free number, which may be that of another machine. */
    private static final String GUESSED = "address";

    private static final Pattern NAME = Pattern.compile("host-(\\d+)\\.(key|" + ADDRESS_ONLY + "|" + GUESSED + ")");

    Path keyFile(int number) {
        return folder.resolve("host-" + number + ".key");
    }

    void writeKey(int number, HostKey key) throws IOException {
        PrivateFiles.replace(keyFile(number), Bytes.ascii(key.revealText() + "\n"));
    }

    static boolean isMadeUp(int number) {
        return FIRST_MADE_UP <= number && number <= LAST_MADE_UP;
    }

    int nextNumber() throws Problem {
        NavigableMap<Integer, Address> hosts = all();
        int next = hosts.isEmpty() ? 1 : hosts.lastKey() + 1;
        return isMadeUp(next) ? LAST_MADE_UP + 1 : next;
    }

    /** Takes the numbers that the other copy signed. Counting its additions would not do, since it may have skipped one. */
    void adopt(Roster.Terms theirs) throws IOException, Problem {
        NavigableMap<Integer, Address> hosts = all();
        for (Change added : theirs.changes().of(Kind.HOST_ADDED).toList()) {
            int number = added.hostNumber();
            var host = (Address) added.subject();
            if (number > 0 && !hosts.containsKey(number) && !hosts.containsValue(host))
                writeAddress(hosts, number, host);
        }
        int madeUp = FIRST_MADE_UP;
        for (Address host : theirs.hosts()) {
            while (hosts.containsKey(madeUp)) madeUp++;
            if (!hosts.containsValue(host)) writeAddress(hosts, madeUp, host);
        }
    }

    /** Those that have been removed too. */
    NavigableMap<Integer, Address> all() throws Problem {
        var hosts = new TreeMap<Integer, Address>();
        try (var files = Files.list(folder)) {
            for (Path file : files.toList()) {
                Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
                if (!name.matches()) continue;
                int number = Integer.parseInt(name.group(1));
                // Counted down, since people would take 104 for host 4.
                if (name.group(2).equals(GUESSED) && number < FIRST_MADE_UP) number = LAST_MADE_UP + 1 - number;
                hosts.put(
                        number,
                        name.group(2).equals("key")
                                ? HostKey.parse(Files.readString(file, ISO_8859_1))
                                        .address()
                                : Encoding.whole(Files.readAllBytes(file), in -> new Address(in.bytes(Id.SIZE))));
            }
            return hosts;
        } catch (IOException e) {
            throw Administration.cannotUse(folder, e);
        } catch (Malformed e) {
            throw new Problem(
                    "A host key in " + folder + " is damaged: " + e.getMessage() + ".", "Restore it from a backup.");
        }
    }

    private void writeAddress(NavigableMap<Integer, Address> hosts, int number, Address host) throws IOException {
        PrivateFiles.replace(folder.resolve("host-" + number + "." + ADDRESS_ONLY), host.reveal());
        hosts.put(number, host);
    }
}
