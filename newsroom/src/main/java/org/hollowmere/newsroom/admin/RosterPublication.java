package org.hollowmere.newsroom.admin;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.format.RosterEntry.Founding;
import org.hollowmere.newsroom.format.WeeklyPrekey;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.newsroom.upgrade.Converter;
import org.hollowmere.newsroom.upgrade.Converter.Handover;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Page;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.group.Seats;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** Brings a {@link RosterFile} and the hosts up to date with each other. It needs no root key. */
public final class RosterPublication implements AutoCloseable {
    /**
     * What the administrator has asked for.
     *
     * @param acceptLoss whether hosts that wait for lost disks are opened without them
     * @param newer an invitation whose hosts are asked too, since an old copy of the folder may know none of the present ones
     */
    public record Options(boolean acceptLoss, Optional<Invitation> newer) {
        public static final Options NONE = new Options(false, Optional.empty());
    }

    /**
     * What the hosts have now.
     *
     * @param holders the hosts that have all of the file's roster
     * @param notes what else the administrator should know
     */
    public record Result(RosterFile file, Set<Address> holders, List<String> notes) {}

    /** It is cross-checked if two hosts have shown it. One alone may lack the latest changes. */
    public record Fetched(RosterFile file, boolean isCrossChecked) {}

    /** @param quorum the hosts that have shown all that they have */
    private record Reading(List<RosterEntry> entries, Quorum quorum) {}

    private static final byte[] NO_CREDENTIAL = {};

    private final Records records;
    private final GroupClient group;
    private final Timeouts timeouts;

    private RosterPublication(RpcTransport network, NewsroomId newsroom, List<Address> hosts) {
        records = new Records(newsroom);
        group = new GroupClient(network, records, View.empty(newsroom.group()), hosts);
        timeouts = network.timeouts();
    }

    public static Result publish(Path path, RpcTransport network, Options options, Converter converter) throws Problem {
        RosterFile file = RosterFile.read(path);
        var hosts = new ArrayList<>(file.seats().hosts());
        hosts.addAll(file.hosts().held().hosts());
        hosts.addAll(file.seats().formers());
        for (Invitation newer : options.newer.stream().toList()) {
            if (!newer.newsroom().equals(file.roster().newsroom()))
                throw new Problem("That invitation is another newsroom's.", "Give the newest one of this newsroom.");
            hosts.addAll(newer.hosts());
        }
        try (var publication = new RosterPublication(network, file.roster().newsroom(), hosts)) {
            return publication.publish(path, file, options.acceptLoss, converter);
        } catch (IOException _) {
            throw Text.problem("no_network");
        }
    }

    /** Saves the hosts' roster, for a folder that has only the root key. One host's will do, since the others may need that folder to replace them. It is then at worst an old copy, which undoes nothing. */
    public static Fetched fetch(Path path, RpcTransport network, Invitation invitation) throws Problem {
        RosterFile file;
        boolean isCrossChecked;
        try (var publication = new RosterPublication(network, invitation.newsroom(), invitation.hosts())) {
            Reading theirs = publication.read();
            isCrossChecked = theirs.quorum.assurance().isAtLeast(Assurance.TWO_HOSTS);
            Roster roster = Roster.of(invitation.newsroom(), theirs.entries)
                    .orElseThrow(() -> !isCrossChecked
                            ? Opening.whyClosed(theirs.quorum)
                            : new Problem(
                                    "The hosts have no roster.",
                                    "Publish the file `roster` from the newsroom's folder."));
            file = new RosterFile(roster, Seats.of(publication.group.view()), Optional.empty(), 0);
        } catch (IOException _) {
            throw Text.problem("no_network");
        }
        try {
            PrivateFiles.createDirectories(requireNonNull(path.toAbsolutePath().getParent()));
            file.write(path);
            return new Fetched(file, isCrossChecked);
        } catch (IOException e) {
            throw Problem.cannot("write " + path, e, "Choose another --dir.");
        }
    }

    @Override
    public void close() {
        group.close();
    }

