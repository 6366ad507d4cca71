package org.hollowmere.store.disk;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.RoundTrip;
import org.hollowmere.fuzz.Target;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.View;
import org.hollowmere.store.group.Warrant;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.wire.Encoding;

/** What the store's hosts and clients say to each other, a host's key, a disk's label and a reader's cursor. */
public final class StoreTarget implements Target {
    @Override
    public void run(Input in) throws Malformed {
        View nobody = View.empty(GroupId.of(new Seed(new byte[Seed.SIZE])));
        var host = new Address(nobody.group().reveal());
        switch (in.below(8)) {
            case 0 -> Request.Envelope.parse(in.rest(), nobody);
            case 1 -> Response.Envelope.parse(in.rest(), nobody, host);
            case 2 -> RoundTrip.check(in, it -> View.read(it, nobody), View::write);
            case 3 -> RoundTrip.check(in, Warrant::read, Warrant::write);
            case 4 -> Warrant.isShownBy(in.rest(), host, nobody.group(), 0);
            case 5 -> RoundTrip.check(in, Cursor::read, Cursor::write);
            case 6 -> SeatKey.parse(Encoding.armour(SeatKey.PREFIX, in.rest())).revealText();
            default -> Label.parse(in.rest());
        }
    }
}
