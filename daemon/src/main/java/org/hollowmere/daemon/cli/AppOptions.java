package org.hollowmere.daemon.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.bytes.AllowedUsers;
import org.hollowmere.daemon.bytes.OwnSlots;
import org.hollowmere.daemon.config.AppSettings;
import org.hollowmere.daemon.serve.Service;
import org.hollowmere.newsroom.host.Notifier;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The router's options for programs that know nothing of Hollowmere, and for a newsroom. */
final class AppOptions {
    // Lets curl or a browser visit sites unchanged. Off because most routers visit nothing, and it keeps a spare
    // destination's tunnels ready. Turn it on to visit sites. See journal/decisions/apps-byte-streams.md.
    @Option(
            names = "--socks",
            paramLabel = "PORT",
            converter = Port.class,
            description = "Run a SOCKS5 proxy on this loopback port, for visiting .hollow sites.")
    private @Nullable Integer socks;

    // Lets I2P applications run unchanged. Off because any program that is let in can publish addresses through it.
    // Turn it on while you run such an application. See journal/decisions/apps-byte-streams.md and
    // journal/decisions/apps-aliases.md.
    @Option(
            names = "--sam",
            paramLabel = "PORT",
            converter = Port.class,
            description =
                    "Run a SAM bridge for I2P applications on this loopback port. Datagrams use UDP port PORT - 1.")
    private @Nullable Integer sam;

    // Lets a router that runs as a service be used from people's own accounts. Off because whoever is let in can visit
    // and publish through this router, and so be taken for its owner. Turn it on for those accounts. See
    // journal/bugs/any-user-could-use-the-proxy.md.
    @Option(
            names = "--allow-user",
            paramLabel = "USER",
            split = ",",
            description = "Let this user of the machine use --socks, --sam and --console too, or with '"
                    + AllowedUsers.EVERYONE + "' all of them. '" + AllowedUsers.UNKNOWN
                    + "' lets in SAM datagrams from closed sockets, by their long ID. May be repeated.")
    private List<String> allowedUsers = new ArrayList<>();

    // Shows the router's health to a browser and to Prometheus. Off because it loads an HTTP server.
    // Turn it on to watch a relay. See journal/decisions/operator-console-and-packages.md.
    @Option(
            names = "--console",
            paramLabel = "PORT",
            converter = Port.class,
            description = "Serve the web console and Prometheus metrics on this loopback port.")
    private @Nullable Integer console;

    @Option(
            names = "--serve",
            paramLabel = "NAME=TARGET",
            split = ",",
            converter = NamedService.class,
            description = "Keep a local service online, as the serve command does. May be repeated.")
    private List<Service> services = new ArrayList<>();

    // As --slot of the serve command, which says why it is off.
    @Option(
            names = "--serve-slot",
            paramLabel = "K/N",
            converter = SlotNumber.class,
            description =
                    "Be one of N routers, at most 8, that keep those services online. Give each its own K, from 0 to N - 1.")
    private OwnSlots serveSlot = OwnSlots.SOLE;

    @Option(
            names = "--newsroom-host",
            paramLabel = "FILE",
            description = "Be one of a newsroom's hosts, with a key file from `hollowmere newsroom init`.")
    private @Nullable Path newsroomHost;

    // Makes a host count towards a network's six subnets, and mixes its traffic with relayed traffic. Off because
    // sources may then dial it: a host that was a floodfill matched the source's IP address to the tip 20 times of 20.
    // Turn it on only where sources need not hide from the host. See journal/bugs/host-was-a-floodfill.md.
    @Option(
            names = "--newsroom-relay",
            fallbackValue = RouterCommand.ON,
            description =
                    "Let a host relay for others too. Sources may then dial it, which shows it their IP addresses.")
    private boolean newsroomRelay;

    @Option(
            names = "--newsroom-quota-mib",
            paramLabel = "N",
            converter = Converters.Positive.class,
            description = "The disk quota for the newsroom's mail, in MiB (default: ${DEFAULT-VALUE}).")
    private int newsroomQuotaMib = AppSettings.DEFAULT_NEWSROOM_QUOTA_MIB;

    // Tells journalists that mail is waiting, without their opening a desk. Off because it needs a command of the
    // operator's, and whoever carries the notice learns that there is mail. Turn it on if desks are not opened daily.
    @Option(
            names = "--newsroom-notify",
            paramLabel = "COMMAND",
            description = "A shell command to run, at most once a day, if mail is waiting. Its input is one sentence.")
    private @Nullable String newsroomNotify;

    @Option(
            names = "--newsroom-notify-hour",
            paramLabel = "HOUR",
            converter = Converters.Hour.class,
            description = "When to run it: 0 to 23, in UTC (default: ${DEFAULT-VALUE}).")
    private int newsroomNotifyHour = Notifier.DEFAULT_HOUR;

    @Option(
            names = "--mail-host",
            paramLabel = "FILE",
            description = "Be one of a group's mail hosts, with a key file from `hollowmere mail-hosts`.")
    private @Nullable Path mailHost;

    @Option(
            names = "--mail-host-quota-mib",
            paramLabel = "N",
            converter = Converters.Positive.class,
            description = "How much a mail host holds before it refuses new mail, in MiB (default: ${DEFAULT-VALUE}).")
    private int mailHostQuotaMib = AppSettings.DEFAULT_MAIL_HOST_QUOTA_MIB;

    AppSettings settings() {
        return new AppSettings(
                socks,
                sam,
                List.copyOf(allowedUsers),
                console,
                services.stream().map(service -> service.inSlot(serveSlot)).toList(),
                newsroomHost,
                newsroomRelay,
                newsroomQuotaMib,
                newsroomNotify,
                newsroomNotifyHour,
                mailHost,
                mailHostQuotaMib);
    }

    static final class Port implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            try {
                return Service.parsePort(text);
            } catch (Problem e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }

    static final class SlotNumber implements ITypeConverter<OwnSlots> {
        @Override
        public OwnSlots convert(String text) {
            try {
                return OwnSlots.parse(text);
            } catch (Malformed e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }

    static final class NamedService implements ITypeConverter<Service> {
        @Override
        public Service convert(String text) {
            String[] parts = text.split("=", 2);
            if (parts.length < 2)
                throw new TypeConversionException("'" + text + "' is not NAME=HOST:PORT or NAME=unix:PATH");
            try {
                return Service.parse(parts[0], parts[1]);
            } catch (Problem e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }
}
