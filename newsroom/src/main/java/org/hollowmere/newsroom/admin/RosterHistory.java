package org.hollowmere.newsroom.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Encoding;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.node.store.PrivateFiles;

/** The file {@code roster}: the newest roster that a folder has signed, and then those that it replaced. */
public record RosterHistory(List<Roster> newestFirst) {
    /** Twenty years of renewals. */
    private static final int MAX_ROSTERS = 256;

    public static RosterHistory of(Roster first) {
        return new RosterHistory(List.of(first));
    }

    public static RosterHistory read(Path file) throws Problem {
        try {
            var in = new WireReader(Files.readAllBytes(file));
            var rosters = new ArrayList<Roster>();
            do rosters.add(Roster.read(in));
            while (in.remaining() > 0);
            return new RosterHistory(rosters);
        } catch (IOException e) {
            throw Problem.cannot("read the roster " + file, e, "It is the file `roster` in the newsroom's folder.");
        } catch (Malformed e) {
            throw new Problem(file + " is not a roster: " + e.getMessage() + ".", Encoding.advice(e, "Copy it again."));
        }
    }

    public void write(Path file) throws IOException {
        PrivateFiles.replace(file, Encoding.bytesOf(out -> newestFirst.forEach(roster -> roster.write(out))));
    }

    public Roster newest() {
        return newestFirst.getFirst();
    }

    RosterHistory then(Roster next) {
        return new RosterHistory(Stream.concat(Stream.of(next), newestFirst.stream())
                .limit(MAX_ROSTERS)
                .toList());
    }

    /** False if another copy of the folder signed it, or this one did after this file was copied. Not so for one that the oldest has replaced. */
    boolean includes(Roster roster) {
        return roster.terms().number() <= newestFirst.getLast().terms().number()
                || newestFirst.stream().anyMatch(own -> Arrays.equals(own.signature(), roster.signature()));
    }
}
