package org.hollowmere.mail;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.router.Sleep;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.Timer;
import org.hollowmere.mail.MailFiles.Plan;
import org.hollowmere.mail.box.Drop;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.Verdict;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StorageFailure.Kind;
import org.hollowmere.mail.hosts.HostedDrop;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.mail.send.Outbox;
import org.hollowmere.node.Budget;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A destination that stays up without an application, and keeps messages until one acknowledges them. While it cannot reach
 * its storage it refuses mail, and says so.
 */
public final class Mailbox implements Destination.Listener {
    /** Senders wait this long for it to be loaded, so that they have their refusal within the 45 s of promise 4. */
    private static final long LONGEST_LOADING_MILLIS = 30_000;

    /** A reader's requests wait for the stored labels, and each must be answered within 55 s. */
    private static final long LONGEST_RETRYING_MILLIS = 40_000;

    /** After this it asks whether its hosts are there at all. */
    private static final long SLOW_WRITE_MILLIS = 3_000;

    /** The life of a lease set. With no renewal for so long, another router may have come and gone unnoticed. */
    private static final long ABSENCE_MILLIS = 24_000;

    /** Only a call tells it that a host has been replaced, and it must learn that while one that it knows still runs. */
    private static final long GREETING_MILLIS = 60_000;

    private final Plan plan;
    private final MailLoop loop;
    private final StorageJobs jobs;
    private final BiConsumer<Mailbox, StorageFailure> onTrouble;
    private final FullMailboxWarning fullWarning;
    private final GroupCommit groupCommit;
    private final AckQueue acks;
    private final Sweeps sweeps;
    private final Destination destination;
    private final Timer loadingTimeout;
    private final Timer slowWrite;
    private final Timer greeting;
    private final Sleep sleep;
    private final Runnable stopListening;
    private @Nullable StorageFailure unavailable;
    private @Nullable StorageFailure lastTrouble;
    private boolean isProbing;
    private boolean isCongested;
    private boolean hasBeenAnswered;
    private boolean isWarm;
    private boolean hasLoggedRestore;

    private boolean hasHadTwin;
    private long readerLeftAt;

    /** By the network's time. No two readers have the same. */
    private long readerCameAt;

    private long renewedAt;

    private @Nullable MailboxCursor cursor;

    Mailbox(MailLoop loop, Executor threads, Plan plan, Budget budget, BiConsumer<Mailbox, StorageFailure> onTrouble)
            throws Refused {
        this.plan = plan;
        this.loop = loop;
        this.onTrouble = onTrouble;
        jobs = new StorageJobs(loop, threads, this::onTrouble);
        fullWarning = new FullMailboxWarning(plan.name(), plan.token() != null, loop.timers()::now);
        groupCommit = new GroupCommit(loop, jobs, budget, this::onStored);
        sweeps = new Sweeps(loop, jobs, () -> destination().isReady());
        acks = new AckQueue(loop.whileOnline(), jobs, () -> loop.clock().now(), sweeps::request);
        sleep = loop.sleep();
        destination = loop.destinations()
                .open(plan.keys(), plan.publishes() && (plan.token() == null || !sleep.isEnabled()), this);
        stopListening = sleep.listen(this::onOnline);
        slowWrite = loop.timers().timer(this::onSlowWrite);
        greeting = loop.timers().timer(this::probe);
        renewedAt = loop.wallClock();
        readerLeftAt = loop.timers().now();
        loadingTimeout = loop.timers().after(LONGEST_LOADING_MILLIS, () -> refuseMail(stillLoading()));
    }

    public Destination destination() {
        return destination;
    }

    /** Null unless it has hosts. */
    public @Nullable HostedDrop drop() {
        return store().storage().drop().orElse(null) instanceof HostedDrop drop ? drop : null;
    }

    /** For a reader's letters to other drops. */
    public Outbox newOutbox(Outbox.Host host, Outbox.Listener listener) {
        return new Outbox(host, new Outbox.Sender(plan.keys(), drop(), plan.publishes()), listener);
    }

    public long unbrokenSince() {
        return store().storage().continuity().since();
    }

    /** Present if it has lately been started from a copy. */
    public Optional<String> restoredWarning() {
        return Optional.ofNullable(jobs.store())
                .flatMap(store -> store.storage().continuity().warning(plan.name()));
    }

    public boolean hasReader() {
        return cursor != null;
    }

