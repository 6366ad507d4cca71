package org.hollowmere.lab.drops;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Format;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.rpc.RpcTransport;

/**
 * Stands in front of a host, with its key, and denies some records to all who ask, in every way that they can. Unlike a {@code
 * LyingHost} it never contradicts itself, so it looks like a host that has missed them.
 */
final class DenyingHost implements RpcTransport.Service {
    /**
     * @param quarters the share of all ids that it denies
     * @param signs whether it signs for those, or else says that it has no room
     */
    record Denial(int quarters, int salt, boolean signs) {
        static final Denial NONE = new Denial(0, 0, true);

        boolean includes(RecordId id) {
            return ((Arrays.hashCode(id.reveal()) ^ salt) * 0x9e3779b9) >>> 30 < quarters;
        }
    }

    private final RpcTransport.Service honest;
    private final SeatKey key;
    private final Format format;
    private final Supplier<Denial> denials;

    DenyingHost(RpcTransport.Service honest, SeatKey key, Format format, Supplier<Denial> denials) {
        this.honest = honest;
        this.key = key;
        this.format = format;
        this.denials = denials;
    }

    @Override
    public byte[] answer(Address caller, byte[] request) {
        return answer(caller, request, RpcTransport.Server.PLAIN);
    }

    @Override
    public byte[] answer(Address caller, byte[] bytes, RpcTransport.Server server) {
        Denial denial = denials.get();
        byte[] truth = honest.answer(caller, bytes, server);
        if (denial.quarters == 0) return truth;
        try {
            Request request = Request.Envelope.parse(bytes, key.view()).request();
            Response.Envelope honestly = Response.Envelope.parse(truth, key.view(), key.address());
            Response lie = deny(denial, request, honestly.response());
            return new Response.Envelope(honestly.standing(), lie).toBytes(key.seed());
        } catch (Malformed _) {
            return truth;
        }
    }

    private Response deny(Denial denial, Request request, Response truth) throws Malformed {
        return switch (truth) {
            case Response.Holdings(List<Holding> each)
            when request instanceof Request.Put put -> {
                var receipts = new ArrayList<Holding>();
                for (int i = 0; i < each.size(); i++) {
                    Entry entry = format.verify(put.records().get(i));
                    receipts.add(denial.includes(entry.id()) ? receipt(entry, denial.signs) : each.get(i));
                }
                yield new Response.Holdings(receipts);
            }
            case Response.Holdings(List<Holding> each) ->
                new Response.Holdings(each.stream()
                        .map(it -> denial.includes(it.id()) ? Holding.absent(it.id()) : it)
                        .toList());
            case Response.Records(List<byte[]> each)
            when request instanceof Request.Get get ->
                new Response.Records(IntStream.range(0, each.size())
                        .mapToObj(i -> denial.includes(get.ids().get(i)) ? new byte[0] : each.get(i))
                        .toList());
            case Response.Listing page -> {
                List<Listed> lines = without(denial, page.lines());
                boolean hasEnded = request instanceof Request.Scan && lines.isEmpty();
                yield new Response.Listing(lines, page.next(), page.more() && !hasEnded);
            }
            case Response.RangeListing page -> new Response.RangeListing(without(denial, page.lines()), page.next());
            default -> truth;
        };
    }

    private static List<Listed> without(Denial denial, List<Listed> lines) {
        return lines.stream().filter(it -> !denial.includes(it.id())).toList();
    }

    private static Holding receipt(Entry entry, boolean signs) {
        return signs
                ? new Holding(entry.id(), entry.version(), 0, true, 0, Optional.empty())
                : new Holding(
                        entry.id(), Holding.ABSENT, 0, false, 0, Optional.of(Refusal.of(Refusal.Reason.DISK_FULL)));
    }
}
