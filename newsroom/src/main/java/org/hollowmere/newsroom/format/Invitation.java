package org.hollowmere.newsroom.format;

import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;

/**
 * What a newsroom publishes. It is not signed: the root key in it is what everything else is checked against.
 *
 * @param routers contact cards to join the network by. They see the source's IP address, so they are a last resort.
 */
public record Invitation(NewsroomId newsroom, List<Address> hosts, List<String> routers) {
    public static final String PREFIX = "hollowmere:invitation:";
    public static final int MAX_ROUTERS = 8;

    public static Invitation parse(String link) throws Malformed {
        return Encoding.whole(Encoding.unarmour(PREFIX, link), in -> {
            Encoding.version(in);
            return new Invitation(
                    new NewsroomId(in.bytes(Id.SIZE)),
                    Roster.readHosts(in),
                    Encoding.list(in, MAX_ROUTERS, _ -> Encoding.text(in)));
        });
    }

    public String link() {
        var out = new WireWriter().u8(Encoding.VERSION).bytes(newsroom.reveal());
        Encoding.writeIds(out, hosts);
        Encoding.writeList(out, routers, (card, _) -> Encoding.writeText(out, card));
        return Encoding.armour(PREFIX, out.toBytes());
    }
}