    private Result publish(Path path, RosterFile file, boolean acceptLoss, Converter converter)
            throws Problem, IOException {
        Today today = group.network().today();
        Roster own = file.roster();
        checkDates(own.renewal(), today.network());
        long origin = own.all(Founding.class).findFirst().orElseThrow().origin();
        Handover handover = file.isUnpublishedMigration()
                ? converter.askHosts(group.network(), file.seats(), origin, path.resolveSibling("roster-of-hosts"))
                : Handover.NONE;
        RosterFile checked = handover.isOver() ? withPublishedHosts(path, file) : file;
        new Opening(group, checked).run(today.network() < file.foundsUntil() && handover.isWhole(), acceptLoss);

        Reading theirs = read();
        boolean isVouchedFor = theirs.quorum.assurance().isAtLeast(Assurance.TWO_HOSTS)
                || theirs.quorum.standings().values().stream().anyMatch(host -> host.state() == Standing.State.SERVING);
        if (!isVouchedFor) throw afterGivingDismissals(own, Opening.whyClosed(theirs.quorum));
        Optional<Roster> published = Roster.of(own.newsroom(), theirs.entries);
        checkSameFounding(path, own, published);
        var union = new Union(own, published, today.earliest());
        Quorum took = write(recordsOf(union.roster(), handover.prekeys(), today));
        if (took.standings().isEmpty()) {
            Problem why = Opening.whyClosed(took);
            throw new Problem(
                    why.what() + " Roster " + union.roster().terms().number()
                            + " was sent to the hosts, and may be in effect all the same.",
                    why.hint());
        }

        var hosts = new HostReport(checked, group.view(), took);
        var updated = new RosterFile(
                union.roster(), hosts.seats(), file.warrant(), took.standings().size() > 1 ? 0 : file.foundsUntil());
        var notes = new ArrayList<>(union.notes());
        notes.addAll(hosts.notes());
        notes.addAll(save(path, file, updated));
        // All are told at once: the file has the hosts' roster by now, so the next run would not notice them.
        List<Problem> failures = Stream.of(
                        hosts.failedSeating(), union.failedRemoval(), union.failedRenewal(), hosts.closure())
                .flatMap(Optional::stream)
                .toList();
        if (failures.isEmpty()) return new Result(updated, took.standings().keySet(), notes);
        throw new Problem(
                Stream.concat(failures.stream().map(Problem::what), notes.stream())
                        .collect(joining(" ")),
                failures.stream().map(Problem::hint).collect(joining(" ")));
    }

    /** Another migration was published first, so this one's hosts count for nothing: it may have seated one that was removed. */
    private RosterFile withPublishedHosts(Path path, RosterFile file) throws Problem, IOException {
        Reading theirs = read();
        Optional<Roster> published = Roster.of(file.roster().newsroom(), theirs.entries);
        if (published.isEmpty()) throw afterGivingDismissals(file.roster(), Opening.whyClosed(theirs.quorum));
        checkSameFounding(path, file.roster(), published);
        Seats own = file.hosts();
        return file.with(own.without(it -> it.rank() == 0 && !own.newcomers().contains(it))
                .learn(group.view(), _ -> false));
    }

    private void checkSameFounding(Path path, Roster own, Optional<Roster> published) throws Problem, IOException {
        List<Founding> ours = own.all(Founding.class).toList();
        if (published.isEmpty() || published.get().all(Founding.class).toList().containsAll(ours)) return;
        throw afterGivingDismissals(
                own,
                new Problem(
                        "Another copy of the folder has been migrated, from another roster.",
                        "Move " + path + " away, and run `hollowmere newsroom fetch`."));
    }

    private static void checkDates(RosterEntry.Renewal renewal, int today) throws Problem {
        String hint = "By the network's clock it is " + LocalDate.ofEpochDay(today)
                + ". Check the date on the computer that signs, and run `hollowmere newsroom renew` there.";
        if (renewal.expires() <= today) {
            throw new Problem(
                    "This roster has been out of date since " + LocalDate.ofEpochDay(renewal.expires())
                            + ", so it was not published: nobody could have written.",
                    hint);
        }
        if (renewal.signedOn() > today + 1) {
            throw new Problem(
                    "The date was ahead when this roster was signed, on " + LocalDate.ofEpochDay(renewal.signedOn())
                            + ", so it was not published.",
                    hint);
        }
    }

