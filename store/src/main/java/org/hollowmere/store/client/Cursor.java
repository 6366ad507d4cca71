package org.hollowmere.store.client;

import java.util.Map;
import java.util.TreeMap;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.protocol.Place;
import org.hollowmere.store.wire.Encoding;

/** How far a reader has come in each host's log, for one selection. A host that has restarted lists everything again. */
public record Cursor(Map<Address, Place> places) {
    public static final Cursor START = new Cursor(Map.of());

    private static final int VERSION = 1;

    public static Cursor read(WireReader in) throws Malformed {
        Encoding.version(in, VERSION, VERSION);
        var places = new TreeMap<Address, Place>();
        for (int left = in.u8(); left > 0; left--) places.put(Encoding.address(in), Place.read(in));
        return new Cursor(places);
    }

    public void write(WireWriter out) {
        out.u8(VERSION).u8(places.size());
        new TreeMap<>(places).forEach((host, place) -> place.write(out.bytes(host.reveal())));
    }

    Place at(Address host) {
        return places.getOrDefault(host, Place.START);
    }
}
