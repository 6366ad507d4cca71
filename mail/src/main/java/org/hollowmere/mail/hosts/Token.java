package org.hollowmere.mail.hosts;

import java.util.Arrays;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.View;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * Names a group's hosts, and lets its holder keep mailboxes there, within one quota. It is a secret, but opens no mail:
 * that takes a mailbox's keys too.
 */
public final class Token {
    private static final String PREFIX = "hollowmere:mail-token:";
    private static final int VERSION = 1;

    private final View view;
    private final Seed tenant;
    private final Grant grant;

    private Token(View view, Seed tenant, Grant grant) {
        this.view = View.of(view.group(), view.seatings());
        this.tenant = tenant;
        this.grant = grant;
    }

    /** All tokens for one name are one tenant's, whose mail counts together. */
    public static Token issue(Seed root, View view, String name, long quotaBytes) {
        var tenant = new Seed(
                Suite.derive(root.reveal(), "mail tenant", Encoding.bytesOf(out -> Encoding.writeText(out, name))));
        return new Token(view, tenant, Grant.sign(root, Suite.publicKey(tenant), quotaBytes));
    }

    public static Token parse(String text) throws Malformed {
        return Encoding.whole(Encoding.unarmour(PREFIX, text), in -> {
            Encoding.version(in, VERSION, VERSION);
            GroupId group = GroupId.read(in);
            View view = View.of(group, Encoding.list(in, Seating.SEATS, _ -> Seating.read(in, group)));
            var token = new Token(view, new Seed(in.bytes(Seed.SIZE)), Grant.read(in, group));
            if (view.hosts().size() < 2) throw new Malformed("it names too few hosts");
            if (!Arrays.equals(Suite.publicKey(token.tenant), token.grant.tenant()))
                throw new Malformed("its key is wrong");
            return token;
        });
    }

    public String revealText() {
        var out = new WireWriter().u8(VERSION).bytes(group().reveal());
        Encoding.writeList(out, view.seatings(), Seating::write);
        return Encoding.armour(PREFIX, grant.write(out.bytes(tenant.reveal())).toBytes());
    }

    public GroupId group() {
        return view.group();
    }

    public View view() {
        return view;
    }

    public long quotaBytes() {
        return grant.quotaBytes();
    }

    /** With the hosts that have since taken a seat. */
    public Token knowing(View other) {
        return new Token(view.merge(other), tenant, grant);
    }

    /** Whether the other grants the same, and names no newer host. */
    public boolean covers(Token other) {
        return group().equals(other.group())
                && tenant.equals(other.tenant)
                && quotaBytes() == other.quotaBytes()
                && knowing(other.view).view.equals(view);
    }

    Seed tenant() {
        return tenant;
    }

    public Grant grant() {
        return grant;
    }
}
