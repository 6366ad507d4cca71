package org.hollowmere.lab.newsroom;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.lab.faults.Log;
import org.hollowmere.lab.history.Scratch;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimProcess;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.HostStatus;

/** Sets a newsroom up, takes a {@link Story}'s steps, ends every fault, and checks that all is well again. */
final class StoryRun {
    private static final List<String> NAMES = List.of("Ada", "Ben", "Cy", "Di", "Eve");
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** An upload outlasts an outage of half an hour, and a tip has up to three of them, twice. */
    private static final Duration LONGEST_COMMAND = Duration.ofHours(4);

    /** For the hosts to copy from each other, and for their warnings to clear. */
    private static final Duration RECOVERY = Duration.ofMinutes(6);

    private final World world;
    private final FaultInjector faults;

    private StoryRun(World world) {
        this.world = world;
        faults = new FaultInjector(world);
    }

    static Log run(Story story) throws IOException, InterruptedException {
        try (var scratch = Scratch.inMemory()) {
            Path folder = scratch.resolve("run");
            var world = new World(story, folder);
            SimProcess director =
                    new SimMachine(world.scheduler, "director", folder, new SplittableRandom(story.seed())).launch();
            director.start(new StoryRun(world)::direct);
            for (Throwable thrown : world.scheduler.run()) {
                List<StackTraceElement> top =
                        Arrays.stream(thrown.getStackTrace()).limit(4).toList();
                world.log.check(Rule.RUNS, false, "a task", "threw " + thrown + " at " + top);
            }
            for (SimHost host : world.hosts) host.close();
            return world.log;
        }
    }

    private void direct() {
        try {
            setUp();
            for (Step step : world.story.steps()) {
                take(step);
                world.truth.audit();
                world.truth.checkGrace();
                world.administrator.switchOffFormerHosts();
            }
            recover();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            world.machines.forEach(SimMachine::kill);
        }
    }

    private void setUp() throws IOException {
        world.administrator.found();
        awaitPeople(LONGEST_COMMAND);
        for (int i = 0; i < world.story.sources(); i++) {
            Seed secret = Seed.generate(Platform.current().random());
            var keys = new SourceKeys(world.administrator.invitation().newsroom(), secret);
            world.sources.add(new SimSource(world, i, keys));
        }
        for (int i = 0; i < world.story.journalists(); i++) newJournalist();
        world.administrator.hire(world.journalists);
        awaitPeople(LONGEST_COMMAND);
        world.journalists.forEach(each -> each.fetch(1));
        awaitPeople(LONGEST_COMMAND);
        for (SimHost host : world.hosts) host.backUp();
        world.founders = HostRuns.of(world);
        world.foundingWasSpoilt = world.hasHostileHost()
                && world.honestHosts().stream()
                        .anyMatch(host -> host.standing()
                                .filter(it -> it.unbrokenSince() > 0)
                                .isPresent());
        if (world.foundingWasSpoilt)
            world.log.count("counted apart: a hostile host made the founding look like a loss");
    }

    private void take(Step step) throws IOException {
        SimAdministrator administrator = world.administrator;
        switch (step) {
            case Step.Tip tip -> source(tip.source()).tip(tip);
            case Step.InterruptedTip(int who, int fileBytes) -> source(who).interruptTip(fileBytes);
            case Step.ReadReplies read -> source(read.source()).readReplies(read);
            case Step.Fetch(int who, int looks) -> journalist(who).fetch(looks);
            case Step.Reply(int who, int thread, int fileBytes) ->
                journalist(who).reply(thread, fileBytes);
            case Step.DeleteThread(int who, int thread) -> journalist(who).deleteThread(thread, true);
            case Step.DeleteOffline(int who, int thread) -> journalist(who).deleteThread(thread, false);
            case Step.BackUpDesk(int who) -> journalist(who).backUp();
            case Step.RestoreDesk(int who) -> journalist(who).restore();
            case Step.Hire() -> {
                if (world.journalists.size() < NAMES.size()) administrator.hire(List.of(newJournalist()));
            }
            case Step.Dismiss(int who) -> administrator.dismiss(who);
            case Step.Renew(int retentionDays) -> administrator.renew(retentionDays);
            case Step.ChangeHosts(int host) -> administrator.changeHosts(host);
            case Step.PublishSpare(boolean acceptLoss) -> administrator.publishSpare(acceptLoss);
            case Step.Publish(boolean acceptLoss) -> administrator.publishAgain(acceptLoss);
            case Step.Junk(int letters) -> world.stranger.sendJunk(letters);
            case Step.BackUp(int number) -> {
                SimHost host = World.pick(world.hosts, number);
                world.log.note(
                        host.machine.name(),
                        "is backed up, with "
                                + world.truth.all(mail -> mail.letters.stream()
                                        .anyMatch(host.contents().whole()::contains)));
                host.backUp();
            }
            case Step.Begin(int slot, Fault fault) -> faults.begin(slot, fault);
            case Step.End(int slot) -> faults.end(slot);
            case Step.Wait(int millis) -> Futures.sleep(Duration.ofMillis(millis));
            case Step.WaitForPeople() -> awaitPeople(PATIENCE);
            case Step.Skip(int hours) -> {
                world.log.note("", hours + " hours pass");
                world.scheduler.skip(Duration.ofHours(hours));
                world.calm.onInterruption();
            }
        }
    }

