package org.hollowmere.mail.drop;

import java.util.List;
import java.util.Locale;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.Pasted;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * All that a sender needs to know of a drop.
 *
 * @param salt keeps a host that knows only the owner's ordinary address from telling which drop is theirs
 * @param hosts where to ask for the group's present hosts. They are no part of the drop's identity, which is its {@link #key}.
 */
public record DropAddress(Address owner, byte[] salt, GroupId group, List<Address> hosts, DropKey key) {
    public static final String PREFIX = "hollowmere:drop:";
    public static final String ONLY_FOR_MAIL =
            "That is a drop's address, which only takes mail with `send`. Ask its owner for an address that ends in .hollow.";

    static final int SALT_BYTES = 16;
    static final int MAX_BYTES = 1 + Address.SIZE + SALT_BYTES + GroupId.SIZE + 2 + Seating.SEATS * Address.SIZE;

    private static final int VERSION = 1;
    /** Room for any way of wrapping and indenting its 309 characters. */
    private static final int MAX_TEXT = 4096;

    /** Whether it is meant for a drop's address, mistyped or not. No other address is so long, or has a colon. */
    public static boolean resembles(String text) {
        return Pasted.printable(text).length() > MAX_BYTES
                || text.toLowerCase(Locale.ROOT).contains("drop:");
    }

    /** The exception's message is suitable for showing to a user. */
    public static DropAddress parse(String text) throws Malformed {
        if (text.length() > MAX_TEXT) throw new Malformed("it is far too long");
        return Encoding.whole(Encoding.unarmour(PREFIX, text), DropAddress::read);
    }

    public String revealText() {
        return Encoding.armour(PREFIX, Encoding.bytesOf(this::write));
    }

    @Override
    public String toString() {
        return "DropAddress[hidden]";
    }

    static DropAddress read(WireReader in) throws Malformed {
        Encoding.version(in, VERSION, VERSION);
        Address owner = Encoding.address(in);
        byte[] salt = in.bytes(SALT_BYTES);
        GroupId group = GroupId.read(in);
        List<Address> hosts = Encoding.list(in, Seating.SEATS, Encoding::address);
        if (hosts.isEmpty()) throw new Malformed("it names no host");
        var key = new DropKey(Suite.crypto().blind(owner.reveal(), blinding(owner, salt, group)));
        return new DropAddress(owner, salt, group, hosts, key);
    }

    void write(WireWriter out) {
        Encoding.writeIds(out.u8(VERSION).bytes(owner.reveal()).bytes(salt).bytes(group.reveal()), hosts);
    }

    static byte[] blinding(Address owner, byte[] salt, GroupId group) {
        return Suite.hash("drop blinding", owner.reveal(), salt, group.reveal());
    }
}
