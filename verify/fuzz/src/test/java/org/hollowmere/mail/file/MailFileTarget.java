package org.hollowmere.mail.file;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.RoundTrip;
import org.hollowmere.fuzz.Target;
import org.hollowmere.mail.box.Storage;

/** The records that only a mailbox's own disk has. */
public final class MailFileTarget implements Target {
    @Override
    public void run(Input in) throws Malformed {
        switch (in.below(2)) {
            case 0 ->
                RoundTrip.check(in, it -> LocalRecords.verify(it.rest()), (entry, out) -> out.bytes(entry.bytes()));
            default ->
                RoundTrip.check(
                        in,
                        it -> Stamp.of(new Storage.Item(Stamp.NAME, 0, it.rest())),
                        (stamp, out) -> out.bytes(stamp.toItem().body()));
        }
    }
}