    private void recover() throws IOException {
        for (int slot = 0; slot < Story.FAULT_SLOTS; slot++) faults.end(slot);
        world.hosts.forEach(SimHost::start);
        world.log.note("", "the faults have ended");
        finish(() -> {});
        Futures.sleep(PATIENCE);
        renew();
        Futures.sleep(PATIENCE);
        reopen();
        renew();
        List<SimJournalist> employed = world.journalists.stream()
                .filter(each -> world.administrator.employs(each.name))
                .toList();
        Futures.sleep(RECOVERY);
        world.administrator.switchOffFormerHosts();
        finish(() -> employed.forEach(each -> each.fetch(1)));
        Futures.sleep(PATIENCE);

        world.log.note("", "the final checks begin");
        world.judge.expectRecovery();
        world.judge.checkHosts();
        world.truth.checkGrace();
        finish(() ->
                world.sources.forEach(source -> source.readReplies(new Step.ReadReplies(source.thread, 1, false))));
        finish(() -> source(0).tip(new Step.Tip(0, 0, 1, 0)));
        Futures.sleep(Duration.ofSeconds(10));
        finish(() -> employed.forEach(each -> each.fetch(1)));
        world.truth.audit();
    }

    private void renew() {
        finish(() ->
                world.administrator.renew(world.administrator.roster().terms().retentionDays()));
    }

    /**
     * Does what the operators of hosts that still do not serve are told to. A hostile host can keep them from catching up, and in a
     * group of two nothing works without it. */
    private void reopen() throws IOException {
        SimHost first = world.everyHost.getFirst();
        boolean hasTwoOthers =
                world.honestHosts().stream().filter(SimHost::serves).count() >= 2;
        if (!first.isHonest() && !first.removed && !hasTwoOthers) {
            world.log.count("counted apart: a hostile host closed the newsroom until it was removed");
            finish(() -> world.administrator.replace(first, Leaving.SEIZED));
            world.administrator.switchOffFormerHosts();
            Futures.sleep(PATIENCE);
        }
        if (world.honestHosts().stream().noneMatch(host -> host.says(HostStatus.Warning.CLOSED))) return;
        world.log.count("losses that the administrator had to accept");
        finish(() -> world.administrator.publishAgain(true));
    }

    private void finish(Runnable commands) {
        commands.run();
        world.log.check(Rule.RUNS, awaitPeople(LONGEST_COMMAND), "a command", "does not end");
    }

    /** Says whether all are done. */
    private boolean awaitPeople(Duration limit) {
        try {
            var all = world.people().stream().map(Person::done).toArray(CompletableFuture<?>[]::new);
            Futures.await(CompletableFuture.allOf(all), limit);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private SimJournalist newJournalist() throws IOException {
        var journalist = new SimJournalist(world, NAMES.get(world.journalists.size()));
        world.journalists.add(journalist);
        journalist.makeDesk();
        Futures.await(journalist.done(), LONGEST_COMMAND);
        return journalist;
    }

    private SimSource source(int number) {
        return World.pick(world.sources, number);
    }

    private SimJournalist journalist(int number) {
        return World.pick(world.journalists, number);
    }
}
