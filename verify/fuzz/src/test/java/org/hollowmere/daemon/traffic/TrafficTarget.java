package org.hollowmere.daemon.traffic;

import java.nio.charset.StandardCharsets;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.RoundTrip;
import org.hollowmere.fuzz.Target;

/** A monthly cap as it is typed, and the totals as they are saved. */
public final class TrafficTarget implements Target {
    @Override
    public void run(Input in) throws Malformed {
        if (in.flag()) RoundTrip.check(in, it -> Totals.read(it.rest()), (totals, out) -> out.bytes(totals.toBytes()));
        else if (DataSize.parse(new String(in.rest(), StandardCharsets.UTF_8)) < 0)
            throw new AssertionError("it overflowed");
    }
}
