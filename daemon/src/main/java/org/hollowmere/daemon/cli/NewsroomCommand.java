package org.hollowmere.daemon.cli;

import static java.util.Objects.requireNonNullElse;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.Folder;
import org.hollowmere.newsroom.admin.JournalistNames;
import org.hollowmere.newsroom.admin.RosterFile;
import org.hollowmere.newsroom.admin.RosterPublication;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.newsroom.rpc.Invitations;
import org.hollowmere.node.BootstrapFile;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;
import org.hollowmere.upgrade.newsroom.NewsroomConverter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

@Command(
        name = "newsroom",
        description = {
            "Set up a newsroom, and say who its hosts and journalists are.",
            "Only `publish` and `fetch` need the network, and only they can do without the root key."
        })
final class NewsroomCommand {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            scope = ScopeType.INHERIT,
            description = "The folder with the root key; keep it offline (default: ${DEFAULT-VALUE}).")
    private Path folder = Path.of("newsroom");

    @Command(name = "init", description = "Make the root key, the hosts' keys, the roster and the invitation.")
    void init(
            @Parameters(paramLabel = "NAME", description = "The newsroom's name, as sources will see it.") String name,
            @Option(
                            names = "--hosts",
                            paramLabel = "N",
                            defaultValue = "" + Administration.DEFAULT_HOSTS,
                            description =
                                    "How many hosts (default: ${DEFAULT-VALUE}). With 2, replies and confirmed tips need both.")
                    int hosts,
            @Option(
                            names = "--retention-days",
                            paramLabel = "N",
                            defaultValue = "" + Administration.DEFAULT_RETENTION_DAYS,
                            description = "How long hosts keep mail (default: ${DEFAULT-VALUE}).")
                    int retentionDays)
            throws Problem {
        Administration admin = Administration.create(folder, name, hosts, checkRetention(retentionDays), today());
        describe(admin.file());
        System.out.printf("""

                Next:
                  1. Give each host its key file, and start its router with --newsroom-host FILE.
                  2. Give %s to each journalist, for `hollowmere desk init`, and add their cards
                     with `hollowmere newsroom add-journalist`. Then run `hollowmere newsroom publish`.
                  3. Once a journalist has opened their desk, put the page from `hollowmere newsroom page` on your
                     site, and print the fingerprint, the invitation or its QR code (%s).
                """, admin.folder().invitation(), admin.folder().qrCode());
    }

    @Command(name = "show", description = "Show the roster.")
    void show() throws Problem {
        describe(Administration.open(folder, today()).file());
    }

    @Command(name = "add-journalist", description = "Add the journalist whose card this is.")
    void addJournalist(@Parameters(paramLabel = "CARD", description = "From `hollowmere desk init`.") String card)
            throws Problem {
        change(admin -> {
            try {
                admin.addJournalist(Journalist.parse(card));
            } catch (Malformed e) {
                throw new Problem(
                        "That is not a journalist's card: " + e.getMessage() + ".",
                        Encoding.advice(e, "Copy it again."));
            }
            signed(admin);
        });
    }

    @Command(
            name = "remove-journalist",
            description =
                    "Remove a journalist for good: new tips are not encrypted to them, and sources no longer see their replies.")
    void removeJournalist(@Parameters(paramLabel = "NAME") String name) throws Problem {
        change(admin -> {
            admin.removeJournalist(name);
            signed(admin);
            System.out.println("Sources will then no longer see replies by " + name
                    + ", even earlier ones. Have a colleague repeat any that matter.");
            System.out.println("Some tips may open only with that desk's keys. Keep the desk or its backup until one"
                    + " that stays has fetched them, with `hollowmere desk recover`.");
        });
    }

    @Command(name = "add-host", description = "Make a key for a third host.")
    void addHost() throws Problem {
        change(admin -> keyMade(admin, admin.addHost()));
    }

    @Command(
            name = "replace-host",
            description = "Make a key for a new host, which takes this one's place when it starts.")
    void replaceHost(@Parameters(paramLabel = "NUMBER") String host, @Mixin ReplaceOptions how) throws Problem {
        if (how.cancels()) {
            change(
                    admin -> System.out.println(
                            "The key of host " + admin.cancelReplacement(host)
                                    + " is deleted. Delete any copy of it too, since starting it could still replace a host. If it has been started already, its host keeps the place, as `publish` will show."));
            return;
        }
        change(admin -> {
            keyMade(admin, admin.replaceHost(host, how.leaving()));
            System.out.println(
                    how.leaving() == Leaving.SEIZED
                            ? "Publish now, so that the other hosts stop using host " + host + "."
                            : "If host " + host
                                    + " still runs, leave it running until its `status` says that it can be switched off.");
            System.out.println(
                    "Invitations work while one of their hosts remains. `newsroom invite` makes a new one, and `newsroom page` its page.");
        });
    }

    @Command(name = "renew", description = "Sign the roster again, before it expires.")
    void renew(
            @Option(
                            names = "--days",
                            paramLabel = "N",
                            converter = Converters.Positive.class,
                            defaultValue = "" + Administration.DEFAULT_ROSTER_DAYS,
                            description = "How long it lasts (default: ${DEFAULT-VALUE}).")
                    int days,
            @Option(names = "--retention-days", paramLabel = "N", description = "Change how long hosts keep mail.")
                    @Nullable
                    Integer retentionDays,
            // Makes room after a flood. Off because a tip that no desk has fetched goes with the junk. Turn it on when
            // hosts stay full though every desk has fetched. See journal/bugs/flood-ends-a-tips-grace.md.
            @Option(
                            names = "--release-overdue",
                            description =
                                    "Let hosts that are nearly full erase mail that is past its date now, even if no desk has fetched it.")
                    boolean releaseOverdue)
            throws Problem {
        change(admin -> {
            int retention = checkRetention(
                    requireNonNullElse(retentionDays, admin.roster().terms().retentionDays()));
            if (releaseOverdue) admin.renewAndReleaseOverdue(days, retention);
            else admin.renew(days, retention);
            signed(admin);
        });
    }

    @Command(name = "invite", description = "Write the invitation for the present hosts, and print its link.")
    void invite(
            @Option(
                            names = "--routers",
                            paramLabel = "FILE",
                            description =
                                    "Contact cards of three or more routers to join through, as a last resort: they see sources' IP addresses.")
                    @Nullable
                    Path routers)
            throws Problem {
        List<RouterInfo> cards = routers == null ? List.of() : BootstrapFile.read(routers, new SodiumCrypto());
        if (routers != null && cards.isEmpty())
            throw new Problem(
                    "There is no contact card in " + routers + ".", "Put three or more in it, or leave out --routers.");
        PublishedCards.requireOneThatIsNoFarEnd(cards);
        change(admin -> {
            Invitation invitation =
                    admin.invite(cards.stream().map(RouterInfo::revealText).toList());
            System.out.println(invitation.link());
            System.err.println("It works once roster " + invitation.roster() + " has been published.");
        });
    }

    @Command(
            name = "page",
            description = "Write a page for your web site, with the invitation, its fingerprint and the steps.")
    void page(
            @Option(
                            names = "--download",
                            paramLabel = "URL",
                            defaultValue = "",
                            description = "Where sources can get the program.")
                    String download)
            throws Problem {
        if (!download.matches("(https?://\\S+)?"))
            throw new Problem("That is not a web address.", "Start --download with https://.");
        change(admin -> {
            admin.writePage(download);
            System.out.println(admin.folder().page());
        });
    }

    @Command(
            name = "publish",
            description = "Give the roster to the hosts, and add to the file whatever else they have.")
    void publish(
            @Parameters(paramLabel = "ROSTER", arity = "0..1", description = "The file (default: DIR/roster).")
                    @Nullable
                    Path file,
            // Reopens a newsroom that has lost two disks. Off because a disk that comes back may have the only copy of
            // confirmed mail. Turn it on when those disks are gone for good. See
            // journal/decisions/newsroom-on-the-store.md.
            @Option(
                            names = "--accept-loss",
                            description =
                                    "Reopen hosts that wait for lost disks. Desks and sources are warned that mail may be missing.")
                    boolean acceptLoss,
            @Option(
                            names = "--invitation",
                            paramLabel = "INVITATION",
                            description =
                                    "The newest link, or a file that holds it, if the hosts were replaced after this folder was copied.")
                    @Nullable
                    String invitation,
            @Mixin JoinOptions join)
            throws Problem {
        Path own = requireNonNullElse(file, new Folder(folder).roster());
        Invitation known = RosterFile.read(own).invitation(List.of());
        var options = new RosterPublication.Options(
                acceptLoss, Optional.ofNullable(invitation == null ? null : Invitations.fromLinkOrFile(invitation)));
        try (ClientRouter router = ClientRouter.start(join.joining(), new byte[0])) {
            RosterPublication.Result result =
                    RosterPublication.publish(own, router.reach(known).network(), options, new NewsroomConverter());
            Roster.Terms terms = result.file().roster().terms();
            System.out.printf(
                    "%d of %d hosts have roster %d.%n",
                    result.holders().size(), result.file().seatings().size(), terms.number());
            System.out.println("It is out of date from " + LocalDate.ofEpochDay(terms.expires()) + ".");
            result.notes().forEach(System.out::println);
        }
    }

    @Command(name = "fetch", description = "Get the roster from the hosts, for a folder that has only the root key.")
    void fetch(
            @Parameters(paramLabel = "INVITATION", description = "The newest link, or a file that holds it.")
                    String link,
            @Mixin JoinOptions join)
            throws Problem {
        Invitation invitation = Invitations.fromLinkOrFile(link);
        Path file = new Folder(folder).roster();
        if (Files.exists(file))
            throw new Problem(
                    file + " exists already.",
                    "`hollowmere newsroom publish` adds to it whatever else the hosts have.");
        try (ClientRouter router = ClientRouter.start(join.joining(), new byte[0])) {
            RosterPublication.Fetched fetched =
                    RosterPublication.fetch(file, router.reach(invitation).network(), invitation);
            describe(fetched.file());
            if (!fetched.isCrossChecked())
                System.out.println(
                        "\nNo second host has vouched for this roster, so it may lack the latest changes. Check that it names nobody who has left.");
            System.out.println("\nIt is saved as " + file + ", which belongs beside the root key.");
        }
    }

    @Command(name = "migrate", description = "Bring the folder of an earlier version up to date.")
    void migrate(
            @Parameters(
                            paramLabel = "ROSTER",
                            arity = "0..1",
                            description = "The hosts' roster, if `publish` has saved it because it differs.")
                    @Nullable
                    Path published)
            throws Problem {
        Administration admin =
                Administration.migrate(folder, Optional.ofNullable(published), today(), new NewsroomConverter());
        signed(admin);
        System.out.println(
                "Check that list first: whoever is in it can read new tips. Upgrade and start every host before you publish.");
        for (Seating newcomer : admin.file().hosts().newcomers()) {
            System.out.println("The newsroom needs a new host. Start one with --newsroom-host "
                    + admin.folder().hostKey(newcomer.number()) + ", unless you have.");
        }
        if (!admin.file().seats().formers().isEmpty()) {
            System.out.println(
                    "Only three hosts stay. Leave the others running until their `status` says that they can be switched off.");
        }
    }

    private void change(Administration.Edit edit) throws Problem {
        Administration.edit(folder, today(), edit);
    }

    private static int today() {
        return Days.of(System.currentTimeMillis());
    }

    private static int checkRetention(int days) throws Problem {
        if (days >= 1 && days <= Roster.MAX_RETENTION_DAYS) return days;
        throw new Problem(
                "Hosts keep mail for 1 to " + Roster.MAX_RETENTION_DAYS + " days.", "Change --retention-days.");
    }

    private void keyMade(Administration admin, int host) {
        describe(admin.file());
        System.out.println(
                "\nStart the new host with --newsroom-host " + admin.folder().hostKey(host) + ".");
        System.out.println("This says when it has caught up: hollowmere newsroom publish "
                + admin.folder().roster());
    }

    private void signed(Administration admin) {
        describe(admin.file());
        if (admin.roster().terms().journalists().size() == 1) {
            System.out.println(
                    "\nWith one journalist, losing their computer loses every tip since their last backup. Add a second, or a second desk of theirs.");
        }
        System.out.println("\nThis takes effect with: hollowmere newsroom publish "
                + admin.folder().roster());
    }

    private void describe(RosterFile file) {
        Roster.Terms terms = file.roster().terms();
        System.out.printf(
                "%s%n  fingerprint  %s%n  roster       number %d, out of date from %s%n  mail         kept for %d days%n",
                terms.name(),
                file.roster().newsroom().fingerprint(),
                terms.number(),
                LocalDate.ofEpochDay(terms.expires()),
                terms.retentionDays());
        file.roster()
                .lastRelease()
                .ifPresent(
                        day -> System.out.println("               full hosts may erase, unfetched, what was overdue on "
                                + LocalDate.ofEpochDay(day)));
        for (Seating host : file.hosts().all()) {
            String remark = file.hosts().waiting().contains(host)
                    ? " (new, and not known to have started)"
                    : file.seatings().contains(host) ? "" : " (replaced)";
            System.out.printf(
                    "  host %-7s %s%s%n",
                    file.label(host),
                    new Folder(folder).describeKey(host, new NewsroomConverter()::parseHostKey),
                    remark);
        }
        for (Journalist journalist : terms.journalists())
            System.out.println("  journalist   " + JournalistNames.of(journalist, terms.journalists()));
        if (file.seatings().size() < Seating.SEATS) {
            System.out.println(
                    "\nWith two hosts, replies must wait while either is down, and a tip then has one copy. Add a third, with `hollowmere newsroom add-host`.");
        }
    }
}
