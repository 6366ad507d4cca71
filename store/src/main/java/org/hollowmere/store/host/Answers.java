package org.hollowmere.store.host;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.disk.Bulk;
import org.hollowmere.store.disk.Overdue;
import org.hollowmere.store.disk.Policy;
import org.hollowmere.store.disk.Reads;
import org.hollowmere.store.disk.Shelf;
import org.hollowmere.store.disk.Trust;
import org.hollowmere.store.disk.Writer;
import org.hollowmere.store.group.Farewell;
import org.hollowmere.store.group.Warrant;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.protocol.Place;
import org.hollowmere.store.protocol.Range;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a running host answers, and to whom. Any thread may use it. */
final class Answers {
    private static final Logger LOG = LoggerFactory.getLogger("store");

    private final Copier.Parts parts;
    private final StoreHost host;
    private final Policy policy;
    private final Reads reads;

    Answers(Copier.Parts parts, StoreHost host) {
        this.parts = parts;
        this.host = host;
        policy = parts.policy();
        reads = new Reads(parts.shelf());
    }

    /**
     * A receipt must name a view from after its commit, and a listing one from before it was read. So the standing is taken
     * both before and after, and names only the runs that are in both. Declining instead would let a host that keeps
     * beginning runs stop the other two.
     */
    Response.Envelope to(Address caller, byte[] bytes, RpcTransport.Server server) {
        try {
            Request.Envelope envelope =
                    Request.Envelope.parse(bytes, parts.seat().view());
            parts.seat().learn(envelope.view());
            boolean isOperators =
                    envelope.request() instanceof Request.GetStatus || envelope.request() instanceof Request.Open;
            Supplier<Standing> standing = isOperators ? host::standing : () -> host.standingFor(caller);
            Standing before = standing.get();
            Request request = envelope.request() instanceof Request.Watch asked
                    ? asked.notBefore(server.cursor().get())
                    : envelope.request();
            Response response = answer(caller, request, before, server);
            if (request instanceof Request.Watch watch && response instanceof Response.Listing listing) {
                server.cursor().set(listing.next().position());
                if (server.mayHold() && listing.lines().isEmpty())
                    reads.awaitNewer(watch.selection(), watch.after(), policy)
                            .ifPresent(until -> server.hold(until, Duration.ofSeconds(watch.seconds())));
            }
            Standing after = standing.get();
            boolean isSameRun =
                    before.view().runOf(host.address()).equals(after.view().runOf(host.address()));
            if (!isSameRun || before.state() != after.state()) return declined(Refusal.Reason.CATCHING_UP);
            if (after.state() == Standing.State.SERVING
                    && after.view().runOf(caller).isEmpty()) parts.seat().onServedClient(after.view());
            return new Response.Envelope(after.with(after.view().unchangedSince(before.view())), response);
        } catch (Malformed e) {
            return declined(Encoding.isOtherVersion(e) ? Refusal.Reason.OTHER_VERSION : Refusal.Reason.INVALID);
        } catch (Shelf.Closed | Database.Damaged _) {
            return declined(Refusal.Reason.CATCHING_UP);
        } catch (IOException e) {
            LOG.debug("Cannot answer a request: {}", e.getMessage());
            return declined(Refusal.Reason.FAILING);
        }
    }

