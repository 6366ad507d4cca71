package org.hollowmere.newsroom.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.Changes;
import org.hollowmere.newsroom.format.Changes.Change;
import org.hollowmere.newsroom.format.Changes.Kind;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.Names;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.rpc.Invitations;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.node.store.FileFormat;
import org.hollowmere.node.store.LockFile;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.wire.Encoding;

/**
 * The administrator's folder, which needs no network and should be kept away from one: the root key, the hosts' keys,
 * the roster and the invitation.
 */
public final class Administration {
    public static final int DEFAULT_RETENTION_DAYS = 30;
    public static final int DEFAULT_ROSTER_DAYS = 35;

    private static final String ROOT_KEY = "root.key";

    /** It is made first and becomes the root key last, so it marks a folder whose files nobody has been given. */
    private static final String UNFINISHED = ROOT_KEY + ".draft";

    @FunctionalInterface
    public interface Edit {
        void apply(Administration administration) throws Problem;
    }

    private final Path folder;
    private final HostFiles hostFiles;
    private final Seed root;
    private final int today;
    private RosterHistory history;

    private Administration(Path folder, Seed root, RosterHistory history, int today) {
        this.folder = folder;
        this.root = root;
        this.history = history;
        this.today = today;
        hostFiles = new HostFiles(folder, this::history);
    }

    /** Makes a root key, and keys for some hosts. */
    public static Administration create(Path folder, String name, int hosts, int retentionDays, int today)
            throws Problem {
        try {
            PrivateFiles.createDirectories(folder);
            try (Closeable _ = lock(folder)) {
                return createAlone(folder, name, hosts, retentionDays, today);
            }
        } catch (IOException e) {
            throw cannotUse(folder, e);
        }
    }

    private static Administration createAlone(Path folder, String name, int hosts, int retentionDays, int today)
            throws Problem {
        if (Files.exists(folder.resolve(ROOT_KEY))) {
            throw new Problem("There is a newsroom in " + folder + " already.", "Choose another --dir.");
        }
        checkRootKeyNotMissing(folder);
        var random = Platform.current().random();
        Seed root = Seed.generate(random);
        List<Seed> seeds = IntStream.range(0, Math.clamp(hosts, 0, Roster.MAX_HOSTS + 1))
                .mapToObj(_ -> Seed.generate(random))
                .toList();
        List<Address> addresses = seeds.stream()
                .map(seed -> seed.address(Platform.current().crypto()))
                .toList();
        var terms = new Roster.Terms(
                1,
                today + DEFAULT_ROSTER_DAYS,
                retentionDays,
                Roster.FormerRetention.NONE,
                Names.tidy(name),
                addresses,
                List.of(),
                Changes.noneSince(1));
        var administration = new Administration(
                folder, root, RosterHistory.of(sign(root, terms)).withPermits(root), today);
        try {
            Path draft = folder.resolve(UNFINISHED);
            if (Files.notExists(draft)) PrivateFiles.createAnywhere(draft, new byte[0]);
            for (int i = 0; i < seeds.size(); i++)
                administration.hostFiles.writeKey(i + 1, HostKey.ofFirstHost(seeds.get(i), administration.roster()));
            administration.history.write(administration.rosterFile());
            administration.invite(List.of());
            Files.write(draft, FileFormat.ROOT_KEY.wrap(root.reveal()));
            Platform.current().disk().publish(draft, folder.resolve(ROOT_KEY));
        } catch (IOException e) {
            throw cannotUse(folder, e);
        }
        return administration;
    }

    /** People keep the root key apart, and the other files can no more be replaced than it can. */
    private static void checkRootKeyNotMissing(Path folder) throws Problem {
        if (!Files.isDirectory(folder)
                || Files.exists(folder.resolve(ROOT_KEY))
                || Files.exists(folder.resolve(UNFINISHED))) return;
        if (Files.notExists(folder.resolve("roster")) && !HostFiles.anyIn(folder)) return;
        throw new Problem(
                folder + " has a newsroom's files, but " + ROOT_KEY + " is missing.",
                "Put that file back, or restore it from a backup. For a new newsroom, choose another --dir.");
    }

    /** Opens the folder for one command at a time, since each would otherwise sign over what the other has changed. */
    public static void edit(Path folder, int today, Edit edit) throws Problem {
        open(folder, today); // A folder that is not a newsroom's gets no lock file.
        try (Closeable _ = lock(folder)) {
            edit.apply(open(folder, today));
        } catch (IOException e) {
            throw cannotUse(folder, e);
        }
    }

