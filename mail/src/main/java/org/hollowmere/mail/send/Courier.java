package org.hollowmere.mail.send;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Semaphore;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.drop.Envelope;
import org.hollowmere.mail.drop.Pass;
import org.hollowmere.mail.drop.Postage;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.wire.EncryptionKey;
import org.hollowmere.store.work.ProofSearch;
import org.jspecify.annotations.Nullable;

/** Takes letters to one drop's hosts. Its methods block, and several threads may be in them at once. */
public final class Courier implements AutoCloseable {
    /** After this many retries' time without two hosts, a first letter has certainly not been sent, and its sender is told. */
    private static final int RETRIES_FOR_CARD = 30;
    /** So long it goes on paying a price that it was asked, and doing without a pass that was refused. */
    private static final Duration PRICE_LASTS = Duration.ofMinutes(1);

    private static final Duration TURN_POLL = Duration.ofMillis(20);
    private static final byte[] NO_CREDENTIAL = {};

    private final RpcTransport network;
    private final DropKey drop;
    private final GroupClient hosts;
    /** Any host can ask a high price, so a sender pays only a few of those at a time. */
    private final Semaphore dearSearches;

    private volatile @Nullable EncryptionKey card;
    private volatile int price;
    private volatile long pricedAt;

    /** The view is the newest that this sender has learnt of the group. */
    public Courier(RpcTransport network, DropAddress to, View known, Semaphore dearSearches) {
        this.dearSearches = dearSearches;
        this.network = network;
        drop = to.key();
        hosts = new GroupClient(network, DropFormat::verify, known, to.hosts());
    }

    public View view() {
        return hosts.view();
    }

    public boolean hasCard() {
        return card != null;
    }

    /** The key to seal to. The drop has signed it, so the first host to answer will do. */
    public EncryptionKey card() throws Refused, InterruptedIOException {
        EncryptionKey known = card;
        if (known != null) return known;
        Duration retry = network.timeouts().retry();
        Optional<Entry> found = hosts.get(
                drop.card(),
                new Patience(Assurance.ONE_HOST, Assurance.CONFIRMED, retry.multipliedBy(RETRIES_FOR_CARD)));
        if (found.isEmpty()) throw new Refused(whyNoDrop());
        try {
            known = EncryptionKey.read(DropFormat.fields(found.get().bytes()));
        } catch (Malformed _) {
            throw new Refused(Reason.NOT_FOUND);
        }
        card = known;
        return known;
    }

    /** With the pass if that will do, and otherwise with a proof of work, for which it takes at most about the limit. */
    public Entry stamp(Envelope letter, Optional<Pass> pass, Duration limit) throws InterruptedIOException {
        int asked = Futures.hasPassed(PRICE_LASTS, pricedAt) ? 0 : price;
        if (asked == 0 && pass.isPresent()) return letter.freeWith(pass.get());
        long began = Platform.current().nanoTime();
        boolean paysMore = asked > 1 && awaitTurn(limit);
        try (var search = new ProofSearch(letter.id(), Postage.baseEffort(letter))) {
            return letter.paidWith(search.await(paysMore ? asked : 1, limit.minus(Futures.since(began))));
        } finally {
            if (paysMore) dearSearches.release();
        }
    }

