package org.hollowmere.newsroom.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Changes;
import org.hollowmere.newsroom.format.Changes.Change;
import org.hollowmere.newsroom.format.Changes.Kind;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.Permit;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.wire.Encoding;

/** The file {@code roster}: the newest roster that a folder has signed, and then those that it replaced, and their permits. */
public record RosterHistory(List<Roster> newestFirst, List<Permit> permits) {
    /** Twenty years of renewals. */
    private static final int MAX_ROSTERS = 256;

    /** Comes before the permits, if there are any. No roster begins with it. */
    private static final int PERMITS = 0;

    public static RosterHistory of(Roster first) {
        return new RosterHistory(List.of(first), List.of());
    }

    public static RosterHistory read(Path file) throws Problem {
        try {
            byte[] bytes = Files.readAllBytes(file);
            var in = new WireReader(bytes);
            var rosters = new ArrayList<Roster>();
            do rosters.add(Roster.read(in));
            while (in.remaining() > 0 && bytes[bytes.length - in.remaining()] != PERMITS);
            if (in.remaining() == 0) return new RosterHistory(rosters, List.of());
            in.u8();
            var newsroom = rosters.getFirst().newsroom();
            return new RosterHistory(rosters, in.end(Encoding.list(in, MAX_ROSTERS, _ -> Permit.read(in, newsroom))));
        } catch (IOException e) {
            throw Problem.cannot("read the roster " + file, e, "It is the file `roster` in the newsroom's folder.");
        } catch (Malformed e) {
            throw new Problem(file + " is not a roster: " + e.getMessage() + ".", Encoding.advice(e, "Copy it again."));
        }
    }

    public void write(Path file) throws IOException {
        PrivateFiles.replace(file, Encoding.bytesOf(out -> {
            newestFirst.forEach(roster -> roster.write(out));
            if (!permits.isEmpty()) Encoding.writeList(out.u8(PERMITS), permits, Permit::write);
        }));
    }

    public Roster newest() {
        return newestFirst.getFirst();
    }

    RosterHistory then(Roster next) {
        return new RosterHistory(
                Stream.concat(Stream.of(next), newestFirst.stream())
                        .limit(MAX_ROSTERS)
                        .toList(),
                permits);
    }

    /** One for each roster, since any may be published as a step. */
    RosterHistory withPermits(Seed root) {
        return new RosterHistory(
                newestFirst,
                newestFirst.stream()
                        .map(roster -> permitFor(roster)
                                .orElseGet(
                                        () -> Permit.sign(root, roster.signed().number())))
                        .toList());
    }

    /**
     * The newest's, with what rosters of version 2 did not list: since when each journalist and host has been named, and which
     * hosts were removed. Then one of version 2 that lacks such a journalist or host can be told from an ancestor.
     */
    Changes completedChanges() {
        Roster.Terms terms = newest().terms();
        Changes listed = withFirstHosts(terms.changes());
        var more = new ArrayList<>(unlistedRemovals());
        for (Journalist each : terms.journalists()) {
            if (!listed.has(Kind.JOURNALIST_ADDED, each.id()))
                more.add(new Change(Kind.JOURNALIST_ADDED, each.id(), since(it -> it.names(each.id())), 0));
        }
        for (Address host : terms.hosts()) {
            if (listed.since() > 1 && !listed.has(Kind.HOST_ADDED, host) && !listed.has(Kind.HOST_NAMED, host))
                more.add(
                        new Change(Kind.HOST_NAMED, host, since(it -> it.hosts().contains(host)), 0));
        }
        more.removeIf(change -> change.roster() > listed.since());
        return listed.and(more);
    }

    /** The number from which this is true of every roster. It must be true of the newest. */
    private int since(Predicate<Roster.Terms> holds) {
        return newestFirst.stream()
                .map(Roster::terms)
                .takeWhile(holds)
                .toList()
                .getLast()
                .number();
    }

    /** Only the folder that removed a host can tell that from never having known it. */
    private List<Change> unlistedRemovals() {
        Roster.Terms terms = newest().terms();
        var accountedFor = new HashSet<Id>(terms.hosts());
        terms.changes().of(Kind.HOST_REMOVED).forEach(removal -> accountedFor.add(removal.subject()));
        var removals = new ArrayList<Change>();
        for (int i = 1; i < newestFirst.size(); i++) {
            int next = newestFirst.get(i - 1).signed().number();
            for (Address host : newestFirst.get(i).terms().hosts()) {
                if (accountedFor.add(host)) removals.add(new Change(Kind.HOST_REMOVED, host, next, 0));
            }
        }
        return removals;
    }

    /**
     * The other's journalists whom this folder has removed, unless the other lists that removal. It goes by name, as the
     * command does, since the other copy of the folder may have given them a new key.
     */
    List<Journalist> dismissedUnseenBy(Roster.Terms other) {
        Roster.Terms own = newest().terms();
        List<Id> removed = own.changes()
                .of(Kind.JOURNALIST_REMOVED)
                .filter(removal ->
                        removal.at() > 0 && !other.changes().oldestFirst().contains(removal))
                .map(Change::subject)
                .toList();
        List<String> names = newestFirst.stream()
                .flatMap(roster -> roster.terms().journalists().stream())
                .filter(each -> removed.contains(each.id()) && !own.names(each.id()))
                .map(Journalist::name)
                .toList();
        return other.journalists().stream()
                .filter(each -> names.contains(each.name()) && !own.names(each.id()))
                .toList();
    }

    /** Whether the newest lists those, unless its list is full and has forgotten them. */
    public boolean listsAllItCan() {
        return newest().terms().changes().missedOf(completedChanges()).isEmpty();
    }

    /** As it was when that roster was the newest. */
    RosterHistory upTo(Roster roster) {
        return new RosterHistory(newestFirst.subList(newestFirst.indexOf(roster), newestFirst.size()), permits);
    }

    Changes withFirstHosts(Changes changes) {
        Roster.Terms oldest = newestFirst.getLast().signed();
        if (oldest.number() > 1 || changes.since() == 1) return changes;
        return changes.and(oldest.hosts().stream()
                .map(host -> new Change(Kind.HOST_NAMED, host, 1, 0))
                .toList());
    }

    /** Those that still run. The newest roster may lack one, if the date was ahead when it or one before it was signed. */
    Roster.FormerRetention formerRetention(int today) {
        return newestFirst.stream()
                .map(roster -> roster.terms().former())
                .filter(former -> former.until() > today)
                .reduce(Roster.FormerRetention.NONE, Roster.FormerRetention::and);
    }

    /** Whether it lacks a former retention that still runs, and that one of those before it has. */
    boolean forgetsRetention(Roster roster, int today) {
        Roster.FormerRetention listed = roster.terms().former();
        return !listed.equals(listed.and(upTo(roster).formerRetention(today)));
    }

    Optional<Permit> permitFor(Roster roster) {
        return permits.stream()
                .filter(permit -> permit.number() == roster.signed().number())
                .findFirst();
    }

    /** False if another copy of the folder signed it, or this one did after this file was copied. Not so for one that the oldest has replaced. */
    boolean includes(Roster roster) {
        return roster.terms().number() <= newestFirst.getLast().terms().number()
                || newestFirst.stream().anyMatch(own -> Arrays.equals(own.signature(), roster.signature()));
    }
}
