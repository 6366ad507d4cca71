package org.hollowmere.newsroom.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.Names;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.format.RosterEntry.Dismissal;
import org.hollowmere.newsroom.format.RosterEntry.Founding;
import org.hollowmere.newsroom.format.RosterEntry.Hiring;
import org.hollowmere.newsroom.format.RosterEntry.Renewal;
import org.hollowmere.newsroom.format.RosterEntry.Statement;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.rpc.Invitations;
import org.hollowmere.newsroom.upgrade.Converter;
import org.hollowmere.newsroom.upgrade.EarlierFolder;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.Seats;
import org.hollowmere.store.group.View;
import org.hollowmere.store.group.Warrant;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.text.Problem;

/**
 * The administrator's folder, which needs no network and should be kept away from one. Only its root key cannot be
 * replaced. Each change adds signed entries to the {@link RosterFile}, so a copy of the folder that is out of date undoes
 * nothing.
 */
public final class Administration {
    public static final int DEFAULT_HOSTS = Seating.SEATS;
    public static final int DEFAULT_RETENTION_DAYS = 30;
    public static final int DEFAULT_ROSTER_DAYS = 35;

    @FunctionalInterface
    public interface Edit {
        void apply(Administration administration) throws Problem;
    }

    private final Folder folder;
    private final Seed root;
    private final int today;
    private RosterFile file;

    private Administration(Folder folder, Seed root, RosterFile file, int today) {
        this.folder = folder;
        this.root = root;
        this.file = file;
        this.today = today;
    }

    /** Makes a root key, and keys for two or three hosts. */
    public static Administration create(Path path, String name, int hosts, int retentionDays, int today)
            throws Problem {
        if (hosts < 2 || hosts > Seating.SEATS) {
            throw new Problem("A newsroom has three hosts, or at least two.", "Change --hosts, or leave it out.");
        }
        var folder = new Folder(path);
        Seed root = Seed.generate(Platform.current().random());
        List<SeatKey> keys = SeatKey.found(NewsroomRecord.PURPOSE, root, hosts);
        var renewal = new Renewal(1, today, today + DEFAULT_ROSTER_DAYS, retentionDays, List.of());
        RosterFile file = firstFile(
                root,
                List.of(new Founding(Names.tidy(name), 0), renewal),
                Seats.of(keys.getFirst().view()),
                today);
        var administration = new Administration(folder, root, file, today);
        folder.create(root, () -> {
            // The third takes its seat when it starts, as a replacement does, so two can begin without it.
            View firstTwo = View.of(GroupId.of(root), file.seatings().subList(0, 2));
            for (int i = 0; i < hosts; i++) {
                SeatKey key = keys.get(i);
                folder.writeHostKey(i + 1, i < 2 ? new SeatKey(key.purpose(), key.seed(), firstTwo) : key);
            }
            administration.save(file);
            administration.invite(List.of());
        });
        return administration;
    }

    /** Opens the folder for one command at a time, since each would otherwise write over what the other has changed. */
    public static void edit(Path path, int today, Edit edit) throws Problem {
        open(path, today); // A folder that is not a newsroom's gets no lock file.
        new Folder(path).whileLocked(() -> edit.apply(open(path, today)));
    }

    public static Administration open(Path path, int today) throws Problem {
        var folder = new Folder(path);
        Seed root = folder.readRootKey();
        RosterFile file = RosterFile.read(folder.roster());
        folder.checkSigned(root, file.roster().newsroom());
        return new Administration(folder, root, file, today);
    }

    /**
     * Signs the journalists and hosts of an earlier version's roster as entries and seatings. Nothing takes effect until
     * that is published.
     *
     * @param published the hosts' roster, if {@code publish} has found that it is not this folder's newest
     */
    public static Administration migrate(Path path, Optional<Path> published, int today, Converter converter)
            throws Problem {
        var folder = new Folder(path);
        Seed root = folder.readRootKey();
        folder.whileLocked(() -> {
            EarlierFolder old = converter.readFolder(path, published);
            folder.checkSigned(root, old.newsroom());
            var statements = new ArrayList<Statement>();
            RosterFile earlier = old.isMigrated() ? RosterFile.read(folder.roster()) : null;
            if (earlier != null) {
                if (published.isEmpty() || earlier.foundsUntil() == 0)
                    throw new Problem(
                            path + " has been migrated already.",
                            "Nothing was changed. Go on with `hollowmere newsroom publish`.");
                earlier.roster().all(Dismissal.class).forEach(statements::add);
            }
            statements.addAll(old.statements(today));
            old.keepRosters();
            Seats hosts =
                    Seats.of(View.of(GroupId.of(root), old.seatings(root))).numberedAbove(old.lastHostNumber());
            var administration = new Administration(folder, root, firstFile(root, statements, hosts, today), today);
            if (earlier != null) administration.keepReplacementsOf(earlier, converter);
            if (administration.file.seatings().size() == 1) administration.seat(1, false);
            administration.sign(List.of());
        });
        return open(path, today);
    }

    public Folder folder() {
        return folder;
    }

    public RosterFile file() {
        return file;
    }

