package org.hollowmere.mail.box;

import java.util.Arrays;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.Position;

/** A mailbox's records, behind their encryption. Whatever parses must be written in a form that reads back the same. */
public final class MailRecordTarget implements Target {
    @Override
    public void run(Input in) throws Malformed {
        int kind = in.below(2);
        byte[] written = rewrite(kind, in.rest());
        if (!Arrays.equals(written, rewrite(kind, written))) throw new AssertionError("it reads back otherwise");
    }

    private static byte[] rewrite(int kind, byte[] body) throws Malformed {
        var item = new Item(new Name(Section.PARCELS, Position.START), 0, body);
        return switch (kind) {
            case 0 -> {
                Section section = FactFormat.SECTIONS.get(body.length == 0 ? 0 : Math.floorMod(body[0], 5));
                byte[] rest = Arrays.copyOfRange(body, Math.min(1, body.length), body.length);
                Fact fact = FactFormat.parse(new Item(new Name(section, Position.START), 0, rest));
                byte[] written = FactFormat.toItem(fact, () -> Position.START).body();
                yield new WireWriter().u8(body[0] & 0xff).bytes(written).toBytes();
            }
            default -> {
                var _ = Parcel.parse(item).toLetter(true);
                yield Parcel.parse(item).toItem().body();
            }
        };
    }
}
