package org.hollowmere.mail;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.mail.MailFiles.Plan;
import org.hollowmere.mail.box.MailStorage;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StorageFailure.Kind;
import org.hollowmere.mail.file.FileConverter;
import org.hollowmere.mail.file.ScratchSpace;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.mail.send.Callers;
import org.hollowmere.node.Budget;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.Worker;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A router's mailboxes, by name. A mailbox gets its tunnels first and its files after that, so one that is refused leaves
 * nothing, and one that is slow to load keeps its place and can say so. For the router's thread.
 */
public final class Mailboxes {
    private static final Logger LOG = LoggerFactory.getLogger("mail");
    private static final long RETRY_MILLIS = 10_000;
    private static final long TRIAL_MILLIS = 20_000;
    private static final long WARN_EVERY_MILLIS = 60_000;

    /** A request on one connection can be read before the earlier end of another. */
    private static final long READER_LEAVES_WITHIN_MILLIS = 1_000;

    /** The name is online as a plain destination, or has a reader. */
    public static final class InUse extends Exception {
        private static final long serialVersionUID = 1;
    }

    /** The mailbox holds mail that has had its receipt, and that no reader has acknowledged. */
    public static final class NotEmpty extends Exception {
        private static final long serialVersionUID = 1;
    }

    private final MailLoop loop;
    private final DataDirectory directory;
    private final MailFiles files;
    /** Keeps requests in the order in which they came. */
    private final Worker planner;
    /** No mailbox waits for another's disk or hosts. */
    private final Worker workers;

    private final Budget unsynced;
    // Bounded by the router's limit on tunnels, which limits its destinations.
    private final Map<String, Mailbox> online = new TreeMap<>();
    private final Map<String, Problem> problems = new TreeMap<>();
    /** Those that will be tried again, each with the stamp of a file that is not worth a try. */
    private final Map<String, String> failedStamps = new TreeMap<>();
    /** The mailboxes that are being loaded or closed, each with the later requests to open it. */
    private final Map<String, List<Runnable>> busy = new TreeMap<>();
    /** Those for which a request to delete is at work, each with the later requests to open it. No reader may come meanwhile. */
    private final Map<String, List<Opening>> deleting = new TreeMap<>();

    private final Set<MailStore> openStores = ConcurrentHashMap.newKeySet();
    private long nextWarning = Long.MIN_VALUE;

    public Mailboxes(
            RouterLoop router, DataDirectory directory, long quotaBytes, Budget unsynced, FileConverter converter) {
        this(
                new MailLoop.OfRouter(router),
                new Worker("mail-planner", router),
                Worker.sideBySide("mail", router),
                directory,
                quotaBytes,
                unsynced,
                converter);
    }

    public Mailboxes(
            MailLoop loop,
            Worker planner,
            Worker workers,
            DataDirectory directory,
            long quotaBytes,
            Budget unsynced,
            FileConverter converter) {
        this.unsynced = unsynced;
        this.loop = loop;
        this.directory = directory;
        files = new MailFiles(directory, quotaBytes, converter, name -> loop.execute(() -> saveLater(name)));
        this.planner = planner;
        this.workers = workers;
    }

    /**
     * Before the router's thread starts, so that no application can take their place: reopens the mailboxes on disk. One
     * that fails is reported, and does not stop the others.
     */
    public void restore() throws Problem {
        for (String name : directory.mailboxNames()) {
            Consumer<Exception> onFailure = failure -> onNotRestored(name, MailFiles.NO_FILE, failure);
            try {
                start(files.plan(name, Placement.AS_BEFORE), _ -> {}, onFailure);
            } catch (Problem | Placement.Unsuitable e) {
                onFailure.accept(e);
            }
        }
        for (String name : directory.mailboxesWithoutTheirFile()) {
            report(
                    name,
                    files.lostFile(
                            name,
                            "Stop the router before you put a backup there. Opening the mailbox starts it empty."));
            retryLater(name, MailFiles.NO_FILE);
        }
    }

