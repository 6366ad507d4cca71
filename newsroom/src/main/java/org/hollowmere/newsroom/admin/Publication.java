package org.hollowmere.newsroom.admin;

import java.io.InterruptedIOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Days;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.platform.Futures;
import org.hollowmere.newsroom.platform.Platform;
import org.hollowmere.newsroom.protocol.Freshness;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.rpc.DirectoryView;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.RpcTransport;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.node.problem.Problem;

/**
 * Gives a folder's newest roster to the hosts, unless that would undo another folder's changes or lose mail. It needs no
 * key.
 *
 * <p>Confirmed mail is on two hosts. So hosts that still answer are removed one at a time, each once those that stay have
 * caught up, by publishing the rosters in between.
 */
public final class Publication {
    /** Is given the hosts' roster, when this folder did not sign it. Returns the advice on what to do. */
    @FunctionalInterface
    public interface Conflict {
        String onForeign(Roster theirs) throws Problem;
    }

    private final RosterHistory history;
    private final Roster newest;
    private final RpcTransport network;
    private final boolean abandon;
    private final Conflict conflict;
    private final Set<Address> silent = new HashSet<>();

    /** With {@code abandon}, hosts are removed whatever they alone may hold. */
    public Publication(RosterHistory history, RpcTransport network, boolean abandon, Conflict conflict) {
        this.history = history;
        this.network = network;
        this.abandon = abandon;
        this.conflict = conflict;
        newest = history.newest();
    }

    /** Returns the hosts that have the newest roster. */
    public Set<Address> run() throws Problem {
        HostGroup named = groupOf(newest.terms().hosts());
        checkInDate(newest, named);
        HostGroup hosts = groupOf(rosterInUse(named).terms().hosts());
        for (long movedAt = Platform.current().nanoTime(); ; ) {
            DirectoryView view = hosts.viewDirectory(0);
            checkOwn(view.answers().values());
            if (!abandon && !removesAnyone(view)) view.requireConclusive();
            if (!abandon && dropsTwoSilentHosts(view))
                throw notCopied(view.directory().roster());
            if (abandon || isSafe(newest, view))
                return give(newest, groupOf(newest.terms().hosts()));
            Optional<Roster> step = nextStep(view, Days.of(hosts.now()));
            if (step.isPresent()) {
                give(step.get(), groupOf(step.get().terms().hosts()));
                movedAt = Platform.current().nanoTime();
            } else if (Futures.hasPassed(network.timeouts().response(), movedAt)) {
                throw notCopied(view.directory().roster());
            } else {
                spread(view, hosts);
            }
            pause();
        }
    }

    /** Without any check of what it replaces. Returns the hosts that have it. */
    public static Set<Address> give(Roster roster, HostGroup hosts) throws Problem {
        checkInDate(roster, hosts);
        Request request = putting(roster);
        Set<Address> told =
                hosts.askAll(host -> host.ask(request, Response.Done.class)).keySet();
        Roster theirs = hosts.directory(0).roster();
        if (!Arrays.equals(theirs.signature(), roster.signature())) {
            throw new Problem(
                    "The hosts have roster " + theirs.terms().number() + ", which this one does not replace.",
                    "Publish again, to see how they differ.");
        }
        return told;
    }

    private static void checkInDate(Roster roster, HostGroup hosts) throws Problem {
        int today = Days.of(hosts.now());
        if (roster.terms().expires() > today) return;
        throw new Problem(
                "This roster has been out of date since "
                        + LocalDate.ofEpochDay(roster.terms().expires())
                        + ", so it was not published: nobody could have written.",
                "By the network's clock it is " + LocalDate.ofEpochDay(today)
                        + ". Check the date on the computer that signs, and run `hollowmere newsroom renew` there.");
    }

    /** A host that has just been added shows the roster in its key, which may be newer, but it is stale until that is in use. */
    private Roster rosterInUse(HostGroup hosts) throws Problem {
        var answers = new ArrayList<>(ask(hosts));
        checkOwn(answers);
        if (answers.stream().allMatch(Publication::isStale)) {
            int today = Days.of(hosts.now());
            List<Address> earlier = history.newestFirst().stream()
                    .filter(roster -> roster.terms().expires() > today)
                    .flatMap(roster -> without(roster.terms().hosts(), hosts.addresses()).stream())
                    .distinct()
                    .toList();
            answers.addAll(tryAsk(earlier));
        }
        return answers.stream()
                .max(Comparator.<Response.Published, Boolean>comparing(answer -> !isStale(answer))
                        .thenComparingInt(Publication::numberOf))
                .orElseThrow()
                .directory()
                .roster();
    }

    /** Two copies of a folder can each have signed a roster of the highest number. */
    private void checkOwn(Collection<Response.Published> answers) throws Problem {
        int highest = answers.stream().mapToInt(Publication::numberOf).max().orElse(0);
        for (Response.Published answer : answers) {
            Roster theirs = answer.directory().roster();
            if (theirs.terms().number() < highest || history.includes(theirs)) continue;
            throw new Problem(
                    "The hosts have roster " + highest
                            + ", which this one does not follow from, so it was not published."
                            + changesFrom(theirs.terms()),
                    conflict.onForeign(theirs));
        }
    }