    public static Administration open(Path folder, int today) throws Problem {
        checkRootKeyNotMissing(folder);
        try {
            byte[] key = FileFormat.ROOT_KEY.unwrap(Files.readAllBytes(folder.resolve(ROOT_KEY)));
            Seed root = Encoding.whole(key, in -> new Seed(in.bytes(Seed.SIZE)));
            RosterHistory history = RosterHistory.read(folder.resolve("roster"));
            if (!history.newest().newsroom().equals(NewsroomId.of(root)))
                throw new Malformed("it did not sign the roster");
            return new Administration(folder, root, history, today);
        } catch (IOException e) {
            throw cannotUse(folder, e);
        } catch (Malformed e) {
            throw new Problem(
                    "The root key in " + folder + " is wrong: " + e.getMessage() + ".", "Restore it from a backup.");
        }
    }

    public Roster roster() {
        return history.newest();
    }

    public RosterHistory history() {
        return history;
    }

    public Path rosterFile() {
        return folder.resolve("roster");
    }

    public Path invitationFile() {
        return folder.resolve("invitation");
    }

    public Path qrCodeFile() {
        return folder.resolve("invitation.svg");
    }

    public Path pageFile() {
        return folder.resolve("tips.html");
    }

    /** Writes a page for the newsroom's web site, from the invitation as it is. {@code download} may be empty. */
    public void writePage(String download) throws Problem {
        Invitation invitation = Invitations.fromLinkOrFile(invitationFile().toString());
        if (!roster().terms().hosts().containsAll(invitation.hosts())) {
            throw new Problem(
                    "The invitation in " + folder + " names a host that has been removed.",
                    "Run `hollowmere newsroom invite` first, with --routers if you gave that before.");
        }
        try {
            PrivateFiles.replace(
                    pageFile(),
                    TipsPage.render(roster().terms().name(), invitation, download)
                            .getBytes(UTF_8));
        } catch (IOException e) {
            throw cannotUse(folder, e);
        }
    }

    public Path hostFile(int number) {
        return hostFiles.keyFile(number);
    }

    /** The addresses of the roster's hosts, by their numbers. */
    public Map<Integer, Address> hosts() throws Problem {
        var hosts = new TreeMap<Integer, Address>();
        hostFiles.all().forEach((number, host) -> {
            if (roster().terms().hosts().contains(host) && !hosts.containsValue(host)) hosts.put(number, host);
        });
        return hosts;
    }

    /** Where this host's key is, for a person. */
    public String describeHost(int number) {
        if (Files.exists(hostFile(number)))
            return hostFile(number) + (hostFiles.hasSoundKey(number) ? "" : ", which is damaged");
        return "its key is kept elsewhere"
                + (HostFiles.isMadeUp(number) ? ", under a number that is not known here" : "");
    }

    /** Returns the new host's number. A number is never used twice, so an old key is never mistaken for a new. */
    public int addHost() throws Problem {
        if (roster().terms().hosts().size() == Roster.MAX_HOSTS) {
            throw new Problem(
                    "A roster has at most " + Roster.MAX_HOSTS + " hosts.",
                    "Run `hollowmere newsroom remove-host` for an old one first. Keep it running until `publish` succeeds.");
        }
        int number = hostFiles.nextNumber();
        Seed seed = Seed.generate(Platform.current().random());
        Address host = seed.address(Platform.current().crypto());
        Roster.Terms old = termsToChange();
        var hosts = new ArrayList<>(old.hosts());
        hosts.add(host);
        var added = new Change(
                Kind.HOST_ADDED, host, old.number() + 1, Platform.current().wallClock(), number);
        Roster next = next(old, added.roster(), hosts, old.journalists(), List.of(added));
        try {
            hostFiles.writeKey(number, HostKey.ofAddedHost(seed, next, roster()));
        } catch (IOException e) {
            throw cannotUse(folder, e);
        }
        save(next);
        return number;
    }

    public void removeHost(int number) throws Problem {
        Roster.Terms terms = roster().terms();
        var hosts = new ArrayList<>(terms.hosts());
        if (!hosts.remove(hostFiles.all().get(number))) {
            throw new Problem("There is no host " + number + ".", "`hollowmere newsroom show` lists them.");
        }
        if (terms.leavesMailToDoubted(without(terms.hosts(), hosts), hosts)) {
            throw new Problem(
                    "Host " + number + " is the last whose receipts count, so no other can take over its mail.",
                    "Nothing was changed. Run `hollowmere newsroom add-host` first.");
        }
        save(next(hosts, roster().terms().journalists()));
    }

