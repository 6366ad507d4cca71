package org.hollowmere.newsroom.format;

import java.util.List;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;

/**
 * What a newsroom publishes. It is not signed: the root key in it is what everything else is checked against.
 *
 * @param roster the number of the roster that it was made from. No older one is believed.
 * @param routers contact cards to join the network by. They see the source's IP address, so they are a last resort.
 */
public record Invitation(NewsroomId newsroom, int roster, List<Address> hosts, List<String> routers) {
    public static final String PREFIX = "hollowmere:invitation:";
    public static final int MAX_ROUTERS = 8;

    /** Earlier newsrooms had up to five hosts, and their invitations are in print. */
    private static final int MAX_HOSTS = 5;

    /** Invitations are printed, so those of the first version, which name no roster, are still read. */
    private static final int VERSION = 2;

    /** Any roster will do. */
    public Invitation(NewsroomId newsroom, List<Address> hosts, List<String> routers) {
        this(newsroom, 0, hosts, routers);
    }

    public static Invitation parse(String link) throws Malformed {
        return Encoding.whole(Encoding.unarmour(PREFIX, link), in -> {
            int version = in.u8();
            if (version < 1 || version > VERSION)
                throw new Malformed("it is of a version that this program does not know");
            return new Invitation(
                    new NewsroomId(in.bytes(Id.SIZE)),
                    version == 1 ? 0 : Encoding.number(in),
                    readHosts(in),
                    Encoding.list(in, MAX_ROUTERS, _ -> Encoding.text(in)));
        });
    }

    public static List<Address> readHosts(WireReader in) throws Malformed {
        List<Address> hosts = Encoding.list(in, MAX_HOSTS, _ -> new Address(in.bytes(Id.SIZE)));
        if (hosts.isEmpty() || Set.copyOf(hosts).size() < hosts.size()) {
            throw new Malformed("there must be 1 to " + MAX_HOSTS + " different hosts");
        }
        return hosts;
    }

    public String link() {
        var out = new WireWriter().u8(VERSION).bytes(newsroom.reveal()).u32(roster);
        Encoding.writeIds(out, hosts);
        Encoding.writeList(out, routers, (card, _) -> Encoding.writeText(out, card));
        return Encoding.armour(PREFIX, out.toBytes());
    }
}