    public Roster roster() {
        return file.roster();
    }

    /** Writes a page for the newsroom's web site, from the invitation as it is. {@code download} may be empty. */
    public void writePage(String download) throws Problem {
        Invitation invitation = Invitations.fromLinkOrFile(folder.invitation().toString());
        if (!file.seats().hosts().containsAll(invitation.hosts())) {
            throw new Problem(
                    "The invitation in " + folder.path() + " names a host that has been removed.",
                    "Run `hollowmere newsroom invite` first, with --routers if you gave that before.");
        }
        folder.write(folder.page(), TipsPage.render(roster().terms().name(), invitation, download));
    }

    /** Writes the invitation for the present hosts, as a link and as a QR code. */
    public Invitation invite(List<String> routers) throws Problem {
        if (routers.size() > Invitation.MAX_ROUTERS) {
            throw new Problem("An invitation names at most " + Invitation.MAX_ROUTERS + " routers.", "Name fewer.");
        }
        if (!roster().numberCoversDismissals()) {
            throw new Problem(
                    "Two copies of the folder have signed, so with this invitation an old or hostile host could still name a journalist who has been removed.",
                    "Run `hollowmere newsroom renew` and `publish` first.");
        }
        Invitation invitation = file.invitation(routers);
        folder.write(folder.invitation(), invitation.link() + "\n");
        folder.write(folder.qrCode(), QrCodes.svg(invitation.link()));
        return invitation;
    }

    /** Fills the vacant seat of a newsroom with two hosts. Returns the new host's number. */
    public int addHost() throws Problem {
        int vacant = IntStream.range(0, Seating.SEATS)
                .filter(file.seats()::isVacant)
                .findFirst()
                .orElseThrow(() -> new Problem(
                        "A newsroom has at most three hosts.",
                        "To move one to a new machine and key, run `hollowmere newsroom replace-host NUMBER`."));
        checkNoNewcomerBeside(vacant, Leaving.RETIRED, "");
        int number = seat(vacant, false);
        sign(List.of());
        return number;
    }

    /** Returns the new host's number. It is higher than any before, so an old key is never mistaken for a new. */
    public int replaceHost(String label, Leaving how) throws Problem {
        Seating leaving = host(label);
        for (Seating successor : file.hosts().waiting()) {
            if (successor.equals(leaving) || !successor.formers().contains(leaving.host())) continue;
            throw new Problem(
                    "Host %s has been given a successor, host %s, which this would replace too."
                            .formatted(label, file.label(successor)),
                    "Nothing was changed. If that is what you want, as when its key was never started, run this command for host %s."
                            .formatted(file.label(successor)));
        }
        checkNoNewcomerBeside(leaving.seat(), how, " If host " + label + " is gone for good too, add --lost.");
        int number = seat(leaving.seat(), how == Leaving.SEIZED);
        sign(List.of());
        return number;
    }

    /** Forgets the key that was made for this host's seat, and deletes it. Returns its number. */
    public int cancelReplacement(String label) throws Problem {
        Seating unused = file.hosts()
                .unused(host(label).seat())
                .orElseThrow(
                        () -> new Problem(
                                "No unused key waits for the place of host " + label + ".",
                                "Nothing was changed. A host that has started, or that succeeds a seized one, can only be replaced. If it is neither, `publish` first."));
        // A file of bac96f4a has only the new seating, so without that the seat would look vacant.
        if (file.hosts().held().isVacant(unused.seat()) && !unused.formers().isEmpty()) {
            throw new Problem(
                    "This folder does not know which host has that place now.",
                    "Nothing was changed. Run `hollowmere newsroom publish`, bring the file `roster` back here, and try again.");
        }
        folder.deleteHostKey(unused);
        file = file.with(file.hosts().without(unused::equals));
        sign(List.of());
        return unused.number();
    }

    public void addJournalist(Journalist journalist) throws Problem {
        List<Journalist> present = roster().terms().journalists();
        if (roster().isDismissed(journalist.id())) {
            throw new Problem(
                    "That card is of a desk that was removed, and a removal is final.",
                    "Have " + journalist.name() + " make a new desk, with `hollowmere desk init`, and add its card.");
        }
        if (roster().terms().names(journalist.id())
                || !JournalistNames.namesakes(present, journalist.name()).isEmpty()) {
            throw new Problem(
                    journalist.name() + " is in the roster already.", "To replace their key, remove them first.");
        }
        if (present.size() == Roster.MAX_JOURNALISTS) {
            throw new Problem(
                    "A newsroom has at most " + Roster.MAX_JOURNALISTS + " journalists.", "Remove one first.");
        }
        var hired = new Journalist(journalist.id(), Names.tidy(journalist.name()));
        sign(roster().all(Founding.class)
                .<Statement>map(founding -> new Hiring(founding.origin(), hired))
                .toList());
    }

    public void removeJournalist(String name) throws Problem {
        sign(List.of(new Dismissal(JournalistNames.find(roster().terms().journalists(), name))));
    }

    public void renew(int days, int retentionDays) throws Problem {
        renew(List.of(), days, retentionDays);
    }