    private Response answer(Address caller, Request request, Standing standing, RpcTransport.Server server)
            throws IOException, Malformed {
        boolean isPeer = standing.view().runOf(caller).isPresent();
        if (request instanceof Request.Hello(boolean news)) {
            if (isPeer ? news : standing.view().formers().contains(caller)) host.onNewsFrom(caller);
            return new Response.Done();
        }
        if (request instanceof Request.GetStatus(byte[] warrant)) {
            return isOperator(caller, warrant)
                    ? new Response.Status(host.status())
                    : Response.Declined.as(Refusal.Reason.NOT_ALLOWED);
        }
        if (standing.state() == Standing.State.STARTING || !host.isMigrated())
            return Response.Declined.as(Refusal.Reason.CATCHING_UP);
        if (standing.state() == Standing.State.OUSTED && !isPeer) return Response.Declined.as(Refusal.Reason.OUSTED);
        boolean serving = standing.state() == Standing.State.SERVING;
        Response notAllowed = Response.Declined.as(Refusal.Reason.NOT_ALLOWED);
        Function<byte[], Policy.Hidden> hiddenFrom =
                credential -> isPeer ? Policy.Hidden.NOTHING : policy.hiddenFrom(caller, credential);
        return switch (request) {
            case Request.Put(byte[] credential, List<byte[]> records) -> put(credential, records, server);
            case Request.Check(byte[] credential, List<RecordId> ids) ->
                new Response.Holdings(atDisk(server).check(ids, hiddenFrom.apply(credential)));
            case Request.Get(byte[] credential, List<RecordId> ids) ->
                atDisk(server).get(ids, hiddenFrom.apply(credential));
            case Request.ListLog(byte[] _, Selection selection, Place after)
            when selection.kinds().isEmpty() ->
                isPeer ? reads.list(Selection.EVERYTHING, after, Response.MAX_LINES, 0) : notAllowed;
            case Request.ListLog(byte[] _, Selection selection, Place after)
            when isPeer && policy.copiedFirst().equals(Optional.of(selection)) ->
                reads.list(selection, after, Response.MAX_LINES, 0);
            case Request.ListLog(byte[] credential, Selection selection, Place after) -> {
                Selection allowed = policy.mayList(caller, selection, credential, host.isVouchedFor())
                        .filter(it -> !it.kinds().isEmpty())
                        .orElse(null);
                if (allowed == null) yield notAllowed;
                Overdue hidden = serving
                        ? Overdue.NONE
                        : Overdue.by(parts.network().today().network(), policy);
                int salt = (allowed.equals(selection) ? 0 : 2) + (hidden.kinds().isEmpty() ? 0 : 4);
                yield reads.list(allowed, hidden, after, policy.linesPerPage(), salt);
            }
            case Request.Scan scan ->
                policy.mayList(
                                        caller,
                                        Selection.of(List.of(), List.of(scan.box())),
                                        scan.credential(),
                                        host.isVouchedFor())
                                .isPresent()
                        ? scan(scan, server)
                        : notAllowed;
            case Request.Watch(byte[] credential, Selection selection, Place after, int _) -> {
                // What a host copies while it catches up is not news, and may be overdue.
                if (!serving) yield Response.Declined.as(Refusal.Reason.CATCHING_UP);
                yield policy.mayList(caller, selection, credential, host.isVouchedFor())
                                .equals(Optional.of(selection))
                        ? atDisk(server).newer(selection, after)
                        : notAllowed;
            }
            case Request.PutChunk chunk -> putChunk(chunk, hiddenFrom.apply(chunk.credential()));
            case Request.GetChunk(RecordId id, int index) ->
                parts.bulk()
                        .get(id, index)
                        .<Response>map(Response.Chunk::new)
                        .orElse(Response.Declined.as(Refusal.Reason.NOT_HELD));
            case Request.Compare(List<Range> ranges) -> isPeer ? reads.compare(ranges) : notAllowed;
            case Request.ListRange(Range.Key after, Range.Key upTo) ->
                isPeer ? reads.listRange(after, upTo) : notAllowed;
            case Request.FindGone(List<Range.Key> keys) ->
                isPeer
                        ? reads.findGone(
                                keys,
                                parts.network().today().earliest(),
                                !parts.seat().knowsWhatIsGoneFor(caller))
                        : notAllowed;
            case Request.Join(Standing theirs) -> {
                if (!isPeer) yield notAllowed;
                parts.seat().onHeard(caller, theirs);
                yield new Response.BreakAge(parts.seat().breakAgeMillis());
            }
            case Request.OfferArbiter(Standing theirs) ->
                isPeer && policy.allowsArbiters() && parts.seat().onArbiterOffered(caller, theirs)
                        ? new Response.Done()
                        : notAllowed;
            case Request.TakeFarewell(Farewell farewell) -> {
                parts.seat().onFarewell(farewell, parts.network().now());
                yield new Response.Done();
            }
            case Request.TakeRecords records -> {
                Peer from = host.copiedFrom(caller).orElse(null);
                yield from == null || !serving ? notAllowed : new HandoverReceiver(parts, from).take(records);
            }
            case Request.TakeChunk chunk -> {
                Peer from = host.copiedFrom(caller).orElse(null);
                yield from == null || !serving ? notAllowed : new HandoverReceiver(parts, from).take(chunk);
            }
            case Request.Open(byte[] warrant, boolean founding) ->
                isOperator(caller, warrant) ? open(founding) : notAllowed;
            default -> throw new AssertionError("it is answered in any state");
        };
    }

