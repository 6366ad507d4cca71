package org.hollowmere.daemon.cli;

import picocli.CommandLine.IExecutionStrategy;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;

/**
 * Refuses a request for help or the version that comes with an operand or an unknown argument. picocli reads a text or
 * a name such as "-have it" as -h, ignores the rest, and would exit with 0 though nothing was done.
 */
public final class StrictHelp implements IExecutionStrategy {
    @Override
    public int execute(ParseResult parsed) {
        boolean asksForHelp = false;
        boolean hasOperands = false;
        for (ParseResult command = parsed; command != null; command = command.subcommand()) {
            asksForHelp |= command.isUsageHelpRequested() || command.isVersionHelpRequested();
            hasOperands |= !command.matchedPositionals().isEmpty()
                    || !command.unmatched().isEmpty();
        }
        if (asksForHelp && hasOperands) {
            throw new ParameterException(
                    parsed.asCommandLineList().getLast(),
                    "Nothing was done, since an argument reads as --help or --version."
                            + " Put -- before a text or a name that begins with a dash.");
        }
        if (!asksForHelp) DataOption.checkHome(parsed.asCommandLineList().getLast());
        return new RunLast().execute(parsed);
    }
}
