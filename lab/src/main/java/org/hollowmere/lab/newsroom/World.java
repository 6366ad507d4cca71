package org.hollowmere.lab.newsroom;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hollowmere.lab.faults.Log;
import org.hollowmere.lab.machine.Scheduler;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimNetwork;
import org.hollowmere.lab.scenario.SeededRandom;
import org.hollowmere.store.platform.Days;
import org.jspecify.annotations.Nullable;

/** The machines and people of one run. */
final class World {
    final Story story;
    final Scheduler scheduler;
    final SimNetwork network;
    final Log log;
    final Calm calm;
    final Truth truth;
    final Judge judge;
    final SimAdministrator administrator;
    final Stranger stranger;

    /** Those that have been started, and not switched off for good. */
    final List<SimHost> hosts = new ArrayList<>();

    /** With those that have. */
    final List<SimHost> everyHost = new ArrayList<>();

    final List<SimJournalist> journalists = new ArrayList<>();
    final List<SimSource> sources = new ArrayList<>();
    final List<SimMachine> machines = new ArrayList<>();

    /** The hosts once the newsroom had been founded. */
    @Nullable
    HostRuns founders;

    /** An honest host first caught up by a hostile one's word that the group had served, and had had a break. */
    boolean foundingWasSpoilt;

    /** When a removed host was switched off. */
    long switchedOffAt = -1;

    private final SeededRandom random;
    private final Path folder;

    World(Story story, Path folder) {
        this.story = story;
        this.folder = folder;
        random = new SeededRandom(story.seed());
        scheduler = new Scheduler(random.stream("scheduler"));
        log = new Log(scheduler);
        calm = new Calm(scheduler);
        truth = new Truth(this);
        judge = new Judge(this);
        network = new SimNetwork(scheduler, story.line(), random.stream("network"), truth::onRequest);
        administrator = new SimAdministrator(this);
        stranger = new Stranger(this);
    }

    SimMachine newMachine(String name) {
        var machine = new SimMachine(scheduler, name, folder.resolve(name.replace(' ', '-')), random.stream(name));
        machines.add(machine);
        return machine;
    }

    List<Person> people() {
        return Stream.of(List.of(administrator, stranger), journalists, sources)
                .<Person>flatMap(List::stream)
                .toList();
    }

    /** Those of the newest seatings whose disks count. */
    List<SimHost> honestHosts() {
        return hosts.stream().filter(host -> host.isHonest() && !host.removed).toList();
    }

    /** How many hosts that a person may have heard are hostile, or were running after their removal. */
    int untrustedHosts(Person person) {
        return untrustedHosts(person, _ -> true);
    }

    /** Of the removed ones, only those that hold a letter of {@code mail} can have confirmed it. */
    int untrustedHolders(Person person, Mail mail) {
        return untrustedHosts(
                person, host -> mail.letters.stream().anyMatch(host.contents().whole()::contains));
    }

    private int untrustedHosts(Person person, Predicate<SimHost> counts) {
        int removed =
                (int) hosts.stream().filter(host -> host.removed).filter(counts).count();
        return (hasHostileHost() ? 1 : 0) + Math.max(removed, switchedOffAt >= person.startedAt ? 1 : 0);
    }

    boolean hasHostileHost() {
        return !story.lies().isEmpty();
    }

    /** The true day, as it will be after {@code offset}. */
    int day(Duration offset) {
        return Days.of(SimMachine.trueTime(scheduler) + offset.toMillis());
    }

    static <T> T pick(List<T> all, int number) {
        return all.get(number % all.size());
    }
}
