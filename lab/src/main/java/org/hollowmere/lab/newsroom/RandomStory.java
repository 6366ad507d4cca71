package org.hollowmere.lab.newsroom;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.hollowmere.lab.faults.LyingHost;
import org.hollowmere.lab.machine.SimNetwork;
import org.hollowmere.lab.scenario.SeededRandom;
import org.hollowmere.newsroom.format.Manifest;

/**
 * Draws a {@link Story}. Each seed uses only some kinds of fault, so that rare combinations come up often (Groce et al.,
 * "Swarm Testing").
 */
final class RandomStory {
    /** Divisible by every number of hosts, journalists or sources, so that each is as likely. */
    private static final int ANYONE = 60;

    private static final List<Duration> CLOCK_ERRORS =
            List.of(Duration.ofMinutes(50), Duration.ofDays(3), Duration.ofDays(45), Duration.ofDays(400));

    private static final int LONGEST_ABSENCE_DAYS = 730;

    private final RandomGenerator random;

    private RandomStory(long seed, String purpose) {
        random = new SeededRandom(seed).stream(purpose);
    }

    static Story draw(long seed) {
        Story story = new RandomStory(seed, "newsroom story").story(seed);
        return story.with(new RandomStory(seed, "episodes").withEpisodes(story.steps()));
    }

    /** The same story, in which everyone is away for days or years between some steps, whatever they are in the middle of. */
    static Story drawWithAbsences(long seed) {
        Story story = draw(seed);
        return story.with(new RandomStory(seed, "absences").withAbsences(story.steps()));
    }

    private List<Step> withAbsences(List<Step> drawn) {
        var steps = new ArrayList<>(drawn);
        for (int left = random.nextInt(1, 4); left > 0; left--)
            steps.add(random.nextInt(steps.size() + 1), new Step.Skip(24 * logUniform(2, LONGEST_ABSENCE_DAYS)));
        // An upload is too short to be met by chance.
        if (oneIn(2)) {
            Step upload = oneIn(4)
                    ? new Step.Reply(anyone(), anyone(), 4 * Manifest.CHUNK)
                    : new Step.Tip(anyone(), 4 * Manifest.CHUNK, 2, 0);
            steps.addAll(
                    random.nextInt(steps.size() / 2 + 1),
                    List.of(
                            new Step.WaitForPeople(),
                            upload,
                            new Step.Wait(logUniform(500, 20_000)),
                            new Step.Skip(24 * logUniform(2, 40)),
                            new Step.WaitForPeople(),
                            new Step.Skip(24 * logUniform(2, 100))));
        }
        return steps;
    }

    private Story story(long seed) {
        var line = new SimNetwork.Line(Duration.ofMillis(logUniform(20, 500)), logUniform(50_000, 2_000_000));
        List<LyingHost.Lie> lies = oneIn(5) ? lies(seed) : List.of();
        int hosts = random.nextInt(2, 4);
        return new Story(seed, hosts, random.nextInt(1, 4), random.nextInt(1, 4), retention(), line, lies, steps());
    }

    /** Those about losses have their own draws, so that seeds from before there were any keep their steps. */
    private List<LyingHost.Lie> lies(long seed) {
        var lies = new ArrayList<>(some(List.copyOf(EnumSet.range(LyingHost.Lie.FIRST_ANSWER, LyingHost.Lie.DELAY))));
        RandomGenerator own = new SeededRandom(seed).stream("lies about losses");
        for (LyingHost.Lie lie : EnumSet.range(LyingHost.Lie.FALSE_RESTART, LyingHost.Lie.ENDLESS_LISTING)) {
            if (own.nextInt(3) == 0) lies.add(lie);
        }
        return lies;
    }

    private List<Step> steps() {
        List<Supplier<Fault>> faults = some(faults());
        boolean administered = random.nextBoolean();
        int slots = random.nextInt(1, Story.FAULT_SLOTS + 1);
        var steps = new ArrayList<Step>();
        for (int left = random.nextInt(20, 70); left > 0; left--) {
            int percent = random.nextInt(100);
            if (percent < 58) steps.add(conversation());
            else if (percent < 76)
                steps.add(new Step.Begin(random.nextInt(slots), oneOf(faults).get()));
            else if (percent < 86) steps.add(new Step.End(random.nextInt(slots)));
            else if (percent < 90) steps.add(new Step.BackUp(anyone()));
            else if (percent < 93) steps.add(new Step.Skip(logUniform(1, 24 * 12)));
            else if (percent < 95) steps.add(new Step.Junk(logUniform(1, 12)));
            else if (administered) steps.add(administration());
            steps.add(random.nextInt(5) < 2 ? new Step.WaitForPeople() : new Step.Wait(logUniform(20, 90_000)));
        }
        return steps;
    }

    /** What takes several steps in the right order, and would hardly ever be drawn one step at a time. */
    private List<Step> withEpisodes(List<Step> drawn) {
        var steps = new ArrayList<>(drawn);
        if (oneIn(4)) insert(steps, sharedFiles());
        if (oneIn(4)) {
            int journalist = anyone();
            insert(
                    steps,
                    List.of(
                            new Step.BackUpDesk(journalist),
                            new Step.RestoreDesk(journalist),
                            new Step.RestoreDesk(journalist)));
        }
        // The oldest host is replaced each time, so none of the first remains.
        if (oneIn(8)) insert(steps, Collections.nCopies(6, new Step.ChangeHosts(0)));
        if (oneIn(6)) insert(steps, spareFolder());
        if (oneIn(6)) insert(steps, silentHostIsReplaced());
        return steps;
    }