    public MailboxCursor attach(Reader reader) {
        lastTrouble = unavailable;
        readerCameAt = Math.max(readerCameAt + 1, loop.clock().now());
        cursor = new MailboxCursor(reader, loop, jobs, store().newPass(readerCameAt), acks, sweeps::request);
        cursor.begin();
        return cursor;
    }

    /** For a rival, before it is refused. */
    public void dismissReaderIfGone() {
        if (cursor != null) cursor.reader().leaveIfGone();
    }

    public void detach() {
        if (cursor != null) cursor.end();
        cursor = null;
        readerLeftAt = loop.timers().now();
    }

    /**
     * Finds the labels that earlier readers chose, and that mail still has: at most {@code limit} from the storage, and
     * those of mail on its way there. If the storage keeps failing, the reader is stopped instead.
     */
    public void findReadersLabels(int limit, Consumer<List<String>> found) {
        MailboxCursor asker = Objects.requireNonNull(cursor);
        Timer giveUp = loop.whileOnline().after(LONGEST_RETRYING_MILLIS, () -> {
            if (asker == cursor)
                stopReader(
                        unavailable != null ? unavailable : Objects.requireNonNullElseGet(lastTrouble, this::whySlow));
        });
        Runnable find = () -> findLabelsFor(asker, limit, labels -> {
            giveUp.cancel();
            found.accept(labels);
        });
        // Between a device's calls acks wait, and the labels that they will free only count as ended meanwhile.
        if (sleep.isOnline()) acks.afterPending(find);
        else find.run();
    }

    /** The stream on which messages with this label arrived, if it is still open. */
    public @Nullable Stream liveStream(String label) {
        return groupCommit.liveStream(label);
    }

    /** The newest open stream, but for the one with that label, that a sender who cannot be called began with that key's digest. */
    public @Nullable Stream liveRepeat(byte[] key, String label) {
        Stream newest = groupCommit.liveStreamWithKey(key);
        return Objects.equals(newest, liveStream(label)) ? null : newest;
    }

    /** Whether such a repeat of that stream is open. */
    public boolean wasRepeated(Stream stream) {
        return groupCommit.wasRepeated(stream);
    }

    @Override
    public void onMessage(Stream stream, long seq, Message message, long deadline) {
        Object readersLabel = cursor == null ? null : cursor.reader().labelOf(stream);
        Stream repeated = groupCommit.onMessage(stream, readersLabel, readerCameAt, seq, message, deadline);
        if (repeated != null && cursor != null) cursor.reader().onRepeated(repeated);
        if (unavailable != null) groupCommit.refuseWaiting(Reason.MAILBOX_UNAVAILABLE);
        if (!slowWrite.isSet()) slowWrite.after(SLOW_WRITE_MILLIS);
        onReady(); // A peer has reached it, so it is ready even if no floodfill has lately confirmed that.
    }

    @Override
    public void onReady() {
        if (cursor != null) cursor.reader().onReady();
    }

    @Override
    public void onDuplicate() {
        hasHadTwin = true;
        lookAgain();
    }

    /** It comes with each renewal of the lease set, and so a few times a minute. */
    @Override
    public void onStillReady() {
        if (hasHadTwin || wasAbsent()) lookAgain();
        renewedAt = loop.wallClock();
        hasHadTwin = hasHadTwin && destination.status().duplicated();
        onReady();
    }

    @Override
    public void onPublished(long version) {
        if (cursor != null) cursor.reader().onPublished(version);
    }

    @Override
    public void onDelivered(Stream stream, long seq) {
        if (cursor != null) cursor.reader().onDelivered(stream, seq);
    }

