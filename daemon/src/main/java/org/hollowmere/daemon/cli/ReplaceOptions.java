package org.hollowmere.daemon.cli;

import org.hollowmere.store.group.Leaving;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Option;

/** How a newsroom's host or a mail host is replaced. */
final class ReplaceOptions {
    // Unseats the host at once, and keeps the others from copying what it offers. Off because a host that answers may
    // have the last copy of some mail. Turn it on for a host in other hands. See
    // journal/decisions/newsroom-on-the-store.md.
    @Option(names = "--seized", description = "The old host may be in other hands, so copy nothing from it.")
    private boolean seized;

    // Lets a second dead host be replaced. Off because two empty disks close the group until a loss is accepted. Turn
    // it on when the first replacement can never catch up. See journal/bugs/two-gone-mail-hosts-cannot-be-replaced.md.
    @Option(
            names = "--lost",
            description = "The old host is gone for good, so do not wait for an earlier replacement to catch up.")
    private boolean lost;

    @Option(names = "--cancel", description = "Delete the key that was made for its place, if that was never started.")
    private boolean cancel;

    boolean cancels() throws Problem {
        if (cancel && (seized || lost))
            throw new Problem("--cancel does not go with --seized or --lost.", "Nothing was changed.");
        return cancel;
    }

    Leaving leaving() {
        return seized ? Leaving.SEIZED : lost ? Leaving.LOST : Leaving.RETIRED;
    }
}