    private List<Step> spareFolder() {
        var steps = new ArrayList<Step>(List.of(new Step.BackUp(1), new Step.Dismiss(anyone())));
        steps.addAll(silenceAndLoseADisk());
        steps.addAll(List.of(new Step.PublishSpare(!oneIn(3)), new Step.End(0), new Step.End(1)));
        if (oneIn(2)) steps.add(new Step.Publish(false));
        return steps;
    }

    private List<Step> silentHostIsReplaced() {
        var steps = new ArrayList<Step>(List.of(new Step.Tip(anyone(), oneIn(3) ? fileBytes() : 0, 1, 0)));
        steps.addAll(silenceAndLoseADisk());
        steps.addAll(Collections.nCopies(random.nextInt(1, 4), new Step.ChangeHosts(0)));
        steps.addAll(List.of(new Step.Publish(oneIn(3)), new Step.End(0), new Step.Publish(false)));
        return steps;
    }

    /** The first host falls silent, and perhaps the third, and then the second loses its disk. */
    private List<Step> silenceAndLoseADisk() {
        var steps = new ArrayList<Step>(List.of(new Step.Begin(0, silence(0))));
        if (oneIn(2)) steps.add(new Step.Begin(1, silence(2)));
        steps.add(new Step.Begin(2, oneIn(2) ? new Fault.OldDisk(1) : new Fault.EmptyDisk(1)));
        return steps;
    }

    private Fault silence(int host) {
        return oneOf(
                List.of(new Fault.Kill(host), new Fault.Pause(host), new Fault.Partition(host, true, true, false)));
    }

    private List<Step> sharedFiles() {
        int source = anyone();
        int journalist = anyone();
        var steps = new ArrayList<Step>(List.of(new Step.InterruptedTip(source, fileBytes())));
        if (!oneIn(3)) {
            steps.add(new Step.Fetch(journalist, 1));
            steps.add(
                    oneIn(3) ? new Step.DeleteThread(journalist, source) : new Step.DeleteOffline(journalist, source));
        }
        steps.add(new Step.Tip(source, fileBytes(), 1, 0));
        return steps;
    }

    /** In their order, with the story going on between them. */
    private void insert(List<Step> steps, List<Step> episode) {
        int place = random.nextInt(steps.size() / 2 + 1);
        for (Step step : episode) {
            steps.addAll(place, List.of(new Step.WaitForPeople(), step));
            place = Math.min(steps.size(), place + 1 + logUniform(1, 24));
        }
    }

    private Step conversation() {
        return switch (random.nextInt(13)) {
            case 0, 1, 2 ->
                new Step.Tip(
                        anyone(), oneIn(3) ? fileBytes() : 0, random.nextInt(1, 3), oneIn(4) ? logUniform(5, 400) : 0);
            case 3, 4, 5 -> new Step.ReadReplies(anyone(), looks(), oneIn(4));
            case 6, 7, 8, 9 -> new Step.Fetch(anyone(), looks());
            case 10, 11 -> new Step.Reply(anyone(), anyone(), oneIn(5) ? fileBytes() : 0);
            default -> new Step.DeleteThread(anyone(), anyone());
        };
    }

    private Step administration() {
        return switch (random.nextInt(4)) {
            case 0 -> new Step.Hire();
            case 1 -> new Step.Dismiss(anyone());
            case 2 -> new Step.Renew(retention());
            default -> new Step.ChangeHosts(anyone());
        };
    }

    private List<Supplier<Fault>> faults() {
        return List.of(
                () -> new Fault.Kill(anyone()),
                () -> new Fault.PowerCut(anyone()),
                () -> new Fault.Crash(anyone(), logUniform(1, 8)),
                () -> new Fault.Pause(anyone()),
                this::partition,
                () -> new Fault.FullDisk(anyoneOrAll(), oneOf(List.of(0, 4, 10, 15))),
                () -> new Fault.OldDisk(anyone()),
                () -> new Fault.EmptyDisk(anyone()),
                this::wrongClock,
                () -> new Fault.PersonCrash(anyone(), random.nextInt(1, 9)),
                () -> new Fault.FullDesk(anyone()));
    }

    private Fault partition() {
        int side = random.nextInt(3);
        return new Fault.Partition(anyone(), side != 0, side != 1, oneIn(4));
    }

    private Fault wrongClock() {
        if (oneIn(6)) return new Fault.NoNetworkTime(anyone());
        Duration ahead = oneOf(CLOCK_ERRORS).multipliedBy(oneIn(3) ? -1 : 1);
        return oneIn(3) ? new Fault.WrongWallClock(anyone(), ahead) : new Fault.WrongNetworkTime(anyoneOrAll(), ahead);
    }

    private int looks() {
        return oneIn(6) ? 3 : 1;
    }

    private int fileBytes() {
        return logUniform(30_000, 4 * Manifest.CHUNK);
    }

    private int retention() {
        return logUniform(2, 40);
    }

    private int anyone() {
        return random.nextInt(ANYONE);
    }

    private int anyoneOrAll() {
        return oneIn(3) ? Fault.ALL : anyone();
    }

    private boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }

    private <T> T oneOf(List<T> all) {
        return all.get(random.nextInt(all.size()));
    }

    /** At least one. */
    private <T> List<T> some(List<T> all) {
        T certain = oneOf(all);
        return all.stream().filter(each -> each == certain || oneIn(3)).toList();
    }

    private int logUniform(int least, int most) {
        return (int) (least * StrictMath.pow((most + 1.0) / least, random.nextDouble()));
    }
}
