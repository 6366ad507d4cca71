package org.hollowmere.daemon.cli;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.daemon.config.Decoding;
import org.hollowmere.daemon.config.Version;
import org.hollowmere.daemon.jvm.OptimisingCompiler;
import org.hollowmere.node.system.OperatingSystem;
import org.hollowmere.text.BadSettings;
import org.hollowmere.text.Problem;
import org.hollowmere.text.UserLocale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The command line. A command reports what the user can put right by throwing a {@link Problem}. */
@Command(
        name = "hollowmere",
        description = "An anonymous message network. New here? Try `hollowmere demo`.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.VersionLine.class,
        sortOptions = false,
        abbreviateSynopsis = true,
        usageHelpAutoWidth = true,
        scope = ScopeType.INHERIT)
public final class Main {
    /** In the order of the help. */
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            TipCommand.class,
            DeskCommand.class,
            ChatCommand.class,
            ShareCommand.class,
            GetCommand.class,
            NewsroomCommand.class,
            MailHostsCommand.class,
            RouterCommand.class,
            CardCommand.class,
            BridgeCommand.class,
            WebCommand.class,
            NetworkCommand.class,
            TestnetCommand.class,
            StatusCommand.class,
            LookupCommand.class,
            PingCommand.class,
            SendCommand.class,
            WakeCommand.class,
            ListenCommand.class,
            ServeCommand.class,
            BrowseCommand.class,
            KeysCommand.class,
            CompletionCommand.class);

    private static final String LAB_COMMANDS = """
            In a source checkout:
              sim      Run a scenario in virtual time, and check every promise.
              bench    Run a scenario on real processes, and check every promise.
              lab      The lab's other tools.""";

    static {
        // Picocli would open every jar to look for Groovy, and load SQL's and dates' classes for converters.
        System.setProperty("picocli.disable.closures", "true");
        System.setProperty("picocli.converters.excludes", "java.(sql|time).*");
    }

    private Main() {}

    public static void main(String[] arguments) {
        UserLocale.confine();
        OptimisingCompiler.holdBack();
        // They name a newsroom, files and a message, and the command runs for minutes.
        if (arguments.length > 2
                && Set.of("tip send", "tip replies", "desk reply").contains(arguments[0] + " " + arguments[1]))
            OwnArguments.hideLast(arguments.length - 2);
        if (arguments.length > 1 && Set.of("share", "get").contains(arguments[0]))
            OwnArguments.hideLast(arguments.length - 1);
        System.exit(run(OperatingSystem.current().arguments(Main.class, arguments)));
    }

    static int run(String... arguments) {
        CommandLine command = commandLine(arguments.length == 0 ? "" : arguments[0]);
        try {
            if (!OperatingSystem.current().runsDaemons() && arguments.length > 0) checkNeedsNoDaemon(arguments[0]);
            for (String argument : arguments) Decoding.checked(argument, "An argument");
        } catch (Problem e) {
            report(e, command);
            return ExitCode.USAGE;
        }
        return command.execute(withDefaultSubcommand(arguments));
    }

    /** With no subcommand, {@code tip} and {@code desk} stand for their {@code open}, and take its options. */
    static String[] withDefaultSubcommand(String... arguments) {
        if (arguments.length == 0 || !Set.of("tip", "desk").contains(arguments[0])) return arguments;
        if (arguments.length > 1
                && (!arguments[1].startsWith("--")
                        || Set.of("--help", "--version").contains(arguments[1]))) return arguments;
        var longer = new ArrayList<>(List.of(arguments));
        longer.add(1, "open");
        return longer.toArray(String[]::new);
    }

    private static void checkNeedsNoDaemon(String command) throws Problem {
        if (command.startsWith("-")
                || Set.of("tip", "desk", "newsroom", "network").contains(command)) return;
        throw new Problem(
                "On this system Hollowmere has only the commands `tip`, `desk`, `newsroom` and `network`.",
                "Run routers, hosts and bridges on Linux.");
    }

    /** Building picocli's model of a command is slow, so when one is named the others are left out. */
    static CommandLine commandLine(String wanted) {
        var root = new CommandLine(new Main());
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> command.getAnnotation(Command.class).name().equals(wanted))
                .toList();
        (named.isEmpty() && !wanted.equals("--version") ? COMMANDS : named).forEach(root::addSubcommand);
        root.getCommandSpec().usageMessage().footer(LAB_COMMANDS);
        return root.registerConverter(InetSocketAddress.class, Converters::socketAddress)
                .registerConverter(InetAddress.class, Converters::ipAddress)
                .registerConverter(Path.class, Converters::path)
                .registerConverter(Address.class, Converters::address)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setDefaultValueProvider(new ConfigDefaults())
                .setExecutionStrategy(new StrictHelp())
                .setParameterExceptionHandler(Main::reportBadUsage)
                .setExecutionExceptionHandler(Main::reportFailure);
    }

    private static int reportBadUsage(ParameterException mistake, String[] arguments) {
        CommandLine command = mistake.getCommandLine();
        command.getErr().println("hollowmere: " + mistake.getMessage());
        UnmatchedArgumentException.printSuggestions(mistake, command.getErr());
        command.getErr().println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
        return ExitCode.USAGE;
    }

    private static int reportFailure(Exception failure, CommandLine command, ParseResult parsed) throws Exception {
        if (!(failure instanceof Problem problem)) throw failure;
        report(problem, command);
        // A supervisor starts these again after any other failure.
        boolean isService = Set.of("router", "bridge").contains(command.getCommandName());
        return isService && problem instanceof BadSettings ? ExitCode.USAGE : ExitCode.SOFTWARE;
    }

    private static void report(Problem problem, CommandLine command) {
        command.getErr().println("hollowmere: " + problem.what());
        command.getErr().println(problem.hint());
    }

    static final class VersionLine implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"hollowmere " + Version.TEXT};
        }
    }
}