    public void addJournalist(Journalist journalist) throws Problem {
        var journalists = new ArrayList<>(roster().terms().journalists());
        if (!JournalistNames.namesakes(journalists, journalist.name()).isEmpty()) {
            throw new Problem(
                    journalist.name() + " is in the roster already.", "To replace their key, remove them first.");
        }
        journalists.add(new Journalist(journalist.id(), Names.tidy(journalist.name())));
        save(next(roster().terms().hosts(), journalists));
    }

    public void removeJournalist(String name) throws Problem {
        List<Journalist> journalists = roster().terms().journalists();
        save(next(roster().terms().hosts(), without(journalists, List.of(JournalistNames.find(journalists, name)))));
    }

    public void renew(int days, int retentionDays) throws Problem {
        Roster.Terms old = termsToChange();
        var change = new Change(
                retentionDays == old.retentionDays() ? Kind.RENEWED : Kind.RETENTION_CHANGED,
                roster().newsroom(),
                old.number() + 1,
                Platform.current().wallClock());
        save(sign(
                root,
                new Roster.Terms(
                        old.number() + 1,
                        today + days,
                        retentionDays,
                        old.formerFor(retentionDays, today + days, today),
                        old.name(),
                        old.hosts(),
                        old.journalists(),
                        old.changes().and(List.of(change)))));
    }

    /** Writes the invitation for the present hosts, as a link and as a QR code. */
    public Invitation invite(List<String> routers) throws Problem {
        if (routers.size() > Invitation.MAX_ROUTERS) {
            throw new Problem("An invitation names at most " + Invitation.MAX_ROUTERS + " routers.", "Name fewer.");
        }
        var invitation = new Invitation(
                roster().newsroom(), roster().terms().number(), roster().terms().hosts(), routers);
        try {
            PrivateFiles.replace(invitationFile(), Bytes.ascii(invitation.link() + "\n"));
            PrivateFiles.replace(qrCodeFile(), Bytes.ascii(QrCodes.svg(invitation.link())));
        } catch (IOException e) {
            throw cannotUse(folder, e);
        }
        return invitation;
    }

    /**
     * Takes over the hosts' roster, when another copy of the folder signed it, and makes this one's changes again on top of
     * it, as in a rebase. They cannot be dropped: whoever has one of its rosters could bring them into effect at any time.
     * Returns the journalists whom one copy had added, and who are left out.
     */
    public List<Journalist> adopt(Roster theirs) throws Problem {
        if (!theirs.newsroom().equals(roster().newsroom())) {
            throw new Problem("That is another newsroom's roster.", "Nothing was changed.");
        }
        Roster.Terms terms = theirs.terms();
        try {
            hostFiles.adopt(terms);
        } catch (IOException e) {
            throw cannotUse(folder, e);
        }
        Roster saved = roster();
        // The folder is about to forget the rosters that show what version 2 did not list.
        if (!history.listsAllItCan())
            history =
                    history.then(next(roster().terms().hosts(), roster().terms().journalists()));
        Roster own = roster();
        int number = Math.max(terms.number(), own.terms().number()) + 1;
        RosterHistory adopted = RosterHistory.of(theirs);
        // The retention comes from the two newest rosters. An earlier one may have had a shorter, or expired sooner.
        Roster.Terms retained = terms.withChangesOf(renumberedFor(theirs, own));
        // No host ever gets the roster that was just signed, so it must not win where the saved one loses.
        Roster merged = theirs.merge(saved.terms().number() < terms.number() ? saved : own);
        // The doubts are the same for every step: an earlier roster says less of since when it has named a host.
        List<Change> doubts = Stream.of(retained, merged.terms())
                .flatMap(each -> each.changes().of(Kind.HOST_DOUBTED))
                .toList();
        // `publish` takes no step that would bring in one of these.
        List<Address> givenUp = without(removedByOwnRosters(), terms.hosts());
        // One roster for each, so that `publish` can remove hosts one at a time.
        for (Roster step : history.newestFirst().reversed()) {
            Roster.Terms made = renumberedFor(theirs, step);
            if (terms.follows(made)
                    || isReplacedAndUnlisted(made.changes(), own.terms().changes())) continue;
            Roster.Terms all = terms.withChangesOf(withHostsOf(terms, made));
            // The last host outlasts its removal. It must not leave with the roster that adds its successor.
            // Nor may those whose removals were listed afterwards, since one roster lists them all.
            List<Address> hosts = Stream.of(removedButNamed(terms), removedUnlisted(terms, all), all.hosts())
                    .flatMap(List::stream)
                    .filter(host -> !givenUp.contains(host))
                    .distinct()
                    .limit(Roster.MAX_HOSTS)
                    .toList();
            if (hosts.isEmpty()) hosts = terms.hosts();
            terms = retained.with(
                    all.number(), all.expires(), hosts, all.journalists(), withDoubts(all.changes(), doubts));
            adopted = adopted.then(next(terms, number++, terms.hosts(), terms.journalists()));
            terms = adopted.newest().terms();
        }
        var unlisted = new ArrayList<>(without(theirs.terms().hosts(), retained.hosts()));
        unlisted.addAll(removedByOwnRosters());
        unlisted.addAll(firstHostsRemoved(theirs));
        unlisted.addAll(removedButNamed(terms));
        for (Address removed : unlisted) {
            List<Address> staying = without(terms.hosts(), List.of(removed));
            if (staying.equals(terms.hosts())) continue;
            if (staying.isEmpty()) {
                throw new Problem(
                        "Between them, the copies of the folder have removed every host.",
                        "Nothing was changed. Run `hollowmere newsroom add-host`, start that host, and adopt again.");
            }
            adopted = adopted.then(next(terms, number++, staying, terms.journalists()));
            terms = adopted.newest().terms();
        }
        // The folder is about to forget its first roster. And its own must not become a fork again over a doubt.
        terms = terms.with(
                terms.number(),
                terms.expires(),
                terms.hosts(),
                terms.journalists(),
                withDoubts(history.withFirstHosts(terms.changes()), doubts));
        List<Journalist> journalists = without(
                without(terms.journalists(), dismissedUnlisted(terms)), history.dismissedUnseenBy(theirs.signed()));
        Roster last = next(terms, number, terms.hosts(), journalists);
        history = adopted;
        save(last);
        return Stream.concat(Stream.of(own), theirs.forks().stream())
                .flatMap(fork -> hiresLeftOut(fork.terms()))
                .distinct()
                .toList();
    }

