package org.hollowmere.mail.hosts;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StorageFailure.Kind;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.HostChannel;
import org.hollowmere.store.client.Index;
import org.hollowmere.store.client.Page;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.client.Slice;
import org.hollowmere.store.client.Watch;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.rpc.RpcTransport;
import org.jspecify.annotations.Nullable;

/** A mailbox's calls to its hosts, and what it may conclude from their answers or their silence. Any thread may use it. */
final class HostCalls implements AutoCloseable {
    static final byte[] NO_CREDENTIAL = {};

    /** With the time that a router takes to start, a closed group is known within the 45 s of promise 4. */
    private static final int RETRIES_OF_PATIENCE = 25;

    /** With the lines that name its records, it is a short response. */
    private static final int SHORT_PAGE_BYTES = RpcTransport.SHORT_BYTES * 3 / 4;
    /** Longer pages are asked for only while they come quickly. */
    private static final int FULL_PAGE_BYTES = 256 << 10;

    private record LastPage(long endedAt, int nextBytes) {}

    @FunctionalInterface
    private interface Call<T> {
        T make(Patience patience) throws IOException;
    }

    private final RpcTransport network;

    /**
     * Hosts answer a stream's requests in order, so short calls, long writes and long reads each have their own. A congested
     * router starts one stream to a peer at a time, so every read begins with a short call, whose stream new mail needs.
     */
    private final GroupClient shortCalls;

    private final GroupClient longWrites;
    private final GroupClient longReads;
    private final WriteCombiner shortWrites;
    private final Consumer<Token> onAnswered;
    private final Duration patience;
    private volatile Token token;
    private volatile long unbrokenSince;
    private volatile boolean isClosed;
    private volatile CompletableFuture<Void> nextConfirmation = new CompletableFuture<>();
    private volatile @Nullable LastPage lastPage;
    private volatile @Nullable Long fullPageLaggedAt;
    private volatile int fullPageBytes = FULL_PAGE_BYTES;
    private volatile boolean wasSlow;
    private volatile boolean hasAnswered;

    HostCalls(RpcTransport network, Token token, Consumer<Token> onAnswered) {
        var format = new MailFormat(token.group());
        shortCalls = new GroupClient(network, format, token.view(), List.of());
        longWrites = new GroupClient(network, format, token.view(), List.of());
        longReads = new GroupClient(network, format, token.view(), List.of());
        shortWrites = new WriteCombiner(shortCalls::write, Platform.current()::nanoTime);
        this.network = network;
        this.token = token;
        this.onAnswered = onAnswered;
        patience = network.timeouts().retry().multipliedBy(RETRIES_OF_PATIENCE);
    }

    List<Address> addresses() {
        return token.view().hosts();
    }

    boolean isDonor(Address host) {
        return host.equals(longReads.donor());
    }

    boolean hasUnheardHost() {
        return addresses().stream().anyMatch(host -> network.silenceOf(host).isEmpty());
    }

    long unbrokenSince() {
        return unbrokenSince;
    }

    boolean isCongested() {
        return shortWrites.isCongested();
    }

    long networkTime() throws StorageFailure {
        return call(_ -> network.now(), patience);
    }

    long surelyPast() throws StorageFailure {
        return call(_ -> network.surelyPast(), patience);
    }

    /**
     * A write that is on its way shows as much as a greeting behind it would. After a probe that found the hosts slow, the
     * silence that it has seen counts toward the next one's patience. For one thread at a time.
     */
    void probe() throws StorageFailure {
        CompletableFuture<Void> confirmed = nextConfirmation;
        Duration limit =
                wasSlow ? Collections.max(List.of(network.timeouts().retry(), patience.minus(silence()))) : patience;
        wasSlow = false;
        Duration listening = shortWrites.isIdle() ? Duration.ZERO : limit.dividedBy(2);
        if (call(_ -> Futures.completesWithin(confirmed, listening), listening)) return;
        Quorum greeted = call(shortCalls::greet, limit.minus(listening));
        if (confirmed.isDone()) return;
        try {
            confirm(greeted);
        } catch (StorageFailure e) {
            wasSlow = e.kind() == Kind.CONGESTED;
            throw e;
        }
    }