    /**
     * Makes the mailbox if need be. A failure is a {@link Problem}, {@link StorageFailure}, {@link Placement.Unsuitable},
     * {@link Refused} or {@link InUse}.
     */
    public void open(String name, Placement wanted, Consumer<Mailbox> onOpen, Consumer<Exception> onFailure) {
        Runnable again = () -> open(name, wanted, onOpen, onFailure);
        if (deleting.containsKey(name)) {
            deleting.get(name).add(new Opening(again, onFailure));
            return;
        }
        Mailbox mailbox = online.get(name);
        if (mailbox != null && !busy.containsKey(name) && mailbox.isAt(wanted)) {
            onOpen.accept(mailbox);
            return;
        }
        planner.run(
                () -> files.plan(name, wanted),
                plan -> {
                    Mailbox current = online.get(name);
                    if (deleting.containsKey(name)) again.run();
                    else if (busy.containsKey(name)) busy.get(name).add(again);
                    else if (current == null) start(plan, onOpen, onFailure);
                    else if (current.isAt(wanted)) onOpen.accept(current);
                    else if (current.hasReader()) onFailure.accept(new InUse());
                    else
                        takeOffline(
                                current,
                                _ -> {},
                                _ -> start(plan, onOpen, failure -> {
                                    restore(name, MailFiles.NO_FILE);
                                    onFailure.accept(failure);
                                }));
                },
                onFailure);
    }

    /**
     * Takes a mailbox offline for good, and deletes its files; its keys stay. One that has a reader or holds mail is
     * left as it is, and the failure is {@link InUse} or {@link NotEmpty}.
     */
    public void delete(String name, Runnable onDeleted, Consumer<Exception> onFailure) {
        Mailbox mailbox = online.get(name);
        if (mailbox == null || !mailbox.hasReader()) deleteNow(name, onDeleted, onFailure);
        else loop.timers().after(READER_LEAVES_WITHIN_MILLIS, () -> deleteNow(name, onDeleted, onFailure));
    }

    private void deleteNow(String name, Runnable onDeleted, Consumer<Exception> onFailure) {
        Mailbox mailbox = online.get(name);
        if (mailbox == null || busy.containsKey(name)) {
            onFailure.accept(new Problem("No mailbox of that name is online.", "`hollowmere status` lists them."));
        } else if (mailbox.hasReader() || deleting.containsKey(name)) {
            onFailure.accept(new InUse());
        } else {
            var waiting = new ArrayList<Opening>();
            deleting.put(name, waiting);
            Consumer<Runnable> end = answer -> {
                deleting.remove(name);
                answer.run();
                waiting.forEach(it -> it.again.run());
            };
            Consumer<Exception> refuse = failure -> end.accept(() -> onFailure.accept(failure));
            mailbox.checkIsEmpty(
                    isEmpty -> {
                        if (!isEmpty) refuse.accept(new NotEmpty());
                        else if (mailbox.hasReader() || online.get(name) != mailbox) refuse.accept(new InUse());
                        else deleteEmpty(mailbox, () -> end.accept(onDeleted), refuse);
                    },
                    failure -> {
                        // After a second wait for the hosts, their replies would be late.
                        boolean hasWaited = failure.kind() == Kind.UNAVAILABLE || failure.kind() == Kind.CONGESTED;
                        List<Opening> told = hasWaited ? List.copyOf(waiting) : List.of();
                        waiting.removeAll(told);
                        refuse.accept(failure);
                        told.forEach(it -> it.onFailure.accept(failure));
                    });
        }
    }

    /** Such a mailbox may have no file yet, or no destination, but its name is taken. */
    public boolean isLoading(String name) {
        return busy.containsKey(name);
    }

    public List<String> names() {
        return online.keySet().stream().filter(name -> !busy.containsKey(name)).toList();
    }

    /** Why mailboxes are offline, or refuse all mail. */
    public List<String> problems() {
        var all = new ArrayList<>(
                problems.values().stream().map(Mailboxes::describe).toList());
        for (Mailbox mailbox : online.values()) mailbox.whyUnavailable().ifPresent(all::add);
        return all;
    }

