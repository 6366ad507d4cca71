package org.hollowmere.newsroom.admin;

import java.io.InterruptedIOException;
import java.util.Locale;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Introductions;
import org.hollowmere.store.client.Operator;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.rpc.Timeouts;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** The first step of publishing: it finds the hosts, unseats a seized one, and opens them if they wait for a person. */
record Opening(GroupClient group, RosterFile file) {
    /** @param isNew whether empty hosts are known to have lost nothing */
    void run(boolean isNew, boolean acceptLoss) throws Problem, InterruptedIOException {
        Timeouts timeouts = group.network().timeouts();
        // The keys of an earlier version name no seat.
        if (isNew && file.isUnpublishedMigration()) group.learn(file.seats());
        Quorum hosts = group.greet(new Patience(Assurance.TWO_HOSTS, Assurance.ONE_HOST, timeouts.response()));
        if (group.view().runs().size() < 2) group.learn(file.hosts().held());
        Introductions.make(group, file.hosts());
        boolean looksNew = hosts.standings().values().stream()
                .noneMatch(it ->
                        it.state() == Standing.State.SERVING || (it.state().isDonor() && !it.founding()));
        if (!acceptLoss && !(isNew && looksNew)) return;
        var operator = new Operator(group, file.warrant().orElseThrow(Opening::noWarrant));
        if (isNew && looksNew) awaitThirdHost(timeouts);
        else if (hosts.standings().keySet().stream().noneMatch(hosts::serves)) recallVacantSeats();
        switch (isNew && looksNew ? operator.found(timeouts.response()) : operator.acceptLoss(timeouts.response())) {
            case NO_SAFE_ROUTE -> throw Text.problem("no_safe_route");
            case HOST_MISSING ->
                throw new Problem(
                        "The hosts cannot be opened until all of them answer, so the roster was not published.",
                        "Start every host. If one is gone for good, run `hollowmere newsroom replace-host`, and start the new one.");
            case NOT_ALLOWED -> throw noWarrant();
            case LOSS -> {
                if (acceptLoss) operator.acceptLoss(timeouts.response());
            }
            case OPEN, CATCHING_UP -> {}
        }
    }

    /** Why so few hosts have shown or taken the roster. */
    static Problem whyClosed(Quorum quorum) {
        return switch (quorum.whyNot().reason()) {
            case CATCHING_UP ->
                new Problem(
                        "Too few hosts have caught up: they are starting, wait for one that is down, or have lost their disks.",
                        "`hollowmere status` on each says which. Start every host, with its old disk if you can. If two disks are gone for good, publish with --accept-loss.");
            case UNREACHABLE, OUSTED ->
                new Problem(
                        "Too few hosts have answered.",
                        "Check that they are running. If they were all replaced after this folder was copied, give the newest link with --invitation.");
            case OTHER_VERSION ->
                new Problem("The hosts run another version of Hollowmere.", "Upgrade whichever is older.");
            default ->
                new Problem(
                        "The hosts have refused it: "
                                + quorum.whyNot()
                                        .reason()
                                        .name()
                                        .toLowerCase(Locale.ROOT)
                                        .replace('_', ' ') + ".",
                        "`hollowmere status` on each may say more.");
        };
    }

    /** The first two keys name no third host, so two empty disks have forgotten the one that may have all the mail. */
    private void recallVacantSeats() {
        View held = file.hosts().held();
        group.learn(View.of(
                held.group(),
                held.seatings().stream()
                        .filter(it -> group.view().isVacant(it.seat()))
                        .toList()));
    }

    /** Two hosts can begin without it. But one that arrives while they do would make that look like a loss. */
    private void awaitThirdHost(Timeouts timeouts) throws InterruptedIOException {
        long began = Platform.current().nanoTime();
        while (group.view().runs().size() < file.seatings().size()
                && !Futures.hasPassed(timeouts.straggler().multipliedBy(2), began)) {
            Futures.sleep(timeouts.retry());
            group.greet(new Patience(Assurance.TWO_HOSTS, Assurance.ONE_HOST, timeouts.straggler()));
        }
    }

    private static Problem noWarrant() {
        return new Problem(
                "This file was signed too long ago to open the hosts.",
                "Run `hollowmere newsroom renew`, and publish the result.");
    }
}
