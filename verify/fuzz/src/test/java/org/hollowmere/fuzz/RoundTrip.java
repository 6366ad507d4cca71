package org.hollowmere.fuzz;

import java.util.Arrays;
import java.util.function.BiConsumer;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;

/** Whatever parses must be written in a form that parses, and that is then written the same. */
public final class RoundTrip {
    private RoundTrip() {}

    public static <T> void check(Input in, Encoding.Reader<T> reader, BiConsumer<T, WireWriter> writer)
            throws Malformed {
        T first = reader.read(new WireReader(in.rest()));
        byte[] written = Encoding.bytesOf(out -> writer.accept(first, out));
        try {
            T second = Encoding.whole(written, reader);
            if (!Arrays.equals(written, Encoding.bytesOf(out -> writer.accept(second, out))))
                throw new AssertionError("it reads back otherwise");
        } catch (Malformed e) {
            throw new AssertionError("it does not read back", e);
        }
    }
}
