package org.hollowmere.newsroom.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.upgrade.OldRoster;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.node.store.SmallFiles;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.View;
import org.hollowmere.store.group.Warrant;
import org.hollowmere.store.wire.Encoding;

/**
 * The file {@code roster}: all that an administrator carries between the root key and the network. Every part that hosts
 * are given is signed.
 *
 * @param seatings the newest that is known of each seat
 * @param warrant lets {@code publish} found the group, or accept a loss. A file that was only fetched has none.
 * @param foundsUntil the day from which empty hosts are no longer taken for new ones. It is 0 once the hosts have served.
 * @param newcomer the number of a replacement that is not known to have caught up, or 0
 */
public record RosterFile(
        Roster roster, List<Seating> seatings, Optional<Warrant> warrant, int foundsUntil, int newcomer) {
    private static final int MAX_BYTES = 16 << 20;

    public static RosterFile read(Path file) throws Problem {
        try {
            byte[] bytes = SmallFiles.read(file, MAX_BYTES);
            if (OldRoster.begins(bytes)) {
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
        return new RosterFile(
                roster,
                Encoding.list(
                        in,
                        Seating.SEATS,
                        _ -> Seating.read(in, roster.newsroom().group())),
                Encoding.optional(in, Warrant::read),
                Encoding.number(in),
                Encoding.number(in));
    }

    public void write(Path file) throws IOException {
        PrivateFiles.replace(file, Encoding.bytesOf(out -> {
            roster.write(out);
            Encoding.writeList(out, seatings, Seating::write);
            Encoding.writeOptional(out, warrant, Warrant::write);
            out.u32(foundsUntil).u32(newcomer);
        }));
    }

    public View seats() {
        return View.of(roster.newsroom().group(), seatings);
    }

    public Invitation invitation(List<String> routers) {
        return new Invitation(roster.newsroom(), roster.terms().number(), seats().hosts(), routers);
    }

    /** How the administrator knows a host: by its number, and its seat too if two copies of the folder gave out that number. */
    public String label(Seating host) {
        boolean isShared = seatings.stream()
                        .filter(other -> other.number() == host.number())
                        .count()
                > 1;
        return host.number() + (isShared ? "." + (host.seat() + 1) : "");
    }

    RosterFile with(Roster next) {
        return new RosterFile(next, seatings, warrant, foundsUntil, newcomer);
    }
}
