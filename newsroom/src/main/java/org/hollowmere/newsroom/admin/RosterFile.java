package org.hollowmere.newsroom.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.node.store.SmallFiles;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.Seats;
import org.hollowmere.store.group.View;
import org.hollowmere.store.group.Warrant;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;

/**
 * The file {@code roster}: all that an administrator carries between the root key and the network. Every part that hosts
 * are given is signed.
 *
 * @param warrant lets {@code publish} found the group, or accept a loss. A file that was only fetched has none.
 * @param foundsUntil the day from which empty hosts are no longer taken for new ones. It is 0 once the hosts have served.
 */
public record RosterFile(Roster roster, Seats hosts, Optional<Warrant> warrant, int foundsUntil) {
    private static final int MAX_BYTES = 16 << 20;

    public static RosterFile read(Path file) throws Problem {
        try {
            byte[] bytes = SmallFiles.read(file, MAX_BYTES);
            if (bytes.length > 0 && bytes[0] > 0 && bytes[0] < Roster.VERSION) {
                throw new Problem(
                        file + " is from an earlier version of Hollowmere.",
                        "Run `hollowmere newsroom migrate` on the newsroom's folder, and then publish.");
            }
            return Encoding.whole(bytes, RosterFile::read);
        } catch (IOException e) {
            throw Problem.cannot(
                    "read the roster " + file,
                    e,
                    "It is the file `roster` in the newsroom's folder. `hollowmere newsroom fetch` gets it from the hosts.");
        } catch (Malformed e) {
            throw new Problem(
                    file + " is not a roster: " + e.getMessage() + ".",
                    Encoding.advice(e, "Copy it again, or move it away and run `hollowmere newsroom fetch`."));
        }
    }

    private static RosterFile read(WireReader in) throws Malformed {
        Roster roster = Roster.read(in);
        GroupId group = roster.newsroom().group();
        List<Seating> planned = Seating.readAll(in, group);
        Optional<Warrant> warrant = Encoding.optional(in, Warrant::read);
        int foundsUntil = Encoding.number(in);
        int newcomer = Encoding.number(in);
        Seats hosts = in.remaining() > 0 ? Seats.read(in, group) : ofEarlierFile(group, planned, newcomer);
        return new RosterFile(roster, hosts, warrant, foundsUntil);
    }

    /** A file of bac96f4a ends with the number of its last newcomer. One without formers succeeds a seized host. */
    private static Seats ofEarlierFile(GroupId group, List<Seating> planned, int newcomer) {
        List<Seating> held = planned.stream()
                .filter(it -> it.number() != newcomer || it.formers().isEmpty())
                .toList();
        return new Seats(
                View.of(group, held),
                planned.stream().filter(it -> it.number() == newcomer).toList(),
                0);
    }

    public void write(Path file) throws IOException {
        PrivateFiles.replace(file, Encoding.bytesOf(out -> {
            roster.write(out);
            Encoding.writeList(out, seatings(), Seating::write);
            Encoding.writeOptional(out, warrant, Warrant::write);
            out.u32(foundsUntil).u32(0);
            hosts.write(out);
        }));
    }

    /** Who has each seat once every new key has been started. */
    public View seats() {
        return hosts.planned();
    }

    public List<Seating> seatings() {
        return seats().seatings();
    }

    /** The number of the last new host that is not known to have caught up, or 0. */
    public int newcomer() {
        return hosts.newcomers().stream().mapToInt(Seating::number).max().orElse(0);
    }

    /** Its hosts are then those of an earlier version's roster, which may be out of date, and name one that was removed. */
    boolean isUnpublishedMigration() {
        return foundsUntil > 0 && roster.all(RosterEntry.Founding.class).anyMatch(it -> it.origin() != 0);
    }

    public Invitation invitation(List<String> routers) {
        return new Invitation(roster.newsroom(), roster.terms().number(), seats().hosts(), routers);
    }

    /** How the administrator knows a host: by its number, and its seat too if two copies of the folder gave out that number. */
    public String label(Seating host) {
        boolean isShared =
                hosts.all().stream().anyMatch(other -> other.number() == host.number() && other.seat() != host.seat());
        return host.number() + (isShared ? "." + (host.seat() + 1) : "");
    }

    RosterFile with(Roster next) {
        return new RosterFile(next, hosts, warrant, foundsUntil);
    }

    RosterFile with(Seats next) {
        return new RosterFile(roster, next, warrant, foundsUntil);
    }
}