    /** Only a box's owner can scan it, and only one who has an account can have a record there. */
    private Response scan(Request.Scan scan, RpcTransport.Server server) throws IOException {
        Response.Listing page = atDisk(server).scan(scan);
        if (!page.lines().isEmpty())
            reads.accountOf(page.lines().getLast().id()).ifPresent(server::onTenant);
        return page;
    }

    private Reads atDisk(RpcTransport.Server server) {
        server.onWaitingForDisk();
        return reads;
    }

    private Response put(byte[] credential, List<byte[]> records, RpcTransport.Server server)
            throws IOException, Malformed {
        Today today = parts.network().today();
        var offers = new ArrayList<Writer.Offer>();
        for (byte[] bytes : records) {
            Entry entry = policy.verify(bytes);
            offers.add(new Writer.Offer(entry, policy.admit(entry, credential, today)));
        }
        server.onWaitingForDisk();
        var receipts = new ArrayList<>(parts.writer().store(offers));
        for (int i = 0; i < offers.size(); i++) {
            Entry offered = offers.get(i).entry();
            if (receipts.get(i).version() > offered.version() && policy.hidesReplacementOf(offered, credential))
                receipts.set(i, new Holding(offered.id(), offered.version(), 0, true, 0, Optional.empty()));
        }
        return new Response.Holdings(receipts);
    }

    private Response putChunk(Request.PutChunk put, Policy.Hidden hidden) throws IOException {
        Entry entry = parts.bulk().entry(put.id()).orElse(null);
        if (entry == null) return new Response.Holdings(reads.check(List.of(put.id()), hidden));
        if (!entry.chunks().matches(put.index(), put.chunk())) return Response.Declined.as(Refusal.Reason.INVALID);
        Today today = parts.network().today();
        Policy.Admission admission = policy.admitChunk(entry, put.index(), put.credential(), today);
        return new Response.Holdings(List.of(parts.bulk()
                .put(put.id(), put.index(), put.chunk(), admission, today.latest() + Bulk.ABANDONED_AFTER_DAYS)));
    }

    private Response open(boolean founding) throws IOException {
        return parts.shelf().read(_ -> {
            // A disk is marked as used just before its host serves. A repeated request must not show that early.
            if (parts.shelf().trust() != Trust.EMPTY) return new Response.Done();
            parts.shelf().setTrust(founding ? Trust.FOUNDING : Trust.REOPENED);
            parts.seat().setTrust(parts.shelf().trust());
            return new Response.Done();
        });
    }

    private boolean isOperator(Address caller, byte[] warrant) throws IOException {
        return Warrant.isShownBy(
                warrant,
                caller,
                parts.seat().view().group(),
                parts.network().today().network());
    }

    private Response.Envelope declined(Refusal.Reason reason) {
        return new Response.Envelope(host.standing(), Response.Declined.as(reason));
    }
}