    /** It also gives up the unfetched mail that is past its date today, as far as hosts need its room. */
    public void renewAndReleaseOverdue(int days, int retentionDays) throws Problem {
        renew(List.of(new RosterEntry.Release(today)), days, retentionDays);
    }

    private void renew(List<Statement> changes, int days, int retentionDays) throws Problem {
        sign(changes, today + Math.min(days, Roster.MAX_DAYS + 1), retentionDays);
    }

    private static RosterFile firstFile(Seed root, List<Statement> statements, Seats hosts, int today) throws Problem {
        Roster roster = Roster.of(NewsroomId.of(root), signed(root, statements)).orElseThrow();
        return new RosterFile(roster, hosts, Optional.empty(), today + DEFAULT_ROSTER_DAYS);
    }

    /** A seating of an earlier migration holds if its seat has the same host in this one. A seized host with another seat is replaced again. */
    private void keepReplacementsOf(RosterFile earlier, Converter converter) throws Problem {
        View now = file.hosts().held();
        boolean isRepeat = earlier.roster()
                .all(Founding.class)
                .allMatch(it -> roster().all(Founding.class).anyMatch(it::equals));
        View before = isRepeat
                ? now
                : View.of(
                        now.group(),
                        converter.readFolder(folder.path(), Optional.empty()).seatings(root));
        Seats kept = earlier.hosts()
                .without(it -> it.rank() == 0 || !before.hostIn(it.seat()).equals(now.hostIn(it.seat())));
        file = file.with(new Seats(now.merge(kept.held()), kept.pending(), kept.lastNumber())
                .numberedAbove(file.hosts().lastNumber()));
        for (Seating each : file.hosts().held().seatings()) {
            boolean wasSeized = before.hosts().contains(each.host())
                    && !earlier.hosts().held().hosts().contains(each.host());
            if (wasSeized) seat(each.seat(), true);
        }
    }

    private Seating host(String label) throws Problem {
        return file.hosts().all().stream()
                .filter(host -> file.label(host).equals(Names.tidy(label)))
                .findFirst()
                .orElseThrow(
                        () -> new Problem(
                                "There is no host " + label + ".",
                                "`hollowmere newsroom show` lists them. If this folder is an old copy, `renew` and `publish` bring it up to date."));
    }

    private void checkNoNewcomerBeside(int seat, Leaving how, String moreAdvice) throws Problem {
        String other =
                file.hosts().mustCatchUpBefore(seat, how).map(file::label).orElse(null);
        if (other == null) return;
        throw new Problem(
                "Host " + other
                        + " is not known to have caught up, and two new hosts at once would close the newsroom.",
                "Nothing was changed. Start it, run `hollowmere newsroom publish` until that says it has caught up, and"
                        + " bring the file `roster` back here. If its key is never to be started, run `hollowmere newsroom replace-host "
                        + other + " --cancel`." + moreAdvice);
    }

    private int seat(int seat, boolean seized) throws Problem {
        Seats.Change change =
                file.hosts().numberedAbove(folder.lastHostNumber()).replace(NewsroomRecord.PURPOSE, root, seat, seized);
        SeatKey key = change.key();
        // It learns of the others from `publish`, which first checks that they are the newsroom's present hosts.
        if (file.isUnpublishedMigration())
            key = new SeatKey(key.purpose(), key.seed(), View.of(GroupId.of(root), List.of(change.seating())));
        folder.writeHostKey(change.seating().number(), key);
        file = file.with(change.seats());
        return change.seating().number();
    }

    /** Any change also renews the roster. It does not shorten it, unless the last renewal was signed under a later date. */
    private void sign(List<Statement> changes) throws Problem {
        Renewal last = roster().renewal();
        int expires = Math.max(today + DEFAULT_ROSTER_DAYS, last.signedOn() > today + 1 ? 0 : last.expires());
        sign(changes, expires, last.retentionDays());
    }

    private void sign(List<Statement> changes, int expires, int retentionDays) throws Problem {
        Roster changed = roster().withoutReleasesAfter(today + 1).with(signed(root, changes));
        var renewal = new Renewal(changed.terms().number() + 1, today, expires, retentionDays, changed.dismissedKeys());
        save(file.with(changed.with(signed(root, List.of(renewal)))));
    }

    private void save(RosterFile next) throws Problem {
        var warrant = Optional.of(Warrant.sign(root, today + DEFAULT_ROSTER_DAYS));
        var withWarrant = new RosterFile(next.roster(), next.hosts(), warrant, next.foundsUntil());
        try {
            withWarrant.write(folder.roster());
        } catch (IOException e) {
            throw folder.cannotUse(e);
        }
        file = withWarrant;
    }

    private static List<RosterEntry> signed(Seed root, List<Statement> statements) throws Problem {
        var entries = new ArrayList<RosterEntry>();
        try {
            for (Statement statement : statements) entries.add(RosterEntry.sign(root, statement));
        } catch (Malformed e) {
            throw new Problem("That roster is not valid: " + e.getMessage() + ".", "Nothing was changed.");
        }
        return entries;
    }
}