    /** The {@link #problems}, and which mailboxes are slow, have recently had no room, or were started from a copy. */
    public List<String> warnings() {
        var warnings = new ArrayList<>(problems());
        for (String name : files.unsavedNames())
            warnings.add("The token of the mailbox " + name
                    + " is not saved yet, so a restart would forget it. Check that the disk has free space.");
        for (Mailbox mailbox : online.values()) {
            mailbox.fullWarning().warning().ifPresent(warnings::add);
            mailbox.congestionWarning().ifPresent(warnings::add);
            mailbox.refusedDropWarning().ifPresent(warnings::add);
            mailbox.dropWarning().ifPresent(warnings::add);
            mailbox.heldUpWarning().ifPresent(warnings::add);
            mailbox.restoredWarning().ifPresent(warnings::add);
        }
        return warnings;
    }

    /** After the router's thread has ended. Nothing that was confirmed depends on this. */
    public void close(Duration timeout) throws InterruptedException {
        for (MailStore store : openStores) workers.run(store::close, _ -> {});
        if (!planner.finish(timeout) || !workers.finish(timeout)) LOG.debug("A mailbox was still at work");
        else openStores.forEach(MailStore::close);
    }

    /** A file that seems damaged may be half a backup, or be replaced by one, so it is tried again once it has changed. */
    private void restore(String name, String stamp) {
        open(name, Placement.AS_BEFORE, _ -> {}, failure -> onNotRestored(name, stamp, failure));
    }

    private void onNotRestored(String name, String stamp, Exception failure) {
        report(name, new Problem("The mailbox " + name + " is offline.", describe(failure)));
        boolean lasts = failure instanceof Problem || StorageFailure.is(failure, Kind.DAMAGED);
        retryLater(name, lasts ? stamp : MailFiles.NO_FILE);
    }

    private void retryLater(String name, String failedStamp) {
        if (failedStamps.put(name, failedStamp) != null) return;
        Runnable look = () -> planner.run(
                () -> files.stamp(name), stamp -> retry(name, stamp), _ -> retryLater(name, takeFailedStamp(name)));
        loop.timers().after(RETRY_MILLIS, look);
    }

    private void retry(String name, Optional<String> stamp) {
        String failedStamp = takeFailedStamp(name);
        if (stamp.isEmpty()) problems.remove(name); // It has been deleted meanwhile.
        else if (stamp.get().equals(MailFiles.NO_FILE) || stamp.get().equals(failedStamp))
            retryLater(name, stamp.get());
        else restore(name, stamp.get());
    }

    private String takeFailedStamp(String name) {
        return Objects.requireNonNull(failedStamps.remove(name));
    }

    private void saveLater(String name) {
        loop.timers()
                .after(
                        RETRY_MILLIS,
                        () -> planner.run(
                                () -> files.saveAgain(name),
                                isSaved -> {
                                    if (!isSaved) saveLater(name);
                                },
                                _ -> saveLater(name)));
    }

    private void start(Plan plan, Consumer<Mailbox> onOpen, Consumer<Exception> onFailure) {
        if (loop.destinations().isOpen(plan.keys())) {
            onFailure.accept(new InUse());
            return;
        }
        Callers.Caller caller = null;
        try {
            if (plan.token() != null) caller = loop.newCaller();
            var mailbox = new Mailbox(loop, workers, plan, unsynced.share(32 << 20), this::onTrouble);
            online.put(plan.name(), mailbox);
            load(mailbox, caller, onOpen, onFailure);
        } catch (Refused e) {
            if (caller != null) caller.hangUp().run();
            onFailure.accept(e);
        }
    }

    private void load(
            Mailbox mailbox, Callers.@Nullable Caller caller, Consumer<Mailbox> onOpen, Consumer<Exception> onFailure) {
        Plan plan = mailbox.plan();
        Token token = plan.token();
        Callable<MailStore> loading = () -> {
            ScratchSpace index = files.indexSpaceOf(plan);
            MailStorage storage = token == null || caller == null
                    ? files.openOneCopy(plan)
                    : files.openHosted(plan, token, caller.network(), caller.hangUp());
            var store = new MailStore(storage, index::newRows);
            openStores.add(store);
            return store;
        };
        var waiting = new ArrayList<Runnable>();
        busy.put(plan.name(), waiting);
        workers.run(
                loading,
                store -> {
                    busy.remove(plan.name());
                    problems.remove(plan.name());
                    mailbox.onLoaded(store);

                    if (token != null) loop.timers().after(TRIAL_MILLIS, () -> endTrial(mailbox));
                    else new MoveCleanup(loop, files, mailbox).begin();
                    // The newest first, since it may have been started in place of an earlier one that hangs.
                    waiting.reversed().forEach(Runnable::run);
                    onOpen.accept(mailbox);
                },
                failure -> {
                    busy.remove(plan.name());
                    online.remove(plan.name());
                    mailbox.close(() -> {});
                    if (caller != null) caller.hangUp().run();
                    onFailure.accept(failure);
                    waiting.forEach(Runnable::run);
                });
    }

