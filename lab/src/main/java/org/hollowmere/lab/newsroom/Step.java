package org.hollowmere.lab.newsroom;

/**
 * One line of a {@link Story}. People and hosts are numbered from 0, and a number is taken modulo how many there are, so
 * that a story still runs when lines are left out of it. What a person starts goes on while the next steps are taken.
 */
sealed interface Step {
    /** A source sends a tip, and after a failure tries again, up to {@code tries} times in all. */
    record Tip(int source, int fileBytes, int tries, int writingSeconds) implements Step {}

    /** A source's program is killed once a host has the letter. Their next tip with a file sends the same one. */
    record InterruptedTip(int source, int fileBytes) implements Step {}

    /** With several {@code looks}, the page stays open between them. */
    record ReadReplies(int source, int looks, boolean thenDelete) implements Step {}

    record Fetch(int journalist, int looks) implements Step {}

    record Reply(int journalist, int thread, int fileBytes) implements Step {}

    record DeleteThread(int journalist, int thread) implements Step {}

    /** As when the network cannot be reached: the hosts are told at the next fetch. */
    record DeleteOffline(int journalist, int thread) implements Step {}

    record BackUpDesk(int journalist) implements Step {}

    /** The journalist's computer is lost, if they have a backup, and a desk is made from that. */
    record RestoreDesk(int journalist) implements Step {}

    record Hire() implements Step {}

    record Dismiss(int journalist) implements Step {}

    record Renew(int retentionDays) implements Step {}

    /** Adds a third host, or replaces this one of three. */
    record ChangeHosts(int host) implements Step {}

    /**
     * A copy of the administrator's folder, which has missed the dismissals since any other change, is renewed and
     * published.
     */
    record PublishSpare(boolean acceptLoss) implements Step {}

    /** The administrator publishes again, as after a refusal. */
    record Publish(boolean acceptLoss) implements Step {}

    /** A stranger who has the invitation stores letters that nobody can open. */
    record Junk(int letters) implements Step {}

    /** Takes the copy of a host's disk that {@link Fault.OldDisk} brings back. */
    record BackUp(int host) implements Step {}

    /** The fault takes one of the three slots, and ends whichever had it. */
    record Begin(int slot, Fault fault) implements Step {}

    record End(int slot) implements Step {}

    record Wait(int millis) implements Step {}

    /** Until every person is done, or two minutes have passed. */
    record WaitForPeople() implements Step {}

    /** Every machine is suspended for so long. */
    record Skip(int hours) implements Step {}
}
