package org.hollowmere.newsroom.admin;

import static org.hollowmere.newsroom.admin.Administration.without;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.rpc.HostClient;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.rpc.RpcTransport;

/**
 * Gives a folder's newest roster to the hosts, unless that would undo another folder's changes or lose mail. It needs no
 * key.
 *
 * <p>The hosts are given only what a {@link RemovalRule} allows. Several are removed one at a time, by publishing the rosters
 * in between.
 */
public final class Publication {
    /** Is given the hosts' roster, when this folder must adopt it. Returns how to do that, as the end of a sentence. */
    @FunctionalInterface
    public interface Conflict {
        String onForeign(Roster theirs) throws Problem;
    }

    private static final String RISKS =
            " If a host is gone for good or was never started, or a journalist's removal cannot wait,"
                    + " --abandon does without the silent hosts. That loses any mail which only they have. And if another copy of this folder was used since,"
                    + " someone whom it removed can read new tips until a host that knows of it is back.";

    private final RosterHistory history;
    private final Roster newest;
    private final HostGroup hosts;
    private final Waiver waiver;
    private final Conflict conflict;
    private final Set<Address> asked;
    private final List<Address> catchingUp = new ArrayList<>();
    private final Set<Address> alive = ConcurrentHashMap.newKeySet();

    /** The number of the last roster that any host may have been given. */
    private int offered;

    public Publication(RosterHistory history, RpcTransport network, Waiver waiver, Conflict conflict) {
        this.history = history;
        this.waiver = waiver;
        this.conflict = conflict;
        newest = history.newest();
        hosts = groupOf(newest, network);
        asked = new LinkedHashSet<>(hosts.addresses());
    }

    /** An old copy of the folder may know none of the present hosts. Only a signed roster that they show is believed. */
    public void alsoAskHostsOf(Invitation newer) throws Problem {
        if (!newer.newsroom().equals(newest.newsroom()))
            throw new Problem("That invitation is another newsroom's.", "Give the newest one of this newsroom.");
        asked.addAll(newer.hosts());
    }

    /** Returns the hosts that have the newest roster. */
    public Set<Address> run() throws Problem {
        try {
            return publish();
        } catch (Problem e) {
            if (offered == 0) throw e;
            throw new Problem(
                    e.what() + " Roster " + offered + " was sent to the hosts, and may be in effect all the same.",
                    e.hint());
        }
    }

    private Set<Address> publish() throws Problem {
        checkInDate(newest, hosts);
        if (waiver != Waiver.NONE && !history.listsAllItCan()) throw listsTooLittle();
        checkFormerRetention();
        Duration patience = hosts.network().timeouts().response();
        long startedAt = Platform.current().nanoTime();
        for (long movedAt = startedAt; ; pause()) {
            Survey survey = survey();
            checkOwn(survey);
            if (waiver == Waiver.ALL_HOSTS && newest.terms().hostsAddedAt() <= survey.time()) return offer(newest);
            RemovalRule rule = waiver == Waiver.SILENT_HOSTS ? salvage(survey) : survey;
            // A busy host may miss one survey.
            if (rule instanceof Salvage salvage
                    && salvage.dropsSilentHost(newest.terms())
                    && !Futures.hasPassed(patience.dividedBy(2), startedAt)) continue;
            Optional<Roster> next = allows(rule, newest) ? Optional.of(newest) : nextStep(rule);
            if (next.isEmpty()) {
                // An only host refuses for longer than that after a restart, which is just when it needs this.
                Duration limit = survey.answers().keySet().containsAll(alive) ? patience : patience.multipliedBy(2);
                if (!Futures.hasPassed(limit, movedAt)) continue;
                Optional<Roster> first = firstStep(survey);
                if (first.isEmpty()) throw refusal(survey, rule);
                var _ = offer(first.get());
            } else if (!askToCatchUp(rule, next.get())) {
                Set<Address> informed = offer(next.get());
                if (next.get().isSameAs(newest)) return informed;
                // One that has missed this step would say that it had caught up before it.
                catchingUp.clear();
            }
            movedAt = Platform.current().nanoTime();
        }
    }

    private boolean allows(RemovalRule rule, Roster next) {
        return rule.allows(next.terms()) && !leavesMailToDoubted(rule, next) && !mayHideFork(rule, next);
    }

    /** A doubted host may be in other hands, and so its word that it has caught up is not enough. */
    private static boolean leavesMailToDoubted(RemovalRule rule, Roster next) {
        List<Address> now = rule.inUse().map(roster -> roster.terms().hosts()).orElse(List.of());
        Roster.Terms terms = next.terms();
        return terms.leavesMailToDoubted(without(now, terms.hosts()), rule.successors(terms));
    }

