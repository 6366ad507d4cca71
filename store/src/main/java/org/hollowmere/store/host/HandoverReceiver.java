package org.hollowmere.store.host;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.disk.Overdue;
import org.hollowmere.store.disk.Policy;
import org.hollowmere.store.disk.Writer;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.record.Entry;

/** Takes another host's {@link Handover}, within the same bounds as what is copied from that host. */
record HandoverReceiver(Copier.Parts host, Peer from) {
    Response take(Request.TakeRecords request) throws IOException, Malformed {
        Policy policy = host.policy();
        Today today = host.network().today();
        Overdue overdue = Overdue.by(today.earliest(), policy);
        var offers = new ArrayList<Writer.Offer>();
        for (byte[] bytes : request.records()) {
            Entry entry = policy.verify(bytes);
            policy.verifyCopy(entry);
            if (overdue.includes(entry) && !host.shelf().read(holdings -> policy.keeps(entry, holdings, today)))
                continue;

            offers.add(new Writer.Offer(entry, from.admission(entry)));
        }
        return new Response.Holdings(host.writer().store(offers));
    }

    Response take(Request.TakeChunk request) throws IOException {
        byte[] chunk = request.chunk();
        return new Response.Holdings(List.of(host.bulk()
                .put(request.id(), request.index(), chunk, from.admission(chunk.length), request.keepUntil())));
    }
}
