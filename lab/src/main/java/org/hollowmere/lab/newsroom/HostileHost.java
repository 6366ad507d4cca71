package org.hollowmere.lab.newsroom;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.newsroom.format.Receipt;
import org.hollowmere.newsroom.protocol.Freshness;
import org.hollowmere.newsroom.protocol.Lineage;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.rpc.RpcTransport;

/** Stands in front of an honest host, with its key, and answers some of the requests with a lie. */
final class HostileHost implements RpcTransport.Service {
    enum Lie {
        /** Gives its first answer to this kind of request: an old roster, no prekeys, or an empty listing. */
        FIRST_ANSWER,
        /** Gives its last answer to this kind of request, which may have been meant for someone else. */
        LAST_ANSWER,
        /** Signs for an item, and does not keep it. */
        FALSE_RECEIPT,
        /** Confirms a deletion, and keeps the item. */
        FALSE_DELETION,
        /** Says that it does not have, or has deleted, an item that it lists. */
        DENIAL,
        FLIPPED_BIT,
        /** Answers just before the caller would give up. */
        DELAY,
        /** Says that it has caught up, and has just restarted. */
        FALSE_RESTART,
        /** Says that it has caught up, has never restarted, and has all the mail of every run that it has heard of. */
        FALSE_CONTINUITY
    }

    private final RpcTransport.Service honest;
    private final HostKey key;
    private final Supplier<List<Lie>> lies;
    private final RandomGenerator random;
    private final double share;
    private final Map<Class<?>, byte[]> firstAnswers = new ConcurrentHashMap<>();
    private final Map<Class<?>, byte[]> lastAnswers = new ConcurrentHashMap<>();

    HostileHost(RpcTransport.Service honest, HostKey key, List<Lie> lies, RandomGenerator random) {
        this(honest, key, () -> lies, random, random.nextBoolean() ? 1 : 0.3);
    }

    /** It lies to this share of the requests, while it has any lie to tell. */
    HostileHost(
            RpcTransport.Service honest, HostKey key, Supplier<List<Lie>> lies, RandomGenerator random, double share) {
        this.honest = honest;
        this.key = key;
        this.lies = lies;
        this.random = random;
        this.share = share;
    }

    @Override
    public byte[] answer(Address caller, byte[] bytes) {
        try {
            Request request = Request.parse(bytes, key.roster().newsroom());
            List<Lie> choice = lies.get();
            if (choice.isEmpty() || random.nextDouble() >= share) return truth(caller, request);
            return lie(choice.get(random.nextInt(choice.size())), caller, request);
        } catch (Malformed | InterruptedException _) {
            return new Response.Refused(Response.Refusal.BAD_REQUEST).toBytes();
        }
    }

    private byte[] lie(Lie lie, Address caller, Request request) throws InterruptedException, Malformed {
        byte[] last = lastAnswers.get(request.getClass());
        if (lie == Lie.FALSE_RECEIPT && request instanceof Request.Put put) {
            var receipt = Receipt.sign(key.seed(), put.item().id());
            return new Response.Progress(put.item().manifest().chunks(), receipt, 0).toBytes();
        }
        if (lie == Lie.FALSE_DELETION && request instanceof Request.Delete) return new Response.Done().toBytes();
        if (lie == Lie.DENIAL && (request instanceof Request.Get || request instanceof Request.GetChunk)) {
            var why = random.nextBoolean() ? Response.Refusal.NOT_HELD : Response.Refusal.DELETED;
            return new Response.Refused(why).toBytes();
        }
        if (lie == Lie.DELAY) Platform.current().sleep(Duration.ofMillis(random.nextInt(50_000)));
        byte[] answer = truth(caller, request).clone();
        if (lie == Lie.FALSE_RESTART) return boast(answer, random.nextLong());
        if (lie == Lie.FALSE_CONTINUITY) return boast(answer, 1);
        if (lie == Lie.FLIPPED_BIT) answer[random.nextInt(answer.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        if (lie == Lie.LAST_ANSWER && last != null) return last;
        return lie == Lie.FIRST_ANSWER ? firstAnswers.getOrDefault(request.getClass(), answer) : answer;
    }

    private byte[] boast(byte[] answer, long run) throws Malformed {
        Response response = Response.parse(answer, key.roster().newsroom());
        if (response instanceof Response.Published published)
            return new Response.Published(Freshness.CAUGHT_UP, run, published.directory()).toBytes();
        if (!(response instanceof Response.Listing page)) return answer;
        var lineage = new Lineage(run, List.of(), Map.of());
        List<Long> runs = page.lineage().inherited().values().stream()
                .flatMap(List::stream)
                .toList();
        for (Address host : key.roster().terms().hosts()) lineage = lineage.inheriting(host, runs);
        return new Response.Listing(
                        page.next(),
                        page.more(),
                        Freshness.CAUGHT_UP,
                        lineage,
                        page.percentFull(),
                        page.directoryDigest(),
                        page.entries(),
                        page.deletions())
                .toBytes();
    }

    private byte[] truth(Address caller, Request request) {
        byte[] answer = honest.answer(caller, request.toBytes());
        firstAnswers.putIfAbsent(request.getClass(), answer);
        lastAnswers.put(request.getClass(), answer);
        return answer;
    }
}