    /** A silent host may have another copy's roster of version 2, which no merge could tell from this one's ancestor. */
    private boolean mayHideFork(RemovalRule rule, Roster next) {
        return rule instanceof Survey survey
                && !survey.hasHeardAll()
                && !history.upTo(next).listsAllItCan();
    }

    private static Problem listsTooLittle() {
        return new Problem(
                "This roster does not say when its journalists were added, or which hosts it has had, so it could bring back one that another copy of the folder has removed. Earlier versions did not record that.",
                "Run `hollowmere newsroom renew` on the computer that signs, and publish the file `roster` from there.");
    }

    private Salvage salvage(Survey survey) throws Problem {
        var salvage = new Salvage(survey, Set.copyOf(alive), Map.of());
        if (survey.answers().isEmpty() || !salvage.dropsLiveHost(newest.terms())) return salvage;
        Map<Address, List<Address>> copied = hosts.ask(
                List.copyOf(survey.answers().keySet()),
                host -> host.ask(new Request.GetCopied(), Response.Copied.class).hosts());
        return new Salvage(survey, salvage.alive(), copied);
    }

    /** A host that caught up long ago may lack what only the leaving one has signed for. False if all have been asked. */
    private boolean askToCatchUp(RemovalRule rule, Roster next) throws Problem {
        List<Address> due = without(rule.successors(next.terms()), catchingUp);
        if (due.isEmpty()) return false;
        var request = new Request.CatchUp(history.permitFor(next).orElseThrow(Publication::noPermit));
        return catchingUp.addAll(
                hosts.ask(due, host -> host.ask(request, Response.Done.class)).keySet());
    }

    private static Problem noPermit() {
        return new Problem(
                "This file has no permit to ask the hosts to catch up, which removing one needs, and so does an only host. Earlier versions wrote none.",
                "Run `hollowmere newsroom renew` on the computer that signs, and publish the file `roster` from there.");
    }

    private Set<Address> offer(Roster roster) throws Problem {
        offered = roster.terms().number();
        HostGroup group = groupOf(roster, hosts.network());
        Set<Address> informed = give(roster, group);
        // An only host has no other from which to learn that its roster is the newest.
        if (roster.isSameAs(newest) && roster.terms().hosts().size() == 1) {
            var request = new Request.CatchUp(history.permitFor(roster).orElseThrow(Publication::noPermit));
            var _ = group.askAll(host -> host.ask(request, Response.Done.class));
        }
        return informed;
    }