    private static Roster.Terms renumberedFor(Roster theirs, Roster own) {
        Roster.Terms terms = own.terms();
        Changes changes = terms.changes()
                .renumberedFor(theirs.terms().changes(), theirs.terms().number() + 1);
        return terms.with(terms.number(), terms.expires(), terms.hosts(), terms.journalists(), changes);
    }

    private static Changes withDoubts(Changes changes, List<Change> doubts) {
        List<Change> others =
                without(changes.oldestFirst(), changes.of(Kind.HOST_DOUBTED).toList());
        return new Changes(changes.since(), others).and(doubts);
    }

    private static List<Address> removedButNamed(Roster.Terms terms) {
        return terms.changes()
                .of(Kind.HOST_REMOVED)
                .map(removal -> (Address) removal.subject())
                .filter(terms.hosts()::contains)
                .toList();
    }

    private static List<Address> removedUnlisted(Roster.Terms before, Roster.Terms after) {
        return after.changes()
                .of(Kind.HOST_REMOVED)
                .filter(removal -> removal.at() == 0)
                .map(removal -> (Address) removal.subject())
                .filter(before.hosts()::contains)
                .toList();
    }

    /** The numbers of the hosts that a copy of the folder added, and none removed, but for which {@link #adopt} had no room. */
    public List<Integer> hostsLeftOut() throws Problem {
        Roster.Terms terms = roster().terms();
        List<Id> leftOut = without(
                terms.changes().of(Kind.HOST_ADDED).map(Change::subject).toList(),
                terms.changes().of(Kind.HOST_REMOVED).map(Change::subject).toList());
        return hostFiles.all().entrySet().stream()
                .filter(host ->
                        leftOut.contains(host.getValue()) && !terms.hosts().contains(host.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** So that no host's removal is inferred from the step, since one roster could then remove several. */
    private static Roster.Terms withHostsOf(Roster.Terms other, Roster.Terms step) {
        List<Address> hosts = Stream.concat(step.hosts().stream(), other.hosts().stream())
                .distinct()
                .toList();
        return step.with(step.number(), step.expires(), hosts, step.journalists(), step.changes());
    }

    /** Version 2 does not say so, but the rosters that it replaced show it. */
    private List<Address> removedByOwnRosters() {
        List<Address> ever = history.newestFirst().stream()
                .flatMap(each -> each.terms().hosts().stream())
                .distinct()
                .toList();
        return without(ever, roster().terms().hosts());
    }

    /** Those whom this folder removed without listing it, and whom the other has not hired since. */
    private List<Journalist> dismissedUnlisted(Roster.Terms other) {
        Roster.Terms own = roster().terms();
        return other.journalists().stream()
                .filter(each -> !own.names(each.id()))
                .filter(each -> history.newestFirst().stream()
                        .map(Roster::terms)
                        .anyMatch(earlier -> earlier.names(each.id())
                                && earlier.number() < own.changes().since()
                                && other.changes()
                                        .of(Kind.JOURNALIST_ADDED)
                                        .noneMatch(hiring -> hiring.subject().equals(each.id())
                                                && (hiring.at() > 0 || hiring.roster() > earlier.number()))))
                .toList();
    }

    /** Every copy began with the first roster. So one that lacks a host of that has removed it, though version 2 does not say so. */
    private List<Address> firstHostsRemoved(Roster theirs) {
        Roster.Terms oldest = history.newestFirst().getLast().signed();
        if (oldest.number() > 1) return List.of();
        return Stream.concat(Stream.of(theirs), theirs.forks().stream())
                .flatMap(each -> without(oldest.hosts(), each.signed().hosts()).stream())
                .toList();
    }

    /** A roster of version 2 that another replaced. A host that it added may have been removed again, and no list says so. */
    private static boolean isReplacedAndUnlisted(Changes step, Changes newest) {
        return step.oldestFirst().isEmpty() && step.since() < newest.since();
    }

    /** Not those whom another copy has removed. */
    private Stream<Journalist> hiresLeftOut(Roster.Terms fork) {
        Roster.Terms now = roster().terms();
        List<Id> hired =
                now.changes().of(Kind.JOURNALIST_ADDED).map(Change::subject).toList();
        List<Id> removed = fork.changes().missedOf(now.changes()).stream()
                .filter(change -> change.kind() == Kind.JOURNALIST_REMOVED)
                .map(Change::subject)
                .toList();
        return fork.journalists().stream()
                .filter(each -> hired.contains(each.id()) && !removed.contains(each.id()) && !now.names(each.id()));
    }

    private Roster.Terms termsToChange() {
        Roster.Terms old = roster().terms();
        return new Roster.Terms(
                old.number(),
                old.expires(),
                old.retentionDays(),
                old.former().and(history.formerRetention(today)),
                old.name(),
                old.hosts(),
                old.journalists(),
                history.completedChanges());
    }

    /** Any change also renews the roster, but never shortens it. */
    private Roster next(List<Address> hosts, List<Journalist> journalists) throws Problem {
        return next(termsToChange(), roster().terms().number() + 1, hosts, journalists);
    }

    private Roster next(Roster.Terms old, int number, List<Address> hosts, List<Journalist> journalists)
            throws Problem {
        long now = Platform.current().wallClock();
        var changes = new ArrayList<Change>();
        for (Address host : without(old.hosts(), hosts)) changes.add(new Change(Kind.HOST_REMOVED, host, number, now));
        for (Journalist each : without(old.journalists(), journalists))
            changes.add(new Change(Kind.JOURNALIST_REMOVED, each.id(), number, now));
        for (Journalist each : without(journalists, old.journalists()))
            changes.add(new Change(Kind.JOURNALIST_ADDED, each.id(), number, now));
        if (changes.isEmpty()) changes.add(new Change(Kind.RENEWED, roster().newsroom(), number, now));
        return next(old, number, hosts, journalists, changes);
    }

    private Roster next(
            Roster.Terms old, int number, List<Address> hosts, List<Journalist> journalists, List<Change> changes)
            throws Problem {
        int expires = Math.max(old.expires(), today + DEFAULT_ROSTER_DAYS);
        return sign(
                root,
                old.with(number, expires, hosts, journalists, old.changes().and(changes)));
    }

    static <T> List<T> without(List<T> all, List<T> others) {
        return all.stream().filter(each -> !others.contains(each)).toList();
    }

    private static Roster sign(Seed root, Roster.Terms terms) throws Problem {
        try {
            return Roster.sign(root, terms);
        } catch (Malformed e) {
            throw new Problem("That roster is not valid: " + e.getMessage() + ".", "Nothing was changed.");
        }
    }

    private void save(Roster next) throws Problem {
        try {
            hostFiles.remember();
            history = history.then(next).withPermits(root);
            history.write(rosterFile());
        } catch (IOException e) {
            throw cannotUse(folder, e);
        }
    }

    private static Closeable lock(Path folder) throws IOException, Problem {
        return LockFile.tryLock(folder.resolve("lock"))
                .orElseThrow(() ->
                        new Problem("Another command is changing " + folder + ".", "Nothing was changed. Try again."));
    }

    static Problem cannotUse(Path folder, IOException cause) {
        return Problem.cannot(
                "use the newsroom's folder " + folder,
                cause,
                "Check --dir, or make one with `hollowmere newsroom init`.");
    }
}
