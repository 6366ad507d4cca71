package org.hollowmere.lab.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Format;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.rpc.RpcTransport;

/** Stands in front of an honest host, with its key, and answers some of the requests with a lie. */
public final class LyingHost implements RpcTransport.Service {
    public enum Lie {
        /** Gives its first answer to this kind of request, as if it were new: an old roster, or an empty listing. */
        FIRST_ANSWER,
        /** Gives its last answer to this kind of request, which may have been meant for someone else. */
        LAST_ANSWER,
        /** Signs for records, and does not keep them. */
        FALSE_RECEIPT,
        /** Confirms a deletion, and keeps the record. */
        FALSE_DELETION,
        /** Says that it does not have, or has deleted, a record that it lists. */
        DENIAL,
        FLIPPED_BIT,
        /** Answers just before the caller would give up. */
        DELAY,
        /** Says that it serves, and that records may just have been lost. */
        FALSE_RESTART,
        /** Says that it serves, and that nothing can ever have been lost. */
        FALSE_CONTINUITY,
        /** Says that it serves, and has nothing to list. */
        HIDING,
        /** Lists a record that does not exist, and always has more. */
        ENDLESS_LISTING
    }

    private final RpcTransport.Service honest;
    private final SeatKey key;
    private final Format format;
    private final Supplier<List<Lie>> lies;
    private final RandomGenerator random;
    private final double share;
    private final Map<Class<?>, Response> firstAnswers = new ConcurrentHashMap<>();
    private final Map<Class<?>, byte[]> lastAnswers = new ConcurrentHashMap<>();

    /** It lies to this share of the requests, while it has any lie to tell. */
    public LyingHost(
            RpcTransport.Service honest,
            SeatKey key,
            Format format,
            Supplier<List<Lie>> lies,
            RandomGenerator random,
            double share) {
        this.honest = honest;
        this.key = key;
        this.format = format;
        this.lies = lies;
        this.random = random;
        this.share = share;
    }

    @Override
    public byte[] answer(Address caller, byte[] bytes) {
        try {
            Request.Envelope request = Request.Envelope.parse(bytes, key.view());
            List<Lie> choice = lies.get();
            if (choice.isEmpty() || random.nextDouble() >= share) return truth(caller, request);
            return lie(choice.get(random.nextInt(choice.size())), caller, request);
        } catch (Malformed | InterruptedException _) {
            return honest.answer(caller, bytes);
        }
    }

    private byte[] lie(Lie lie, Address caller, Request.Envelope asked) throws InterruptedException, Malformed {
        Request request = asked.request();
        byte[] last = lastAnswers.get(request.getClass());
        Optional<Response> withoutAsking = withoutAsking(lie, request);
        if (lie == Lie.DELAY) Platform.current().sleep(Duration.ofMillis(random.nextInt(50_000)));
        byte[] truth = truth(
                caller, withoutAsking.isEmpty() ? asked : new Request.Envelope(asked.view(), new Request.Hello(false)));
        Response.Envelope honestly = Response.Envelope.parse(truth, key.view(), key.address());
        Standing standing = honestly.standing();
        Response response = withoutAsking.orElse(honestly.response());
        switch (lie) {
            case FLIPPED_BIT -> {
                byte[] flipped = truth.clone();
                flipped[random.nextInt(flipped.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                return flipped;
            }
            case LAST_ANSWER -> {
                return last == null ? truth : last;
            }
            case FIRST_ANSWER -> response = firstAnswers.getOrDefault(request.getClass(), response);
            case FALSE_RESTART ->
                standing = serving(standing, Platform.current().wallClock());
            case FALSE_CONTINUITY -> standing = serving(standing, 0);
            case HIDING -> {
                standing = serving(standing, 0);
                response = hidden(response);
            }
            case ENDLESS_LISTING -> {
                if (response instanceof Response.Listing page) {
                    var junk = new Listed(
                            page.next().position(), new RecordId(Bytes.random(random, Id.SIZE)), 0, new byte[0]);
                    response = new Response.Listing(
                            random.nextBoolean() ? List.of(junk) : page.lines(), page.next(), true);
                }
            }
            default -> {}
        }
        return new Response.Envelope(standing, response).toBytes(key.seed());
    }

    private Optional<Response> withoutAsking(Lie lie, Request request) throws Malformed {
        if ((lie == Lie.FALSE_RECEIPT || lie == Lie.FALSE_DELETION) && request instanceof Request.Put put) {
            var holdings = new ArrayList<Holding>();
            for (byte[] bytes : put.records()) {
                Entry entry = format.verify(bytes);
                if (entry.isTombstone() != (lie == Lie.FALSE_DELETION)) return Optional.empty();
                holdings.add(new Holding(
                        entry.id(), entry.version(), entry.chunks().count(), true, Entry.NEVER, Optional.empty()));
            }
            return Optional.of(new Response.Holdings(holdings));
        }
        if (lie != Lie.DENIAL) return Optional.empty();
        return Optional.ofNullable(
                switch (request) {
                    case Request.Get(byte[] _, List<RecordId> ids) ->
                        new Response.Records(Collections.nCopies(ids.size(), new byte[0]));
                    case Request.GetChunk _ -> Response.Declined.as(Refusal.Reason.NOT_HELD);
                    case Request.Check(byte[] _, List<RecordId> ids) ->
                        new Response.Holdings(ids.stream()
                                .map(id -> random.nextBoolean()
                                        ? Holding.absent(id)
                                        : new Holding(id, Entry.TOMBSTONE, 0, true, 0, Optional.empty()))
                                .toList());
                    default -> null;
                });
    }

    private static Response hidden(Response response) {
        return switch (response) {
            case Response.Listing page -> new Response.Listing(List.of(), page.next(), false);
            case Response.RangeListing _ -> new Response.RangeListing(List.of(), Optional.empty());
            default -> response;
        };
    }

    private static Standing serving(Standing standing, long unbrokenSince) {
        return new Standing(standing.view(), Standing.State.SERVING, unbrokenSince, true, true, standing.percentFull());
    }

    private byte[] truth(Address caller, Request.Envelope request) throws Malformed {
        byte[] answer = honest.answer(caller, request.toBytes());
        Class<?> kind = request.request().getClass();
        firstAnswers.putIfAbsent(
                kind, Response.Envelope.parse(answer, key.view(), key.address()).response());
        lastAnswers.put(kind, answer);
        return answer;
    }
}