    /** Without any check of what it replaces. Returns the hosts that show it afterwards. */
    public static Set<Address> give(Roster roster, HostGroup hosts) throws Problem {
        checkInDate(roster, hosts);
        var request = new Request.PutDirectory(new KeyDirectory(roster, List.of()));
        Map<Address, Roster> shown = new LinkedHashMap<>(hosts.askAll(host -> {
            host.ask(request, Response.Done.class);
            return directoryOf(host).directory().roster();
        }));
        Roster theirs = shown.values().stream().reduce(Roster::merge).orElseThrow();
        if (!theirs.isSameAs(roster)) {
            throw new Problem(
                    "The hosts have roster " + theirs.terms().number() + ", which this one does not replace.",
                    "Publish again, to see how they differ.");
        }
        shown.values().removeIf(each -> !each.isSameAs(roster));
        return shown.keySet();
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

    private void checkFormerRetention() throws Problem {
        int today = Days.of(hosts.now());
        if (!history.forgetsRetention(newest, today)) return;
        throw new Problem(
                "The date was ahead when this roster was renewed, so it was not published: it would hide mail that is"
                        + " still stored under an earlier, longer retention.",
                "By the network's clock it is " + LocalDate.ofEpochDay(today)
                        + ". Set the date on the computer that signs, and run `hollowmere newsroom renew` there.");
    }

    /** The hosts may be left with a step for days. Adopting their roster signs each step after it again. */
    private void checkFormerRetention(Roster step, Roster inUse) throws Problem {
        if (!history.forgetsRetention(step, Days.of(hosts.now()))) return;
        throw new Problem(
                "The date was ahead when roster " + step.terms().number()
                        + " was signed. It must be published as a step,"
                        + " but would hide mail that is still stored under an earlier, longer retention.",
                "On the computer that signs, with the right date, " + conflict.onForeign(inUse));
    }

    /** Of the hosts of the newest roster and of the one in use, or of all that may know which that is. */
    private Survey survey() throws Problem {
        while (true) {
            Set<Address> waiting = ConcurrentHashMap.newKeySet();
            try {
                var survey = new Survey(hosts.ask(List.copyOf(asked), host -> question(host, waiting)), hosts.now());
                Optional<Roster> inUse = survey.inUse();
                boolean more = alsoAsk(inUse.isPresent() ? List.of(inUse.get()) : inDate());
                // Nobody is taken to be silent without having been asked.
                if (waiver == Waiver.SILENT_HOSTS) more |= alsoAsk(survey.rosters()) || alsoAsk(after(inUse));
                if (!more) return survey;
            } catch (Problem e) {
                if (alsoAsk(inDate())) continue;
                // Hosts that have nothing but their keys say so until they are given a roster. What else went wrong
                // may be the doing of the very host that is to be removed.
                if (waiting.isEmpty() || e.what().equals(Text.of("problem_stopped"))) throw e;
                return new Survey(Map.of(), hosts.now());
            }
        }
    }

    /** Adds the host to {@code waiting} if it says that it is catching up. */
    private Response.Published question(HostClient host, Set<Address> waiting) throws IOException {
        try {
            Response.Published answer = directoryOf(host);
            alive.add(host.address());
            return answer;
        } catch (HostClient.Refusal | HostClient.BadResponse e) {
            // One whose answer cannot be read may merely run another version.
            alive.add(host.address());
            if (e instanceof HostClient.Refusal refusal && refusal.why == Response.Refusal.CATCHING_UP)
                waiting.add(host.address());
            throw e;
        }
    }

    /** Says whether they name any host that has not been asked. */
    private boolean alsoAsk(List<Roster> rosters) {
        return asked.addAll(rosters.stream()
                .flatMap(roster -> roster.terms().hosts().stream())
                .toList());
    }

    private List<Roster> after(Optional<Roster> roster) throws Problem {
        int number = roster.map(it -> it.terms().number()).orElse(0);
        return inDate().stream().filter(it -> it.terms().number() > number).toList();
    }

    private List<Roster> inDate() throws Problem {
        int today = Days.of(hosts.now());
        return history.newestFirst().stream()
                .filter(roster -> roster.terms().expires() > today)
                .toList();
    }

    /** Another folder's roster counts unless it has been replaced, and its changes count even then. */
    private void checkOwn(Survey survey) throws Problem {
        int replacedBelow =
                survey.inUse().map(roster -> roster.terms().number()).orElse(0);
        Optional<Roster> foreign = survey.rosters().stream()
                .filter(shown ->
                        !newest.follows(shown) || (shown.terms().number() >= replacedBelow && !history.includes(shown)))
                .reduce(Roster::merge);
        if (foreign.isEmpty()) return;
        Roster theirs = survey.inUse().map(foreign.get()::merge).orElse(foreign.get());
        throw new Problem(
                "The hosts have roster " + theirs.terms().number()
                        + ", which this one does not follow from, so it was not published."
                        + changesFrom(theirs.terms()),
                "Use the newest copy of the newsroom's folder. If that is lost, " + conflict.onForeign(theirs));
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

    /** The newest that is safe now. */
    private Optional<Roster> nextStep(RemovalRule rule) throws Problem {
        Roster.Terms theirs = rule.inUse().map(Roster::terms).orElse(null);
        if (theirs == null) return Optional.empty();
        Optional<Roster> next = stepsAfter(theirs)
                .filter(step -> step.terms().number() > offered && allows(rule, step))
                .findFirst();
        if (next.isPresent()) checkFormerRetention(next.get(), rule.inUse().orElseThrow());
        return next;
    }

    /** Newest first. A step must not bring in anyone who was added by mistake and removed again. */
    private Stream<Roster> stepsAfter(Roster.Terms theirs) throws Problem {
        Roster.Terms ours = newest.terms();
        return inDate().stream()
                .filter(step -> step.terms().number() > theirs.number())
                .filter(step ->
                        ours.journalists().containsAll(without(step.terms().journalists(), theirs.journalists())))
                .filter(step -> ours.hosts().containsAll(without(step.terms().hosts(), theirs.hosts())));
    }

    /** No wait helps if the rosters that remove one host at a time are not among the steps. Adopting signs them again. */
    private void checkStepsExist(Roster inUse) throws Problem {
        Roster.Terms theirs = inUse.terms();
        Predicate<Roster> dropsOneAtMost = step -> {
            List<Address> leaving = without(theirs.hosts(), step.terms().hosts());
            return step.terms().number() > theirs.number()
                    && leaving.size() < theirs.hosts().size()
                    && leaving.stream().filter(alive::contains).count() <= 1;
        };
        if (stepsAfter(theirs).anyMatch(dropsOneAtMost)
                || history.newestFirst().stream().noneMatch(dropsOneAtMost)) return;
        checkInDate(newest, hosts); // The network's time may have moved since this began.
        throw new Problem(
                "Roster " + newest.terms().number()
                        + " was not published: hosts leave one at a time, and the rosters in"
                        + " between are out of date, or name a host or a journalist that was removed again.",
                "To sign them anew, on the computer that signs, " + conflict.onForeign(inUse));
    }

    /**
     * Hosts that have only their keys show no roster, and may not even know each other. So before any can leave, they need one
     * that names it. Since nobody knows which was in use, that may name nobody else who has been removed.
     */
    private Optional<Roster> firstStep(Survey survey) throws Problem {
        if (waiver != Waiver.SILENT_HOSTS || !survey.answers().isEmpty() || offered > 0) return Optional.empty();
        Roster.Terms ours = newest.terms();
        Set<Address> leaving = Set.copyOf(without(List.copyOf(alive), ours.hosts()));
        if (leaving.isEmpty() || ours.hostsAddedAt() > survey.time()) return Optional.empty();
        int today = Days.of(survey.time());
        return inDate().stream()
                .filter(step -> leaving.equals(Set.copyOf(without(step.terms().hosts(), ours.hosts()))))
                .filter(step -> ours.journalists().containsAll(step.terms().journalists()))
                .filter(step -> step.terms().hostsAddedAt() <= survey.time())
                .filter(step -> history.upTo(step).listsAllItCan() && !history.forgetsRetention(step, today))
                .findFirst();
    }

    private Problem refusal(Survey survey, RemovalRule rule) throws Problem {
        String refused = "Roster " + newest.terms().number() + " was not published";
        long addedAt = newest.terms().hostsAddedAt();
        if (addedAt > survey.time()) {
            return new Problem(
                    refused + ": it adds a host at "
                            + Instant.ofEpochMilli(addedAt).truncatedTo(ChronoUnit.SECONDS)
                            + ", so the clock of the computer that signs is ahead.",
                    "Publish after that time. If that cannot wait, set the clock, remove that host and add another.");
        }
        if (leavesMailToDoubted(rule, newest)) {
            return new Problem(
                    refused + ": it removes a host whose mail only hosts whose receipts do not count could take over.",
                    "Start any host that has been added, and publish again. If that does not help, add a host, start it, and publish"
                            + " with --force. Then keep the removed host running until it says that it can be switched off.");
        }
        Optional<Roster> inUse = rule.inUse();
        if (inUse.isPresent()) checkStepsExist(inUse.get());
        if (waiver == Waiver.SILENT_HOSTS && survey.answers().isEmpty()) {
            return new Problem(
                    refused
                            + ": it removes a host that still answers, and no host shows a roster under which to copy its mail.",
                    "If they have all lost their disks, publish with --force. Then keep the removed host running until it"
                            + " says that it can be switched off: it forwards its mail meanwhile.");
        }
        if (waiver == Waiver.SILENT_HOSTS) {
            return new Problem(
                    refused + ": it removes a host that still answers, and whose mail the others have not all copied.",
                    "Keep every host running, old and new, and publish again: they go on copying meanwhile. If that host"
                            + " is in other hands, --force removes it now. That loses any mail which only a removed host has.");
        }
        Roster.Terms theirs = survey.inUse().map(Roster::terms).orElse(null);
        if (theirs == null) {
            return new Problem(
                    Text.of("problem_catching_up") + " " + refused + ".",
                    "Start the other hosts, and publish again." + RISKS);
        }
        if (mayHideFork(rule, newest)) return listsTooLittle();
        long heard =
                theirs.hosts().stream().filter(survey.answers()::containsKey).count();
        return new Problem(
                refused + ": it removes a host whose mail the others may not all have copied. The hosts have roster "
                        + theirs.number() + ", and " + heard + " of its "
                        + theirs.hosts().size() + " answered.",
                "Keep every host running, old and new, and publish again once `hollowmere status` says that they have"
                        + " caught up." + RISKS);
    }

    private void pause() throws Problem {
        try {
            Futures.sleep(hosts.network().timeouts().retry());
        } catch (InterruptedIOException _) {
            throw Text.problem("stopped");
        }
    }

    private static Response.Published directoryOf(HostClient host) throws IOException {
        return host.ask(new Request.GetDirectory(0, 0), Response.Published.class);
    }

    private static HostGroup groupOf(Roster roster, RpcTransport network) {
        return new HostGroup(
                network, new Invitation(roster.newsroom(), roster.terms().hosts(), List.of()));
    }
}