    /**
     * Offers stamped letters in one request, and again with more postage those that need it. For each, it returns why two hosts
     * have not confirmed it, if they have not. It may be read all the same.
     */
    public List<Optional<Reason>> post(List<Entry> letters, Duration limit) throws InterruptedIOException {
        long began = Platform.current().nanoTime();
        boolean isLong = letters.stream().mapToInt(it -> it.bytes().length).sum() > RpcTransport.SHORT_BYTES;
        // The third host copies a long one from the others, which spares the sender's line.
        Receipts receipts = hosts.write(
                letters,
                NO_CREDENTIAL,
                untilConfirmed(limit, isLong ? network.timeouts().retry() : Duration.ZERO));
        var results = new ArrayList<Optional<Reason>>();
        var again = new LinkedHashMap<Integer, Entry>();
        for (int i = 0; i < letters.size(); i++) {
            // An owner who is online may have acknowledged it already.
            Quorum took = receipts.where(i, it -> it.version() == 0 || it.isDeleted());
            results.add(isConfirmed(took) ? Optional.empty() : Optional.of(whyNot(took)));
            Duration left = limit.minus(Futures.since(began));
            Entry dearer = isConfirmed(took) || !left.isPositive() ? null : restamp(letters.get(i), took, left);
            if (dearer != null) again.put(i, dearer);
        }
        if (results.contains(Optional.of(Reason.NOT_FOUND)))
            Collections.replaceAll(results, Optional.of(Reason.NOT_FOUND), Optional.of(whyNoDrop()));
        Duration left = limit.minus(Futures.since(began));
        if (again.isEmpty() || !left.isPositive()) return results;
        Iterator<Optional<Reason>> later =
                post(List.copyOf(again.values()), left).iterator();
        again.keySet().forEach(i -> results.set(i, later.next()));
        return results;
    }

    @Override
    public void close() {
        hosts.close();
    }

    /** It pays what the second cheapest host asks, so one liar cannot raise the price. Null if paying would not help. */
    private @Nullable Entry restamp(Entry letter, Quorum took, Duration limit) throws InterruptedIOException {
        boolean hadPass = letter.kind() == DropFormat.FREE;
        OptionalInt asked = took.failures().values().stream()
                .filter(it -> it.reason() == Refusal.Reason.PRICE || (hadPass && it.reason() == Refusal.Reason.QUOTA))
                .mapToInt(ProofSearch::priceIn)
                .sorted()
                .skip(took.standings().isEmpty() ? 1 : 0)
                .findFirst();
        try {
            if (asked.isEmpty() || (!hadPass && Postage.paid(letter) >= asked.getAsInt())) return null;
            price = asked.getAsInt();
            pricedAt = Platform.current().nanoTime();
            return stamp(Envelope.of(letter), Optional.empty(), limit);
        } catch (Malformed e) {
            throw new AssertionError("it was sealed here", e);
        }
    }

    private boolean awaitTurn(Duration limit) throws InterruptedIOException {
        for (long began = Platform.current().nanoTime(); !Futures.hasPassed(limit, began); Futures.sleep(TURN_POLL)) {
            if (dearSearches.tryAcquire()) return true;
        }
        return false;
    }

    /** That there is no such drop takes the word of two hosts that serve. */
    private Reason whyNoDrop() throws InterruptedIOException {
        var patience = new Patience(
                Assurance.ALL, Assurance.CONFIRMED, network.timeouts().retry().multipliedBy(5));
        return isConfirmed(hosts.check(List.of(drop.card()), patience).where(0, Holding::isAbsent))
                ? Reason.NOT_FOUND
                : whySilent();
    }

    private Reason whyNot(Quorum took) {
        return switch (took.whyNot().reason()) {
            case NOT_ALLOWED ->
                Collections.frequency(took.failures().values(), Refusal.of(Refusal.Reason.NOT_ALLOWED)) > 1
                        ? Reason.NOT_FOUND
                        : whySilent();
            case QUOTA, DISK_FULL, PRICE, FAILING -> Reason.PEER_FULL;
            case WRONG_DATE, NOT_HELD -> Reason.TIMEOUT;
            default -> whySilent();
        };
    }

    private Reason whySilent() {
        return network.isOffline()
                        || hosts.hosts().stream().filter(network::isCongested).count() > 1
                ? Reason.TIMEOUT
                : Reason.MAILBOX_UNAVAILABLE;
    }

    private static boolean isConfirmed(Quorum quorum) {
        return quorum.assurance().isAtLeast(Assurance.CONFIRMED);
    }

    private static Patience untilConfirmed(Duration limit, Duration hedgeAfter) {
        return new Patience(Assurance.CONFIRMED, Assurance.CONFIRMED, limit, hedgeAfter);
    }
}
