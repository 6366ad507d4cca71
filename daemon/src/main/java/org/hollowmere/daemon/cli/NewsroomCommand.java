package org.hollowmere.daemon.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.JournalistNames;
import org.hollowmere.newsroom.admin.Publication;
import org.hollowmere.newsroom.admin.RosterHistory;
import org.hollowmere.newsroom.admin.Waiver;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.newsroom.rpc.Invitations;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.wire.Encoding;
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
            "Only `publish` needs the network, and only `publish` can do without the root key."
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
                            defaultValue = "2",
                            description = "How many hosts (default: 2).")
                    int hosts,
            @Option(
                            names = "--retention-days",
                            paramLabel = "N",
                            defaultValue = "" + Administration.DEFAULT_RETENTION_DAYS,
                            description = "How long hosts keep mail (default: ${DEFAULT-VALUE}).")
                    int retentionDays)
            throws Problem {
        Administration admin = Administration.create(folder, name, hosts, checkRetention(retentionDays), today());
        describe(admin);
        System.out.printf("""

                Next:
                  1. Give each host its key file, and start its router with --newsroom-host FILE.
                  2. Give %s to each journalist, for `hollowmere desk init`, and add their cards
                     with `hollowmere newsroom add-journalist`.
                  3. Once a journalist has opened their desk, put the page from `hollowmere newsroom page` on your
                     site, and print the fingerprint, the invitation or its QR code (%s).
                """, admin.invitationFile(), admin.qrCodeFile());
    }

    @Command(name = "show", description = "Show the roster.")
    void show() throws Problem {
        describe(Administration.open(folder, today()));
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
                    "Remove a journalist: new tips are not encrypted to them, and sources no longer see their replies.")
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

    @Command(name = "add-host", description = "Make a key for one more host.")
    void addHost() throws Problem {
        change(admin -> {
            int number = admin.addHost();
            signed(admin);
            System.out.println("Start the new host with --newsroom-host " + admin.hostFile(number) + ".");
        });
    }

    @Command(name = "remove-host", description = "Stop using a host.")
    void removeHost(@Parameters(paramLabel = "NUMBER") int number) throws Problem {
        change(admin -> {
            admin.removeHost(number);
            signed(admin);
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
                    Integer retentionDays)
            throws Problem {
        change(admin -> {
            admin.renew(
                    days,
                    checkRetention(requireNonNullElse(
                            retentionDays, admin.roster().terms().retentionDays())));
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
        change(admin -> {
            Invitation invitation = admin.invite(routers == null ? List.of() : BootstrapOptions.cardsFrom(routers));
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
            System.out.println(admin.pageFile());
        });
    }

    @Command(name = "publish", description = "Give a signed roster to the hosts.")
    void publish(
            @Parameters(paramLabel = "ROSTER", arity = "0..1", description = "The file (default: DIR/roster).")
                    @Nullable
                    Path file,
            // Lets a roster take effect though a host is dead. The gain was not measured. Off because a silent host
            // may have the last copy of confirmed mail. Turn it on only when that host is known to be gone for good.
            // See journal/bugs/silent-host-dropped.md.
            @Option(
                            names = "--abandon",
                            description =
                                    "Take silent hosts to be gone for good. If they are removed, mail that only they have is lost unless they come back.")
                    boolean abandon,
            // Removes a seized host, which could otherwise answer and never let the others catch up. The gain was not
            // measured. Off because a host that answers may have the last copy of confirmed mail. Turn it on only for
            // a host in other hands.
            // See journal/bugs/abandon-drops-live-host.md.
            @Option(
                            names = "--force",
                            description =
                                    "Wait for no host, even one that answers. Mail that only a removed host has is lost.")
                    boolean force,
            @Option(
                            names = "--invitation",
                            paramLabel = "INVITATION",
                            description =
                                    "The newest link, or a file that holds it, if the hosts were replaced after this folder was copied.")
                    @Nullable
                    String invitation,
            @Mixin JoinOptions join)
            throws Problem {
        Path own = requireNonNullElse(file, folder.resolve("roster"));
        RosterHistory history = RosterHistory.read(own);
        Roster roster = history.newest();
        List<Address> hosts = roster.terms().hosts();
        try (ClientRouter router = ClientRouter.start(join.joining(), new byte[0])) {
            RpcTransport network = router.reach(new Invitation(roster.newsroom(), hosts, List.of()))
                    .network();
            Waiver waiver = force ? Waiver.ALL_HOSTS : abandon ? Waiver.SILENT_HOSTS : Waiver.NONE;
            var publication = new Publication(history, network, waiver, theirs -> offerToAdopt(theirs, own));
            if (invitation != null) publication.alsoAskHostsOf(Invitations.fromLinkOrFile(invitation));
            int told = publication.run().size();
            System.out.printf(
                    "%d of %d hosts have roster %d.%n",
                    told, hosts.size(), roster.terms().number());
            System.out.println("It is out of date from "
                    + LocalDate.ofEpochDay(roster.terms().expires()) + ".");
            if (told < hosts.size()) System.out.println("The others will copy it when they are back.");
        }
    }

    @Command(name = "adopt", description = "Take over the hosts' roster, when another copy of this folder signed it.")
    void adopt(@Parameters(paramLabel = "ROSTER", description = "The file that `publish` saved.") Path file)
            throws Problem {
        change(admin -> {
            Roster theirs = RosterHistory.read(file).newest();
            List<Journalist> leftOut = admin.adopt(theirs);
            signed(admin);
            for (Journalist each : theirs.terms().journalists()) {
                if (admin.roster().terms().names(each.id())) continue;
                System.out.println(each.name() + " is removed, since this folder had removed a journalist of that name."
                        + " If the other copy added a desk of that name which should stay, add it again.");
            }
            for (Journalist each : leftOut) {
                System.out.println("Only one copy of the folder had added " + each.name()
                        + ", who is left out. Until they are added again, sources do not see their replies.");
            }
            for (int host : admin.hostsLeftOut()) {
                System.out.println("Host " + host + " is left out, since a roster names at most " + Roster.MAX_HOSTS
                        + ". Publish with --abandon, and keep it running until it says that it can be switched off.");
            }
            System.out.println("Check that list first, and make again any change that is missing.");
        });
    }

    private static String offerToAdopt(Roster theirs, Path own) throws Problem {
        Path file = own.resolveSibling("roster-of-hosts");
        try {
            RosterHistory.of(theirs).write(file);
        } catch (IOException e) {
            throw Problem.cannot(
                    "save the hosts' roster, which this folder must adopt, as " + file,
                    e,
                    "Publish the newest copy of the roster, or this one from a folder that can be written to.");
        }
        return "run `hollowmere newsroom adopt " + file + "`, and check the result.";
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

    private static void signed(Administration admin) throws Problem {
        describe(admin);
        if (admin.roster().terms().journalists().size() == 1) {
            System.out.println(
                    "\nWith one journalist, losing their computer loses every tip since their last backup. Add a second, or a second desk of theirs.");
        }
        System.out.println("\nThis takes effect with: hollowmere newsroom publish " + admin.rosterFile());
    }

    private static void describe(Administration admin) throws Problem {
        Roster.Terms terms = admin.roster().terms();
        System.out.printf(
                "%s%n  fingerprint  %s%n  roster       number %d, out of date from %s%n  mail         kept for %d days%n",
                terms.name(),
                admin.roster().newsroom().fingerprint(),
                terms.number(),
                LocalDate.ofEpochDay(terms.expires()),
                terms.retentionDays());
        for (int number : admin.hosts().keySet())
            System.out.printf("  host %-7d %s%n", number, admin.describeHost(number));
        for (Journalist journalist : terms.journalists())
            System.out.println("  journalist   " + JournalistNames.of(journalist, terms.journalists()));
        admin.hosts().forEach((number, host) -> {
            if (!terms.doubtedHosts().contains(host)) return;
            System.out.println("\nAnother copy of the folder may have removed host " + number
                    + ", so its receipts do not count. Replace it, with `add-host` and `remove-host`.");
        });
        if (terms.hosts().size() == 1) {
            System.out.println(
                    "\nWith one host, nobody can read after it restarts until you run `hollowmere newsroom publish` again. Add a second.");
        }
    }
}