    private String changesFrom(Roster.Terms theirs) {
        var changes = new ArrayList<String>();
        Roster.Terms ours = newest.terms();
        for (Journalist each : without(ours.journalists(), theirs.journalists())) changes.add("add " + each.name());
        for (Journalist each : without(theirs.journalists(), ours.journalists())) changes.add("remove " + each.name());
        if (!Set.copyOf(ours.hosts()).equals(Set.copyOf(theirs.hosts()))) changes.add("change the hosts");
        if (ours.retentionDays() != theirs.retentionDays()) changes.add("change how long mail is kept");
        return changes.isEmpty() ? "" : " It would " + String.join(", and ", changes) + ".";
    }

    /** The newest that is safe now. It must not bring in anyone who was added by mistake and removed again. */
    private Optional<Roster> nextStep(DirectoryView view, int today) {
        Roster.Terms theirs = view.directory().roster().terms();
        Roster.Terms ours = newest.terms();
        return history.newestFirst().stream()
                .filter(step ->
                        step.terms().number() > theirs.number() && step.terms().expires() > today)
                .filter(step ->
                        ours.journalists().containsAll(without(step.terms().journalists(), theirs.journalists())))
                .filter(step -> ours.hosts().containsAll(without(step.terms().hosts(), theirs.hosts())))
                .filter(step -> isSafe(step, view))
                .findFirst();
    }

    /** A host that has lost its disk may be waiting for a dead one, which the others' roster has removed. */
    private void spread(DirectoryView view, HostGroup hosts) {
        Roster theirs = view.directory().roster();
        List<Roster> older = view.answers().values().stream()
                .filter(answer -> numberOf(answer) < view.rosterNumber())
                .map(answer -> answer.directory().roster())
                .toList();
        boolean safe = older.stream()
                .flatMap(
                        roster -> without(roster.terms().hosts(), theirs.terms().hosts()).stream())
                .noneMatch(this::answers);
        if (safe && !older.isEmpty()) hosts.tryAll(host -> host.ask(putting(theirs)));
    }

    /** Nothing can be copied from a host that is down, and the others cannot catch up until it has been removed. */
    private boolean isSafe(Roster next, DirectoryView view) {
        List<Address> now = view.directory().roster().terms().hosts();
        List<Address> leaving = without(now, next.terms().hosts());
        List<Address> staying = without(now, leaving);
        if (leaving.size() == 1 && !staying.isEmpty() && view.hostsCaughtUp().containsAll(staying)) return true;
        return leaving.stream().noneMatch(host -> answers(host, view));
    }

    /** Stale hosts may have forgotten another folder's roster. Only a removal is worth that risk, since it cannot wait. */
    private boolean removesAnyone(DirectoryView view) {
        Roster.Terms theirs = view.directory().roster().terms();
        return !newest.terms().hosts().containsAll(theirs.hosts())
                || !newest.terms().journalists().containsAll(theirs.journalists());
    }

    /** Two hosts may be the only ones with a confirmed letter, and silence does not show that they are dead. */
    private boolean dropsTwoSilentHosts(DirectoryView view) {
        List<Address> leaving = without(
                view.directory().roster().terms().hosts(), newest.terms().hosts());
        return leaving.size() > 1
                && leaving.stream().filter(host -> !answers(host, view)).count() > 1;
    }

    private boolean answers(Address host, DirectoryView view) {
        return view.answers().containsKey(host) || answers(host);
    }

    private boolean answers(Address host) {
        return !silent.contains(host) && !tryAsk(List.of(host)).isEmpty();
    }

    private Collection<Response.Published> tryAsk(List<Address> hosts) {
        try {
            return hosts.isEmpty() ? List.of() : ask(groupOf(hosts));
        } catch (Problem _) {
            silent.addAll(hosts);
            return List.of();
        }
    }

    private static Collection<Response.Published> ask(HostGroup hosts) throws Problem {
        return hosts.askAll(host -> host.ask(new Request.GetDirectory(0, 0), Response.Published.class))
                .values();
    }

    private static Request putting(Roster roster) {
        return new Request.PutDirectory(new KeyDirectory(roster, List.of()));
    }

    private static boolean isStale(Response.Published answer) {
        return answer.freshness() == Freshness.STALE;
    }

    private static int numberOf(Response.Published answer) {
        return answer.directory().roster().terms().number();
    }

    private Problem notCopied(Roster theirs) {
        return new Problem(
                "Roster " + newest.terms().number() + " was not published: it removes a host whose mail the others may"
                        + " not all have copied. The hosts have roster "
                        + theirs.terms().number() + ".",
                "Keep every host running, old and new, and publish again once `hollowmere status` says that they have"
                        + " caught up. If that cannot wait, --abandon removes it now, and may lose mail.");
    }

    private void pause() throws Problem {
        try {
            Futures.sleep(network.timeouts().retry());
        } catch (InterruptedIOException _) {
            throw Text.problem("stopped");
        }
    }

    private HostGroup groupOf(List<Address> hosts) {
        return new HostGroup(network, new Invitation(newest.newsroom(), hosts, List.of()));
    }

    private static <T> List<T> without(List<T> all, List<T> others) {
        return all.stream().filter(each -> !others.contains(each)).toList();
    }
}