    /** A short page of names, on the hosts' word alone. */
    Index peekAtNames(Tag box, RecordId after) throws StorageFailure {
        var request = new Request.Scan(NO_CREDENTIAL, box, Optional.of(after), SHORT_PAGE_BYTES, false);
        Index index = call(wait -> shortCalls.index(request, wait), patience.multipliedBy(4));
        confirmRead(index.quorum());
        return index;
    }

    /** A short page, which waits for no long one. */
    Slice peek(Tag box, byte[] credential, Optional<RecordId> after) throws StorageFailure {
        return scan(shortCalls, new Request.Scan(credential, box, after, SHORT_PAGE_BYTES, true));
    }

    /** The same, and the third host is given some time too. */
    Slice peekAtAll(Tag box, byte[] credential, Optional<RecordId> after) throws StorageFailure {
        return scanAll(new Request.Scan(credential, box, after, SHORT_PAGE_BYTES, true));
    }

    private Slice scanAll(Request.Scan request) throws StorageFailure {
        Slice slice = call(wait -> longReads.scan(request, Patience.all(wait.limit())), patience.multipliedBy(4));
        confirmRead(slice.quorum());
        return slice;
    }

    /** A full page, for which the third host is given some time too. */
    Slice scanAll(Tag box, Optional<RecordId> after) throws StorageFailure {
        return scanAll(new Request.Scan(NO_CREDENTIAL, box, after, FULL_PAGE_BYTES, true));
    }

    /** Pages start short, and grow while they come quickly. Once a page or the first call has shown who answers, only one host sends bodies. */
    Slice scan(Tag box, Optional<RecordId> after) throws StorageFailure {
        return scan(box, NO_CREDENTIAL, after);
    }

    Slice scan(Tag box, byte[] credential, Optional<RecordId> after) throws StorageFailure {
        Duration slow = network.timeouts().straggler();
        LastPage last = lastPage;
        boolean isFirst = last == null || Futures.hasPassed(slow, last.endedAt);
        int bytes = last == null || isFirst ? SHORT_PAGE_BYTES : last.nextBytes;
        long began = Platform.current().nanoTime();
        Slice slice =
                scan(longReads, new Request.Scan(credential, box, after, Math.min(bytes, FULL_PAGE_BYTES), isFirst));
        double growth = Math.min(
                slice.next().isPresent() ? 8 : 1,
                slow.toNanos() / 2.0 / Futures.since(began).toNanos());
        lastPage = new LastPage(
                Platform.current().nanoTime(), Math.clamp((long) (bytes * growth), SHORT_PAGE_BYTES, Entry.MAX_BYTES));
        return slice;
    }

    /** For a reader who waits for a backlog: a full page from one host at once. Only if that lags do pages start short. */
    Slice scanAtOnce(Tag box, byte[] credential, Optional<RecordId> after) throws StorageFailure {
        Long lagged = fullPageLaggedAt;
        if (lagged == null || Futures.hasPassed(network.timeouts().response().multipliedBy(5), lagged)) {
            long began = Platform.current().nanoTime();
            var request = new Request.Scan(credential, box, after, fullPageBytes, false);
            fullPageBytes = FULL_PAGE_BYTES;
            Optional<Slice> slice = call(
                    wait -> longReads.scanOnce(request, wait),
                    network.timeouts().straggler().multipliedBy(4));
            if (slice.isPresent()) {
                confirmRead(slice.get().quorum());
                long bytes = slice.get().found().stream()
                        .mapToLong(it -> it.entry().bytes().length)
                        .sum();
                double growth = network.timeouts().straggler().toNanos()
                        / 3.0
                        / Futures.since(began).toNanos();
                if (slice.get().next().isPresent())
                    fullPageBytes = Math.clamp((long) (bytes * growth), FULL_PAGE_BYTES, Entry.MAX_BYTES);
                return slice.get();
            }
            if (Futures.hasPassed(network.timeouts().straggler(), began)) fullPageLaggedAt = began;
        }
        return scan(box, credential, after);
    }

