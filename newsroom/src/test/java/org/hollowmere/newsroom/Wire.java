package org.hollowmere.newsroom;

import java.io.IOException;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.WeeklyPrekey;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.NewsroomRecord.Kind;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.client.HostChannel;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.protocol.Place;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Selection;
import org.hollowmere.testing.Disks;

/** What the store's requests mean for a newsroom, and the faults and lies that the tests of sources and desks put between them and the hosts. */
final class Wire {
    private Wire() {}

    static boolean writes(Request request, Kind... kinds) {
        return request instanceof Request.Put put
                && put.records().stream().anyMatch(bytes -> List.of(kinds).contains(Kind.values()[bytes[1]]));
    }

    static boolean writesLetter(Request request) {
        return writes(request, Kind.LETTER, Kind.PROVISIONAL_LETTER);
    }

    static boolean writesMail(Request request) {
        return writesLetter(request) || writes(request, Kind.FILES, Kind.NOTE);
    }

    static boolean deletes(FakeNewsroom newsroom, Request request, ItemId item) {
        if (!(request instanceof Request.Put put)) return false;
        NewsroomId id = newsroom.invitation.newsroom();
        return put.records().stream()
                .anyMatch(bytes -> parse(newsroom, bytes) instanceof NewsroomRecord.Deletion deletion
                        && deletion.tombstone().item(id).equals(item));
    }

    static boolean readsDirectory(Request request) {
        return request instanceof Request.ListLog list && list.selection().inline();
    }

    static boolean listsLetters(Request request) {
        return request instanceof Request.ListLog list && list.selection().equals(Records.letters());
    }

    static boolean listsBoxes(Request request) {
        return request instanceof Request.ListLog list
                && !list.selection().inline()
                && !list.selection().boxes().isEmpty();
    }

    static boolean gets(Request request, ItemId item) {
        return request instanceof Request.Get get && get.ids().contains(Records.idOf(item));
    }

    static NewsroomRecord parse(FakeNewsroom newsroom, byte[] record) {
        try {
            return NewsroomRecord.parse(record, newsroom.invitation.newsroom());
        } catch (Malformed e) {
            throw new AssertionError(e);
        }
    }

    /** An honest receipt, turned into a refusal. */
    static Response refusal(Response honest, Refusal.Reason why) {
        return holdings(honest, held -> Holding.absent(held.id()).refusing(Refusal.of(why)));
    }

    static Response holdings(Response honest, UnaryOperator<Holding> change) {
        return honest instanceof Response.Holdings(var each)
                ? new Response.Holdings(each.stream().map(change).toList())
                : honest;
    }

    /** The honest answer, as if the host did not have the item. */
    static Response without(FakeNewsroom newsroom, ItemId item, Response honest) {
        RecordId id = Records.idOf(item);
        var records = new Records(newsroom.invitation.newsroom());
        return switch (honest) {
            case Response.Listing page ->
                new Response.Listing(
                        page.lines().stream()
                                .filter(line -> !line.id().equals(id))
                                .toList(),
                        page.next(),
                        page.more());
            case Response.Records(var each) ->
                new Response.Records(each.stream()
                        .map(bytes -> bytes.length > 0
                                        && records.entryOf(parse(newsroom, bytes))
                                                .id()
                                                .equals(id)
                                ? new byte[0]
                                : bytes)
                        .toList());
            default -> holdings(honest, held -> held.id().equals(id) ? Holding.absent(id) : held);
        };
    }

    static void tamperWithAll(FakeNewsroom newsroom, BiFunction<Request, Response, Response> change) throws Exception {
        for (int host = 1; host <= newsroom.invitation.hosts().size(); host++) newsroom.tamper(host, change);
    }

    static void stopTampering(FakeNewsroom newsroom) throws Exception {
        tamperWithAll(newsroom, (_, honest) -> honest);
    }

    /** A host's honest answer to a stranger. */
    static Response ask(FakeNewsroom newsroom, int host, Request request) throws Exception {
        try (HostChannel channel =
                newsroom.dial().client().connect(newsroom.key(host).address())) {
            return channel.send(request)
                    .await(newsroom.network.timeouts.response())
                    .response();
        }
    }

    /** What a host can go on showing after the directory has changed. */
    static Response directoryNow(FakeNewsroom newsroom) throws Exception {
        newsroom.awaitCaughtUp();
        int week = Days.week(Days.of(newsroom.network.now()));
        return ask(
                newsroom,
                1,
                new Request.ListLog(new byte[0], Records.directory(week, WeeklyPrekey.WEEKS_AHEAD), Place.START));
    }

    static void showDirectory(FakeNewsroom newsroom, int host, Response directory) throws Exception {
        newsroom.tamper(
                host, (request, honest) -> readsDirectory(request) ? asAsked(newsroom, request, directory) : honest);
    }

    /** With only the weeks that were asked for, since any other shows a host to be lying. */
    static Response asAsked(FakeNewsroom newsroom, Request request, Response directory) {
        Selection asked = ((Request.ListLog) request).selection();
        var page = (Response.Listing) directory;
        List<Listed> lines = page.lines().stream()
                .filter(line -> asked.includes(newsroom.records.entryOf(parse(newsroom, line.bytes()))))
                .toList();
        return new Response.Listing(lines, page.next(), page.more());
    }

    static void heal(FakeNewsroom newsroom) {
        newsroom.network.tap = (_, _, _) -> {};
    }

    static void leaveHostsApart(FakeNewsroom newsroom) {
        newsroom.network.tap = (from, _, _) -> {
            if (newsroom.invitation.hosts().contains(from)) throw new IOException("the hosts are cut apart");
        };
    }

    /**
     * Of three hosts, the first or the second is cut off. The third answers readers, but neither takes nor copies mail. So
     * people can write, and what they write reaches only one host.
     */
    static void leaveOneWriter(FakeNewsroom newsroom, int cutOff) throws Exception {
        Address silent = newsroom.key(cutOff).address();
        Address third = newsroom.key(3).address();
        newsroom.network.tap = (from, to, bytes) -> {
            Request request = newsroom.parse(bytes);
            boolean stores =
                    writesMail(request) || writes(request, Kind.DELETION) || request instanceof Request.PutChunk;
            if (from.equals(silent) || to.equals(silent) || from.equals(third) || (to.equals(third) && stores))
                throw new IOException("cut");
        };
    }

    /** The third host is stopped, and the second restarts, so that it cannot catch up. */
    static void stopOneAndRestartAnother(FakeNewsroom newsroom) throws Exception {
        newsroom.awaitCaughtUp();
        newsroom.stop(3);
        newsroom.stop(2);
        newsroom.start(2);
        newsroom.awaitState(2, Standing.State.CATCHING_UP);
    }

    static void restart(FakeNewsroom newsroom, int... hosts) throws Exception {
        for (int host : hosts) newsroom.stop(host);
        for (int host : hosts) newsroom.start(host);
    }

    static void loseDisks(FakeNewsroom newsroom, int... hosts) throws Exception {
        for (int host : hosts) newsroom.stop(host);
        for (int host : hosts) Disks.wipe(newsroom.disk(host));
        for (int host : hosts) newsroom.start(host);
    }
}
