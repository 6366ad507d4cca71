package org.hollowmere.core.networkfile;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * Orders the files of one network. New keepers outrank any serial number, so they can undo a thief's file with the highest
 * one: The Update Framework's recovery from a fast-forward attack.
 *
 * @param roots the length of the chain of keepers
 */
public record Edition(int roots, long serial) {
    public static Edition read(WireReader in) throws Malformed {
        return new Edition(in.u8(), in.u32());
    }

    public byte[] toBytes() {
        return new WireWriter().u8(roots).u32(serial).toBytes();
    }

    public boolean isNewerThan(Edition other) {
        return roots != other.roots ? roots > other.roots : serial > other.serial;
    }

    @Override
    public String toString() {
        return roots + "." + serial;
    }
}