    /** A page of each host's log, confirmed as far as it goes. With {@code ofAll}, the third host is given some time too. */
    Page read(
            Selection selection,
            Function<Address, Selection> part,
            byte[] credential,
            Cursor after,
            Predicate<Listed> wanted,
            boolean ofAll)
            throws StorageFailure {
        if (!hasAnswered) confirm(call(shortCalls::greet, patience));
        Page page = call(
                wait -> longReads.read(
                        selection, part, credential, after, wanted, ofAll ? Patience.all(wait.limit()) : wait),
                patience.multipliedBy(4));
        confirmRead(page.answered());
        return page;
    }

    /** The caller {@linkplain #confirm confirms} the receipts that it needs. */
    Receipts write(List<Entry> entries) throws StorageFailure {
        return write(entries, NO_CREDENTIAL, patience.multipliedBy(isShort(entries) ? 1 : 4));
    }

    Receipts write(List<Entry> entries, byte[] credential, Duration limit) throws StorageFailure {
        return call(
                _ -> isShort(entries)
                        ? shortWrites.write(entries, credential, limit)
                        : longWrites.write(entries, credential, shortWrites.patience(limit)),
                limit);
    }

    Receipts writeToAll(List<Entry> entries) throws StorageFailure {
        return writeToAll(entries, NO_CREDENTIAL, patience.multipliedBy(isShort(entries) ? 1 : 4));
    }

    Receipts writeToAll(List<Entry> entries, byte[] credential, Duration limit) throws StorageFailure {
        return call(_ -> longWrites.write(entries, credential, Patience.all(limit)), limit);
    }

    /** On its own, since its credential cannot be joined with others. */
    Receipts writeAlone(List<Entry> entries, byte[] credential) throws StorageFailure {
        return call(wait -> longWrites.write(entries, credential, wait), patience.multipliedBy(4));
    }

    /** Confirmed. With {@code ofAll}, the third host is given some time too. */
    Receipts check(List<RecordId> ids, byte[] credential, boolean ofAll) throws StorageFailure {
        Receipts receipts =
                call(wait -> shortCalls.check(ids, credential, ofAll ? Patience.all(wait.limit()) : wait), patience);
        confirm(receipts.answered());
        return receipts;
    }

    Watch watch(Selection selection, byte[] credential) {
        return shortCalls.watch(selection, credential);
    }

    /** Those that this host gives, and that verify. It does not fail. */
    List<Entry> getFrom(Address host, List<RecordId> ids, byte[] credential) {
        var entries = new ArrayList<Entry>();
        var format = new MailFormat(token.group());
        try {
            HostChannel.Answer answer = longReads
                    .channel(host)
                    .send(new Request.Get(credential, ids))
                    .await(patience);
            for (byte[] record : answer.as(Response.Records.class).each()) entries.add(format.verify(record));
        } catch (IOException | Malformed _) {
            // It has shown no more.
        }
        entries.removeIf(entry -> !ids.contains(entry.id()));
        return entries;
    }

    /** The highest version that any host shows. */
    Optional<Entry> getHighest(RecordId id) throws StorageFailure {
        return call(wait -> longReads.get(id, Patience.all(wait.limit())), patience);
    }

    /** Fails unless two of them serve. */
    synchronized void confirm(Quorum quorum) throws StorageFailure {
        View view = clients().stream().map(GroupClient::view).reduce(token.view(), View::merge);
        clients().forEach(client -> client.learn(view));
        if (!quorum.assurance().isAtLeast(Assurance.CONFIRMED)) throw whyNot(quorum);
        unbrokenSince = quorum.lastBreak().orElse(0);
        if (!hasAnswered) {
            quorum.failures().keySet().forEach(longReads::onSlowest);
            lastPage = new LastPage(Platform.current().nanoTime(), SHORT_PAGE_BYTES);
        }
        Token newer = token.knowing(view);
        if (!hasAnswered || !token.covers(newer)) {
            token = newer;
            hasAnswered = true;
            if (!isClosed) onAnswered.accept(newer);
        }
        nextConfirmation.complete(null);
        nextConfirmation = new CompletableFuture<>();
    }

    @Override
    public void close() {
        isClosed = true;
        clients().forEach(GroupClient::close);
    }

    private Slice scan(GroupClient client, Request.Scan request) throws StorageFailure {
        Slice slice = call(wait -> client.scan(request, wait), patience.multipliedBy(4));
        confirmRead(slice.quorum());
        return slice;
    }

