package org.hollowmere.newsroom.format;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.RoundTrip;
import org.hollowmere.fuzz.Target;
import org.hollowmere.newsroom.protocol.NewsroomRecord;

/** A newsroom's records and rosters, behind their signatures. */
public final class SignedRecordTarget implements Target {
    @Override
    public void run(Input in) throws Malformed {
        var key = new Seed(new byte[Seed.SIZE]);
        NewsroomId newsroom = NewsroomId.of(key);
        switch (in.below(6)) {
            case 0 ->
                RoundTrip.check(
                        in,
                        it -> NewsroomRecord.parse(it.rest(), newsroom),
                        (record, out) -> out.bytes(record.toBytes()));
            case 1 -> RoundTrip.check(in, it -> RosterEntry.read(it, newsroom), RosterEntry::write);
            case 2 -> RoundTrip.<Roster>check(in, Roster::read, Roster::write);
            case 3 -> RoundTrip.check(in, Erasure::read, Erasure::write);
            case 4 -> RoundTrip.check(in, Credential::read, Credential::write);
            default -> DeleteToken.numberIn(new Seed(in.padded(Seed.SIZE)), key);
        }
    }
}
