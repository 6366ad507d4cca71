package org.hollowmere.mail.box;

import java.util.Arrays;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;

/** A mailbox's records, behind their encryption. Whatever parses must be written in a form that reads back the same. */
public final class MailRecordTarget implements Target {
    @Override
    public void run(Input in) throws Malformed {
        int kind = in.below(5);
        byte[] written = rewrite(kind, in.rest());
        if (!Arrays.equals(written, rewrite(kind, written))) throw new AssertionError("it reads back otherwise");
    }

    private static byte[] rewrite(int kind, byte[] body) throws Malformed {
        var item = new Item(new Name(Section.PARCELS, Position.START), 0, body);
        return switch (kind) {
            case 0 -> Closing.of(item).body();
            case 1 -> KeyPin.toBytes(KeyPin.parse(body));
            case 3 -> SignedList.of(item).body();
            case 4 ->
                CopyList.of(new Item(item.name(), CopyList.PINS, body))
                        .orElseThrow()
                        .toItem(Position.START)
                        .body();
            default -> Parcel.of(item).toItems().getLast().body();
        };
    }
}
