package org.hollowmere.newsroom.format;

import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;

/** A name in a roster. As text it is the card that a journalist gives to the newsroom's administrator. */
public record Journalist(JournalistId id, String name) {
    private static final String PREFIX = "hollowmere:journalist:";
    private static final int VERSION = 2;

    public static Journalist parse(String card) throws Malformed {
        return Encoding.whole(Encoding.unarmour(PREFIX, card), in -> {
            Encoding.version(in, 1, VERSION);
            return read(in);
        });
    }

    public String card() {
        return Encoding.armour(PREFIX, Encoding.bytesOf(out -> write(out.u8(VERSION))));
    }

    public static Journalist read(WireReader in) throws Malformed {
        return new Journalist(new JournalistId(in.bytes(Id.SIZE)), NewsroomFormat.name(Encoding.text(in)));
    }

    void write(WireWriter out) {
        Encoding.writeText(out.bytes(id.reveal()), name);
    }
}