    @Override
    public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
        if (cursor != null) cursor.reader().onFailed(stream, seq, outcome, reason);
    }

    @Override
    public void onRoom(Stream stream) {
        if (cursor != null) cursor.reader().onRoom(stream);
    }

    @Override
    public void onClosed(Stream stream, Reason reason) {
        groupCommit.onClosed(stream);
        if (cursor != null) cursor.reader().onClosed(stream, reason);
    }

    StorageJobs jobs() {
        return jobs;
    }

    public boolean publishes() {
        return plan.publishes();
    }

    Plan plan() {
        return plan;
    }

    /** Whether it need not be opened anew to be there. */
    boolean isAt(Placement wanted) {
        Token token = plan.token();
        return switch (wanted) {
            case Placement.AsBefore(), Placement.Salvage() -> true;
            case Placement.OneCopy() -> token == null;
            case Placement.Publishing(Placement where, boolean publishes) ->
                publishes == plan.publishes() && isAt(where);
            case Placement.Hosts(Token given) -> token != null && token.covers(given);
        };
    }

    void onLoaded(MailStore store) {
        loadingTimeout.cancel();
        unavailable = null;
        jobs.onLoaded(store);
        logRestore();
        jobs.run(loaded -> loaded.storage().newestEpoch(), _ -> {}, _ -> {}); // The first mail needs it.
        probe();
        groupCommit.proceed();
    }

    /** Once it is loaded. */
    MailStore store() {
        return Objects.requireNonNull(jobs.store());
    }

    Optional<String> whyUnavailable() {
        return Optional.ofNullable(unavailable)
                .map(why -> "The mailbox " + plan.name() + " is refusing mail. " + why.getMessage());
    }

    Optional<String> congestionWarning() {
        return Optional.of("The mailbox " + plan.name() + " is slow. "
                        + StorageFailure.congested().getMessage())
                .filter(_ -> isCongested);
    }

    Optional<String> heldUpWarning() {
        return Optional.of("The mailbox " + plan.name()
                        + " has mail that waits, since there is no room to record what is shown. Acknowledge what you have been shown, or "
                        + (plan.token() == null ? "free some space on this disk." : "tell its hosts' operator."))
                .filter(_ -> cursor != null && cursor.isHeldUp());
    }

    Optional<String> refusedDropWarning() {
        return Optional.ofNullable(jobs.store())
                .filter(MailStore::isDropRefused)
                .map(
                        _ -> "The hosts of the mailbox " + plan.name()
                                + " have no room to open its drop, so senders may be told that it does not exist. It keeps trying. Tell their operator.");
    }

    Optional<String> dropWarning() {
        if (cursor == null || !cursor.pass().reading().lacksLetter()) return Optional.empty();
        return Optional.of("The mailbox " + plan.name()
                + " has mail that waits for an earlier message, which no host that answers has shown."
                + " Tell the hosts' operator if this lasts.");
    }

    boolean hasBeenAnswered() {
        return hasBeenAnswered;
    }

    boolean hasHadReaderWithin(long millis) {
        return cursor != null || loop.timers().now() - readerLeftAt < millis;
    }

    FullMailboxWarning fullWarning() {
        return fullWarning;
    }

    /** It waits for the acks that have come. No reader may come before its answer. */
    void checkIsEmpty(Consumer<Boolean> answer, Consumer<StorageFailure> onFailure) {
        Timer giveUp = loop.whileOnline()
                .after(LONGEST_RETRYING_MILLIS, () -> onFailure.accept(unavailable != null ? unavailable : whySlow()));
        Consumer<Runnable> end = then -> {
            if (!giveUp.isSet()) return;
            giveUp.cancel();
            then.run();
        };
        probe();
        acks.afterPending(() -> {
            if (!giveUp.isSet()) return; // A reader may have come since.
            long time = loop.clock().now();
            jobs.run(
                    store -> store.isEmpty(time),
                    isEmpty -> end.accept(() -> answer.accept(isEmpty)),
                    failure -> end.accept(() -> onFailure.accept(failure)));
        });
    }

    /** Goes offline. The action follows once its storage is no longer in use. */
    void close(Runnable then) {
        loadingTimeout.cancel();
        slowWrite.cancel();
        greeting.cancel();
        sweeps.stop();
        stopListening.run();
        groupCommit.stop();
        destination.close();
        jobs.stop(then);
    }

    void stopReader(StorageFailure why) {
        if (cursor == null) return;
        cursor.end();
        cursor.reader().onStopped(why);
    }

    private void findLabelsFor(MailboxCursor asker, int limit, Consumer<List<String>> found) {
        if (asker != cursor) return;
        if (unavailable != null) { // What is known here cannot be acknowledged.
            loop.timers().after(StorageJobs.RETRY_MILLIS / 4, () -> findLabelsFor(asker, limit, found));
            return;
        }
        List<String> queued = groupCommit.queuedReadersLabels();
        boolean mayCall = sleep.isOnline() || !isWarm;
        StorageJobs.Job<List<String>> job = store -> {
            if (mayCall) store.setDropOpen(true); // Otherwise the next call does.
            return asker.pass().readersLabels(limit, mayCall);
        };
        Consumer<List<String>> onFound = labels -> {
            labels.addAll(queued);
            if (store().isDropRefused()) sweeps.request();
            if (asker == cursor) found.accept(labels);
        };
        Consumer<StorageFailure> retry =
                _ -> loop.timers().after(StorageJobs.RETRY_MILLIS, () -> findLabelsFor(asker, limit, found));
        if (isWarm) jobs.runNow(job, onFound, retry);
        else jobs.run(job, onFound, retry);
    }

    /** With no reader it only greets its hosts, or its guards could tell when an application runs. */
    private void onOnline() {
        jobs.onOnline();
        if (cursor != null) cursor.poll();
        else if (jobs.store() != null) probe();
    }

    private void onTrouble(StorageFailure failure) {
        if (failure.kind() != Kind.LATE && failure.kind() != Kind.OVER_QUOTA) lastTrouble = failure;
        if (failure.kind() == Kind.UNAVAILABLE) probe();
        onTrouble.accept(this, failure);
    }

    /** A device that sleeps is always absent, and cannot afford to list everything again. */
    private boolean wasAbsent() {
        return !sleep.isEnabled() && Math.abs(loop.wallClock() - renewedAt) > ABSENCE_MILLIS;
    }

    /** Another router may have stored or acknowledged mail. */
    private void lookAgain() {
        if (cursor != null) cursor.poll();
    }

    private void onSlowWrite() {
        if (!groupCommit.isWaiting()) return;
        if (jobs.store() != null) probe();
        slowWrite.after(SLOW_WRITE_MILLIS);
    }

    private void refuseMail(StorageFailure why) {
        unavailable = why;
        isCongested = false;
        groupCommit.refuseWaiting(Reason.MAILBOX_UNAVAILABLE);
    }

    /** Finds out whether the storage answers. Only this decides that, since any other work may just be slow. */
    private void probe() {
        if (isProbing || jobs.isStopped()) return;
        isProbing = true;
        jobs.run(
                store -> {
                    store.storage().probe();
                    return store;
                },
                _ -> {
                    isProbing = false;
                    onNotAway(false);
                    if (!hasBeenAnswered) warmUp();
                    hasBeenAnswered = true;
                    if (plan.token() != null && !sleep.isEnabled() && !jobs.isStopped())
                        greeting.after(GREETING_MILLIS);
                },
                failure -> {
                    if (failure.kind() == Kind.CONGESTED) onNotAway(true);
                    else refuseMail(failure);
                    loop.timers().after(StorageJobs.RETRY_MILLIS, () -> {
                        isProbing = false;
                        probe();
                    });
                });
    }

    private void warmUp() {
        jobs.run(Mailbox::warmUp, _ -> onWarm(), _ -> sweeps.begin());
    }

    private static boolean warmUp(MailStore store) throws StorageFailure {
        store.warmUp();
        Drop drop = store.storage().drop().orElse(null);
        if (drop != null) drop.openIfShut();
        return true;
    }

    private void onWarm() {
        isWarm = true;
        sweeps.begin();
        if (store().awaitsThirdHost() || store().isDropRefused()) sweeps.request();
        if (!hasLoggedRestore) logRestore();
    }

    /** A storage may know of it only once something has been read. */
    private void logRestore() {
        Optional<String> warning = restoredWarning();
        warning.ifPresent(LoggerFactory.getLogger("mail")::warn);
        hasLoggedRestore = warning.isPresent();
    }

    private void onNotAway(boolean congested) {
        unavailable = null;
        isCongested = congested;
        if (lastTrouble != null && lastTrouble.kind() == Kind.UNAVAILABLE) lastTrouble = null;
    }

    private StorageFailure whySlow() {
        return store().storage().isRemote() ? StorageFailure.congested() : stillLoading();
    }

    private void onStored(List<Verdict> verdicts) {
        fullWarning.note(verdicts);
        if (verdicts.contains(Verdict.OVER_QUOTA) || verdicts.contains(Verdict.DISK_FULL)) sweeps.request();
        if (cursor != null) cursor.onNews();
    }

    private static StorageFailure stillLoading() {
        return new StorageFailure(Kind.UNAVAILABLE, "Its mail is still being loaded.", "Try again later.");
    }
}
