package org.hollowmere.newsroom.journalist;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.store.wire.Encoding;

/** Who a journalist is, at which newsroom, and how their router finds the network. */
public record Profile(Seed key, String name, Invitation invitation, BootstrapOptions joining) {
    static Profile read(WireReader in) throws Malformed {
        return new Profile(
                new Seed(in.bytes(Seed.SIZE)),
                Encoding.text(in),
                Invitation.parse(Encoding.text(in)),
                new BootstrapOptions(
                        Encoding.list(in, Character.MAX_VALUE, _ -> Encoding.text(in)),
                        in.flag(),
                        Encoding.number(in)));
    }

    void write(WireWriter out) {
        Encoding.writeText(out.bytes(key.reveal()), name);
        Encoding.writeText(out, invitation.link());
        Encoding.writeList(out, joining.cards(), (card, _) -> Encoding.writeText(out, card));
        out.flag(joining.testnet()).u32(joining.upKbit());
    }

    public Journalist journalist() {
        return new Journalist(JournalistId.of(key), name);
    }
}
