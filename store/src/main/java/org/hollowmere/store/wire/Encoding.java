package org.hollowmere.store.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.Pasted;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** The field types that the formats of the store and its clients add to those of {@link WireReader}. */
public final class Encoding {
    private static final String OTHER_VERSION = "another version of Hollowmere made it";

    @FunctionalInterface
    public interface Reader<T> {
        T read(WireReader in) throws Malformed;
    }

    private Encoding() {}

    /** Reads a value that must take all of the bytes. */
    public static <T> T whole(byte[] bytes, Reader<T> reader) throws Malformed {
        var in = new WireReader(bytes);
        return in.end(reader.read(in));
    }

    public static byte[] bytesOf(Consumer<WireWriter> value) {
        var out = new WireWriter();
        value.accept(out);
        return out.toBytes();
    }

    public static int version(WireReader in, int oldest, int newest) throws Malformed {
        int version = in.u8();
        if (version < oldest || version > newest) throw new Malformed(OTHER_VERSION);
        return version;
    }

    /** What to do about a file that does not parse. One of another version is not damaged. */
    public static String advice(Malformed failure, String ifDamaged) {
        return isOtherVersion(failure) ? "Use it with the version that made it." : ifDamaged;
    }

    public static boolean isOtherVersion(Exception failure) {
        return OTHER_VERSION.equals(failure.getMessage());
    }

    /** A u32 that fits an int. */
    public static int number(WireReader in) throws Malformed {
        long value = in.u32();
        if (value > Integer.MAX_VALUE) throw new Malformed("a number is too large");
        return (int) value;
    }

    public static <T> List<T> list(WireReader in, int max, Reader<T> element) throws Malformed {
        int count = in.u16();
        if (count > max) throw new Malformed("a list is too long");
        var list = new ArrayList<T>();
        for (int i = 0; i < count; i++) list.add(element.read(in));
        return List.copyOf(list);
    }

    public static <T> void writeList(WireWriter out, Collection<T> list, BiConsumer<T, WireWriter> element) {
        out.u16(list.size());
        for (T each : list) element.accept(each, out);
    }

    public static void writeIds(WireWriter out, Collection<? extends Id> ids) {
        writeList(out, ids, (id, _) -> out.bytes(id.reveal()));
    }

    public static <T> Optional<T> optional(WireReader in, Reader<T> value) throws Malformed {
        return in.flag() ? Optional.of(value.read(in)) : Optional.empty();
    }

    public static <T> void writeOptional(WireWriter out, Optional<T> value, BiConsumer<T, WireWriter> writer) {
        out.flag(value.isPresent());
        value.ifPresent(present -> writer.accept(present, out));
    }

    /** A u32 length, and that many bytes. */
    public static byte[] longBlob(WireReader in, int maxBytes) throws Malformed {
        int length = number(in);
        if (length > maxBytes) throw new Malformed("a field is too long");
        return in.bytes(length);
    }

    public static void writeLongBlob(WireWriter out, byte[] bytes) {
        out.u32(bytes.length).bytes(bytes);
    }

    public static Address address(WireReader in) throws Malformed {
        return new Address(in.bytes(Id.SIZE));
    }

    public static String text(WireReader in) throws Malformed {
        return text(in, Character.MAX_VALUE);
    }

    public static String text(WireReader in, int maxBytes) throws Malformed {
        byte[] bytes = in.blob();
        String text = new String(bytes, UTF_8);
        if (bytes.length > maxBytes) throw new Malformed("a text is too long");
        if (!Arrays.equals(bytes, text.getBytes(UTF_8))) throw new Malformed("a text is not UTF-8");
        return text;
    }

    public static void writeText(WireWriter out, String text) {
        out.blob(text.getBytes(UTF_8));
    }

    /** For what people copy and paste: a prefix, and base32 of the bytes and their checksum. */
    public static String armour(String prefix, byte[] bytes) {
        return prefix
                + Base32.encode(
                        new WireWriter().bytes(bytes).bytes(checksum(bytes)).toBytes());
    }

    /** Mail programs break long lines, and QR codes are smaller in capitals, so neither matters. */
    public static byte[] unarmour(String prefix, String text) throws Malformed {
        String plain = Pasted.token(text).toLowerCase(Locale.ROOT);
        if (!plain.startsWith(prefix)) throw new Malformed("it does not start with " + prefix);
        var in = new WireReader(Base32.decode(plain.substring(prefix.length())));
        byte[] bytes = in.bytes(in.remaining() - Integer.BYTES);
        if (!Arrays.equals(in.rest(), checksum(bytes))) throw new Malformed("a part is missing or mistyped");
        return bytes;
    }

    private static byte[] checksum(byte[] bytes) {
        return Arrays.copyOf(Suite.hash("checksum", bytes), Integer.BYTES);
    }

    public static String hex(Id id) {
        return HexFormat.of().formatHex(id.reveal());
    }
}
