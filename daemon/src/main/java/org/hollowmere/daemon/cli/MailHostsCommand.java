package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.hollowmere.client.Json;
import org.hollowmere.mail.server.GroupFolder;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Operator;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

@Command(
        name = "mail-hosts",
        description = {
            "Run a group of three hosts that keep mailboxes' mail, which they cannot read.",
            "Each host is a router with --mail-host FILE."
        })
final class MailHostsCommand {
    private static final Duration STATUS_LIMIT = Duration.ofSeconds(30);

    @FunctionalInterface
    private interface Errand<T> {
        T run(Operator operator) throws IOException, Problem;
    }

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            scope = ScopeType.INHERIT,
            description = "The folder with the group's root key; keep a backup (default: ${DEFAULT-VALUE}).")
    private Path folder = Path.of("mail-hosts");

    @Command(
            name = "found",
            description =
                    "Make three hosts' keys, wait until those hosts run, and open the group. It can be run again.")
    void found(@Mixin Wait wait, @Mixin JoinOptions join) throws Problem {
        GroupFolder group = GroupFolder.exists(folder) ? GroupFolder.open(folder) : GroupFolder.create(folder);
        if (group.isFounded()) {
            System.out.println("The group has been founded already. `hollowmere mail-hosts status` shows its health.");
            return;
        }
        System.out.println("Give each of these files to another machine, and start its router with --mail-host FILE:");
        for (int seat = 0; seat < Seating.SEATS; seat++) System.out.println("  " + group.hostFile(seat));
        if (wait.minutes == 0) {
            System.out.println("Then run this command again.");
            return;
        }
        System.out.println("Waiting for all three...");
        requireOpen(online(group, join, true, operator -> group.found(operator, wait.limit())));
        group.markFounded();
        System.out.println("The group is open. Give each user a token, with `hollowmere mail-hosts token NAME`.");
    }

    @Command(
            name = "token",
            description = "Write a token, with which its holder can keep mailboxes here. It needs no network.")
    void token(
            @Parameters(
                            paramLabel = "NAME",
                            description = "Your own name for its holder. Use it again to give them another quota.")
                    String name,
            @Option(
                            names = "--quota-mib",
                            paramLabel = "N",
                            defaultValue = "1024",
                            converter = Converters.Positive.class,
                            description =
                                    "How much unread mail all its mailboxes may hold, in MiB (default: ${DEFAULT-VALUE}).")
                    int quotaMib,
            @Mixin Output output)
            throws Problem {
        Path file = GroupFolder.open(folder).issue(DataDirectory.checkName(name), (long) quotaMib << 20);
        output.show(Json.object("ok", true, "file", file.toString()), file.toString());
        output.progress("Give that file to its holder in private. They can run: hollowmere listen NAME --hosts FILE");
    }

    @Command(
            name = "revoke",
            description =
                    "Have the hosts take no more mail for a name's tokens, for good. What they hold can still be read.")
    void revoke(
            @Parameters(paramLabel = "NAME", description = "As given to `token`.") String name,
            @Mixin JoinOptions join,
            @Mixin Output output)
            throws Problem {
        GroupFolder group = GroupFolder.open(folder);
        group.requireToken(DataDirectory.checkName(name));
        online(group, join, operator -> {
            group.revoke(name, operator.group(), STATUS_LIMIT);
            return name;
        });
        output.show(Json.object("ok", true), "The tokens for " + name + " are revoked.");
    }

    @Command(
            name = "status",
            description =
                    "Show each host's health, and how much each token holds. It fails unless all three can confirm mail.")
    void status(@Mixin JoinOptions join, @Mixin Output output) throws Problem {
        GroupFolder group = GroupFolder.open(folder);
        Operator.Report report = online(group, join, operator -> {
            Operator.Report answers = operator.status(STATUS_LIMIT);
            group.learn(operator.group().view(), answers.quorum()::serves);
            if (answers.quorum().assurance().isAtLeast(Assurance.TWO_HOSTS))
                group.learnRevocations(operator.group(), STATUS_LIMIT);
            if (answers.quorum().assurance() == Assurance.ALL
                    && answers.quorum().lastBreak().isPresent())
                group.repeatRevocations(operator.group(), STATUS_LIMIT);
            return answers;
        });
        boolean isOpen = report.quorum().assurance().isAtLeast(Assurance.CONFIRMED);
        boolean isReadable = report.hosts().keySet().stream().anyMatch(report.quorum()::serves)
                && report.hosts().values().stream().anyMatch(it -> it.warnings().contains(HostStatus.Warning.ARBITER));
        String otherwise = isReadable
                ? "The group is full: its mailboxes refuse mail, but can be read."
                : "The group is closed: its mailboxes refuse mail, and cannot be read.";
        var text = new ArrayList<>(List.of(isOpen ? "The group is open." : otherwise));
        Map<String, Object> json =
                Json.object("open", isOpen, "hosts", hosts(group, report, text), "tokens", tokens(group, report, text));
        report.quorum().lastBreak().ifPresent(time -> {
            json.put("unbroken_since", time);
            text.add(
                    "Two hosts were out of service together until %s. Earlier mail is lost if both had old or empty disks."
                            .formatted(Instant.ofEpochMilli(time).truncatedTo(ChronoUnit.SECONDS)));
        });
        json.put("waiting", waiting(group, text));
        output.show(json, String.join("\n", text));
        Seating lost = group.seats().conflicts().stream().findFirst().orElse(null);
        if (lost != null) {
            throw new Problem(
                    "This folder's host-%d.key must not be started: another copy of the folder has given seat %d to another host."
                            .formatted(lost.number(), lost.seat() + 1),
                    "Run `hollowmere mail-hosts replace %d` again, with --seized if that host is in other hands, or with --cancel if it is to stay."
                            .formatted(lost.seat() + 1));
        }
        if (isReadable)
            throw new Problem("Not every host has room to serve.", "Have mail read, or enlarge their disks.");
        if (report.quorum().assurance() != Assurance.ALL) {
            throw new Problem(
                    "Not every host serves.", "Start any that is down, or use `hollowmere mail-hosts replace SEAT`.");
        }
        if (report.hosts().values().stream().anyMatch(HostStatus::isInTrouble))
            throw new Problem("A host serves, but cannot confirm mail.", "Its warnings say why, and what to do.");
    }

    @Command(
            name = "replace",
            description =
                    "Write the key of a new host for a seat. It copies all mail from the other two when it starts.")
    void replace(
            @Parameters(paramLabel = "SEAT", description = "1, 2 or 3, as `status` shows it.") int seat,
            @Mixin ReplaceOptions how,
            @Mixin JoinOptions join,
            @Mixin Output output)
            throws Problem {
        if (seat < 1 || seat > Seating.SEATS)
            throw new Problem("There is no seat " + seat + ".", "The seats are 1, 2 and 3.");
        if (how.cancels()) {
            GroupFolder group = GroupFolder.open(folder);
            List<Path> deleted = online(
                    group,
                    join,
                    operator -> group.cancelReplacement(
                            seat - 1, operator.status(STATUS_LIMIT).quorum()));
            output.show(
                    Json.object("ok", true),
                    deleted.stream()
                            .map(
                                    file -> file
                                            + " is deleted. Delete any copy of it too, since starting it could still replace a host.")
                            .collect(Collectors.joining("\n")));
            return;
        }
        Path file = GroupFolder.open(folder).replace(seat - 1, how.leaving());
        output.show(Json.object("ok", true, "file", file.toString()), file.toString());
        output.progress(
                "Start a router on the new machine with --mail-host and that file. Keep both other hosts running until"
                        + " `hollowmere mail-hosts status` shows that it serves. Tokens stay good.");
        if (how.leaving() == Leaving.SEIZED)
            output.progress("Run that command now too, so that the other hosts stop using the old one.");
    }

    @Command(
            name = "accept-loss",
            description = "Open the group again after two hosts have lost their disks, with the mail that is left.")
    void acceptLoss(@Mixin Wait wait, @Mixin JoinOptions join) throws Problem {
        GroupFolder group = GroupFolder.open(folder);
        requireOpen(online(group, join, true, operator -> {
            Operator.Opening opening = operator.acceptLoss(wait.limit());
            if (opening == Operator.Opening.OPEN) group.repeatRevocations(operator.group(), STATUS_LIMIT);
            return opening;
        }));
        System.out.println("The group is open.");
    }

    private static List<Map<String, Object>> hosts(GroupFolder group, Operator.Report report, List<String> text) {
        var hosts = new ArrayList<Map<String, Object>>();
        for (Seating seating : group.seatings()) {
            HostStatus status = report.hosts().get(seating.host());
            String state = status == null ? "silent" : status.state().name().toLowerCase(Locale.ROOT);
            Map<String, Object> host =
                    Json.object("seat", seating.seat() + 1, "host", seating.number(), "state", state);
            hosts.add(host);
            String line = "Seat %d (host-%d.key%s): %s"
                    .formatted(
                            seating.seat() + 1,
                            seating.number(),
                            group.hasOtherKeyNumberedAs(seating) ? " of another copy of the folder" : "",
                            state.replace('_', ' '));
            text.add(
                    status == null
                            ? line
                            : line + ", %d MiB, %d%% full".formatted(status.bytes() >> 20, status.percentFull()));
            if (status == null) continue;
            List<String> warnings =
                    status.warnings().stream().map(HostStatus.Warning::text).toList();
            host.putAll(
                    Json.object("bytes", status.bytes(), "percent_full", status.percentFull(), "warnings", warnings));
            warnings.forEach(warning -> text.add("  " + warning));
        }
        return hosts;
    }

    private static List<Map<String, Object>> waiting(GroupFolder group, List<String> text) {
        var keys = new ArrayList<Map<String, Object>>();
        for (Seating key : group.seats().waiting()) {
            keys.add(Json.object("seat", key.seat() + 1, "host", key.number()));
            text.add(
                    "host-%d.key has not started, and takes seat %d when it does. `hollowmere mail-hosts replace %d --cancel` deletes it."
                            .formatted(key.number(), key.seat() + 1, key.seat() + 1));
        }
        return keys;
    }

    private static List<Map<String, Object>> tokens(GroupFolder group, Operator.Report report, List<String> text)
            throws Problem {
        var tokens = new ArrayList<Map<String, Object>>();
        for (GroupFolder.Tenant tenant : report.hosts().isEmpty() ? List.<GroupFolder.Tenant>of() : group.tenants()) {
            long bytes = bytesOf(tenant.account(), report);
            long inDrops = tenant.dropAccounts().stream()
                    .mapToLong(it -> bytesOf(it, report))
                    .sum();
            tokens.add(Json.object(
                    "name",
                    tenant.name(),
                    "bytes",
                    bytes,
                    "drop_bytes",
                    inDrops,
                    "quota",
                    tenant.quotaBytes(),
                    "revoked",
                    tenant.isRevoked()));
            text.add("Token %s: %d of %d MiB, and %d in drops%s"
                    .formatted(
                            tenant.name(),
                            Math.ceilDiv(bytes, 1 << 20),
                            tenant.quotaBytes() >> 20,
                            Math.ceilDiv(inDrops, 1 << 20),
                            tenant.isRevoked() ? ", revoked" : ""));
        }
        return tokens;
    }

    private static long bytesOf(Tag account, Operator.Report report) {
        return report.hosts().values().stream()
                .mapToLong(host -> host.accounts().getOrDefault(account, 0L))
                .max()
                .orElse(0);
    }

    private static <T> T online(GroupFolder group, JoinOptions join, Errand<T> errand) throws Problem {
        return online(group, join, false, errand);
    }

    private static <T> T online(GroupFolder group, JoinOptions join, boolean waits, Errand<T> errand) throws Problem {
        try (ClientRouter router = ClientRouter.start(join.joining(), new byte[0])) {
            RpcTransport network = router.openPatientTransport();
            if (network.lacksSafeRoute()) {
                if (!waits) throw noSafeRoute();
                System.out.println(
                        "There is no safe way to the hosts yet. In a new network that can take ten minutes.");
            }
            Operator operator = group.operator(network);
            T result = errand.run(operator);
            group.learn(operator.group().view(), _ -> false);
            return result;
        } catch (IOException e) {
            throw Problem.cannot("reach the hosts", e, "Check this machine's connection, and try again.");
        }
    }

    private static void requireOpen(Operator.Opening opening) throws Problem {
        switch (opening) {
            case OPEN -> {}
            case CATCHING_UP -> throw new Problem("The hosts are still catching up.", "Run this command again.");
            case HOST_MISSING ->
                throw new Problem(
                        "Not all three hosts answer. Nothing was changed.",
                        "Start them, and run this command again. If one is gone for good, use `hollowmere mail-hosts replace SEAT`.");
            case LOSS ->
                throw new Problem(
                        "The group has served before, and two hosts have empty disks. Nothing was changed.",
                        "Bring a disk back, or run `hollowmere mail-hosts accept-loss`.");
            case NO_SAFE_ROUTE -> throw noSafeRoute();
            case NOT_ALLOWED -> throw new Problem("The hosts do not take this folder's key.", "Check --dir.");
        }
    }

    private static Problem noSafeRoute() {
        return new Problem(
                "There is no safe way to the hosts: a router that has seen this machine's address could also see the call.",
                "Run this command again in a quarter of an hour, once the network's relays are all up.");
    }

    static final class Wait {
        @Option(
                names = "--wait-minutes",
                paramLabel = "N",
                description = "How long to wait for the hosts (default: ${DEFAULT-VALUE}).")
        private int minutes = 60;

        Duration limit() {
            return Duration.ofMinutes(minutes);
        }
    }
}