    /** A new mailbox whose hosts have never answered has no files. It stays up to say so, for as long as somebody asks for it. */
    private void endTrial(Mailbox mailbox) {
        if (online.get(mailbox.plan().name()) != mailbox || mailbox.hasBeenAnswered()) return;
        planner.run(
                () -> files.exists(mailbox.plan().name()),
                exists -> {
                    if (exists || online.get(mailbox.plan().name()) != mailbox || mailbox.hasBeenAnswered()) return;
                    if (mailbox.hasHadReaderWithin(TRIAL_MILLIS))
                        loop.timers().after(RETRY_MILLIS, () -> endTrial(mailbox));
                    else takeOffline(mailbox, _ -> {}, _ -> {});
                },
                _ -> {});
    }

    private void deleteEmpty(Mailbox mailbox, Runnable onDeleted, Consumer<Exception> onFailure) {
        String name = mailbox.plan().name();
        long time = loop.clock().now();
        LastWork erase = store -> {
            store.setDropOpen(false);
            if (!store.isEmpty(time)) throw new NotEmpty(); // A batch may have been stored since the first look.
            store.eraseLeftovers();
            store.close();
            files.delete(name);
        };
        takeOffline(mailbox, erase, failure -> {
            if (failure == null) {
                onDeleted.run();
            } else {
                restore(name, MailFiles.NO_FILE);
                onFailure.accept(failure);
            }
        });
    }

    private record Opening(Runnable again, Consumer<Exception> onFailure) {}

    @FunctionalInterface
    private interface LastWork {
        void run(MailStore store) throws Exception;
    }

    /** {@code then} gets the failure of the last work, if any. Nobody opens the mailbox before that. */
    private void takeOffline(Mailbox mailbox, LastWork last, Consumer<@Nullable Exception> then) {
        String name = mailbox.plan().name();
        var waiting = new ArrayList<Runnable>();
        online.remove(name);
        busy.put(name, waiting);
        Consumer<@Nullable Exception> end = failure -> {
            busy.remove(name);
            then.accept(failure);
            waiting.forEach(Runnable::run);
        };
        MailStore store = mailbox.store();
        mailbox.close(() -> workers.run(
                () -> {
                    try (store) {
                        last.run(store);
                    }
                    return openStores.remove(store);
                },
                _ -> end.accept(null),
                failure -> {
                    openStores.remove(store);
                    end.accept(failure);
                }));
    }

    private void onTrouble(Mailbox mailbox, StorageFailure failure) {
        String name = mailbox.plan().name();
        boolean isDamage = failure.kind() == Kind.DAMAGED;
        if (isDamage || mailbox.store().hasFailed()) {
            report(name, failure.problem());
            var stamp = new AtomicReference<>(MailFiles.NO_FILE);
            LastWork takeStamp = store -> {
                store.close();
                if (isDamage) files.stamp(name).ifPresent(stamp::set);
            };
            takeOffline(mailbox, takeStamp, _ -> retryLater(name, Objects.requireNonNull(stamp.get())));
            mailbox.stopReader(failure);
        } else if (failure.kind() != Kind.OVER_QUOTA && loop.timers().now() >= nextWarning) {
            nextWarning = loop.timers().now() + WARN_EVERY_MILLIS;
            LOG.warn("The mailbox {} is in trouble. {}", name, failure.getMessage());
        }
    }

    private void report(String name, Problem problem) {
        if (problems.put(name, problem) == null) LOG.error("{}", describe(problem));
    }

    private static String describe(Exception failure) {
        boolean noTunnels = failure instanceof Refused refused && refused.reason() == Reason.NO_CAPACITY;
        return noTunnels
                ? "It needs more than --max-addresses or --max-tunnels allows."
                : String.valueOf(failure.getMessage());
    }
}