    private Reading read() throws IOException {
        var entries = new ArrayList<RosterEntry>();
        Page last = group.readToEnd(
                Records.wholeRoster(),
                NO_CREDENTIAL,
                Cursor.START,
                _ -> true,
                Patience.all(timeouts.response()),
                page -> {
                    for (Found found : page.found()) {
                        if (records.open(found.entry()) instanceof NewsroomRecord.OfRoster(var entry))
                            entries.add(entry);
                    }
                });
        return new Reading(entries, last.complete());
    }

    /** They can undo nothing, so they never wait. */
    private Problem afterGivingDismissals(Roster roster, Problem problem) throws IOException {
        List<Entry> dismissals = roster.entries().stream()
                .filter(entry -> entry.statement() instanceof RosterEntry.Dismissal)
                .map(entry -> records.entryOf(new NewsroomRecord.OfRoster(entry)))
                .toList();
        int holders = dismissals.isEmpty()
                ? 0
                : write(dismissals, new Patience(Assurance.ALL, Assurance.ONE_HOST, timeouts.straggler()))
                        .standings()
                        .size();
        String given = holders == 0
                ? " The roster was not published."
                : " Only the removals of journalists were published, to " + holders + " of the hosts.";
        return new Problem(problem.what() + given, problem.hint());
    }

    /** Renewals come last, so that a host never has a roster that lacks its journalists. */
    private List<Entry> recordsOf(Roster roster, List<WeeklyPrekey> prekeys, Today today) {
        Stream<NewsroomRecord> keys =
                KeyDirectory.of(roster, prekeys)
                        .weeks(Days.week(today.network()), WeeklyPrekey.WEEKS_AHEAD)
                        .prekeys()
                        .stream()
                        .map(prekey -> new NewsroomRecord.Prekey(
                                roster.hiringOf(prekey.journalist()).orElseThrow(), prekey));
        Stream<NewsroomRecord> entries = roster.entries().stream()
                .sorted(Comparator.comparing(entry -> entry.statement() instanceof RosterEntry.Renewal))
                .map(NewsroomRecord.OfRoster::new);
        return Stream.concat(keys, entries).map(records::entryOf).toList();
    }

    private Quorum write(List<Entry> entries) throws IOException {
        return write(entries, new Patience(Assurance.ALL, Assurance.ONE_HOST, timeouts.response()));
    }

    /** Returns the hosts that have them all. */
    private Quorum write(List<Entry> entries, Patience patience) throws IOException {
        int end = 0;
        for (long bytes = 0; end < Math.min(entries.size(), Entry.MAX_BATCH); end++) {
            bytes += entries.get(end).bytes().length;
            if (bytes > Entry.MAX_BYTES) break;
        }
        List<Entry> batch = entries.subList(0, end);
        Quorum first = group.write(batch, NO_CREDENTIAL, patience).took(batch);
        if (end == entries.size()) return first;
        return write(entries.subList(end, entries.size()), patience)
                .without(host -> first.standings().containsKey(host) ? Optional.empty() : Optional.of(first.whyNot()));
    }

    /** A command that signs may have changed the file meanwhile. What it signed is worth more than what can be fetched again. */
    private static List<String> save(Path path, RosterFile before, RosterFile after) {
        Folder.Step replace = () -> {
            try {
                if (RosterFile.read(path).roster().equals(before.roster())) after.write(path);
            } catch (IOException e) {
                throw Problem.cannot("write " + path, e, "");
            }
        };
        try {
            Path folder = requireNonNull(path.toAbsolutePath().getParent());
            if (Files.exists(folder.resolve("lock"))) new Folder(folder).whileLocked(replace);
            else replace.run();
            return List.of();
        } catch (Problem e) {
            return List.of("The file does not have what the hosts have said. " + e.what());
        }
    }
}