    /** A revocation keeps nobody from reading, so hosts that do not allow that have other rules. */
    private void confirmRead(Quorum quorum) throws StorageFailure {
        try {
            confirm(quorum);
        } catch (StorageFailure e) {
            throw e.kind() == Kind.REVOKED ? failure(Refusal.Reason.OTHER_VERSION) : e;
        }
    }

    /** Only being heard shows that a host is up. Congestion just says how long ago that may have been, or that nothing is known. */
    private StorageFailure whyNot(Quorum quorum) {
        if (wouldSuffice(quorum, this::isHeard)) return StorageFailure.congested();
        return wouldSuffice(quorum, host -> isHeard(host) || network.isCongested(host))
                ? StorageFailure.unheard()
                : failure(quorum.whyNot().reason());
    }

    private boolean isHeard(Address host) {
        Duration lately =
                network.isCongested(host) ? patience : network.timeouts().straggler();
        return network.silenceOf(host).filter(it -> it.compareTo(lately) < 0).isPresent();
    }

    /** For how long it has not heard two hosts. */
    private Duration silence() {
        return shortCalls.hosts().stream()
                .flatMap(host -> network.silenceOf(host).stream())
                .sorted()
                .skip(1)
                .findFirst()
                .orElse(patience);
    }

    /** Whether those of the silent hosts would have been enough, had they answered. */
    private static boolean wouldSuffice(Quorum quorum, Predicate<Address> those) {
        long slow = quorum.failures().entrySet().stream()
                .filter(it -> it.getValue().reason() == Refusal.Reason.UNREACHABLE && those.test(it.getKey()))
                .count();
        long serving = quorum.standings().values().stream()
                .filter(it -> it.state() == Standing.State.SERVING)
                .count();
        return slow > 0 && slow + serving > 1;
    }

    private List<GroupClient> clients() {
        return List.of(shortCalls, longWrites, longReads);
    }

    private static boolean isShort(List<Entry> entries) {
        return WriteCombiner.bytesOf(entries) <= WriteCombiner.MAX_BYTES;
    }

    private static <T> T call(Call<T> call, Duration limit) throws StorageFailure {
        try {
            return call.make(untilConfirmed(limit));
        } catch (IOException _) {
            throw failure(Refusal.Reason.UNREACHABLE);
        }
    }

    private static Patience untilConfirmed(Duration limit) {
        return new Patience(Assurance.CONFIRMED, Assurance.CONFIRMED, limit);
    }

    static StorageFailure failure(Refusal.Reason reason) {
        String tell =
                "Nothing that was confirmed is lost. Tell their operator, who can run `hollowmere mail-hosts status`.";
        return switch (reason) {
            case QUOTA ->
                new StorageFailure(
                        Kind.OVER_QUOTA,
                        "The token's quota is used up.",
                        "Read the mail, or ask for a token with a larger quota.");
            case DISK_FULL, FAILING ->
                new StorageFailure(Kind.DISK_FULL, "The mail hosts are full, or cannot write.", tell);
            case WRONG_DATE -> StorageFailure.late();
            case OTHER_VERSION ->
                new StorageFailure(
                        Kind.UNAVAILABLE,
                        "The mail hosts run another version of Hollowmere.",
                        "Nothing that was confirmed is lost. Ask their operator to upgrade them, or upgrade this router if it is the older.");
            case CATCHING_UP ->
                new StorageFailure(
                        Kind.UNAVAILABLE,
                        "Fewer than two mail hosts serve: one is catching up and needs both others, or the group has not been founded.",
                        tell);
            case UNREACHABLE, OUSTED ->
                new StorageFailure(
                        Kind.UNAVAILABLE,
                        "Fewer than two mail hosts answer.",
                        tell + " If they have all been replaced, ask for a new token.");
            case NOT_ALLOWED ->
                new StorageFailure(
                        Kind.REVOKED,
                        "The token has been revoked.",
                        "Its mail can still be read. Ask the hosts' operator for another.");
            case PRICE, INVALID, NOT_HELD, FORGED ->
                new StorageFailure(
                        Kind.UNAVAILABLE, "The mail hosts refuse this mailbox's records, or give wrong answers.", tell);
        };
    }
}
