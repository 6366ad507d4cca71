package org.hollowmere.core.networkfile;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * What the keepers say. All of its text is printable ASCII with no spaces, so it is safe to show in a terminal.
 *
 * @param serial counts these keepers' listings, from 1
 * @param expiresAt in Unix milliseconds
 * @param newestVersion of the program, or empty
 * @param bridges the cards of public bridges
 * @param mirrors web addresses at which the newest file is kept
 */
public record Listing(
        long serial,
        long expiresAt,
        String newestVersion,
        List<RouterInfo> cards,
        List<String> bridges,
        List<String> mirrors,
        List<Download> downloads) {
    public static final int MAX_CARDS = 256;
    public static final int MAX_BRIDGES = 16;
    public static final int MAX_MIRRORS = 8;
    public static final int MAX_DOWNLOADS = 32;

    private static final int MAX_TEXT = 2_048;
    private static final long YEAR_10000 = 253_402_300_800_000L;

    /** A package, or the page for browsers. {@code sha256} is in hexadecimal. */
    public record Download(String name, long size, String sha256) {}

    static Listing read(byte[] bytes, Crypto crypto) throws Malformed {
        var in = new WireReader(bytes);
        long serial = in.u32();
        long expiresAt = in.i64();
        if (expiresAt < 0 || expiresAt >= YEAR_10000) throw new Malformed("it has no real date of expiry");
        String version = text(in);
        var cards = new ArrayList<RouterInfo>();
        for (int left = count(in, MAX_CARDS, "contact cards"); left > 0; left--)
            cards.add(RouterInfo.read(in.blob(), crypto));
        List<String> bridges = texts(in, MAX_BRIDGES, "bridges");
        List<String> mirrors = texts(in, MAX_MIRRORS, "mirrors");
        var downloads = new ArrayList<Download>();
        for (int left = count(in, MAX_DOWNLOADS, "downloads"); left > 0; left--)
            downloads.add(new Download(text(in), in.i64(), HexFormat.of().formatHex(in.bytes(Crypto.KEY))));
        return in.end(
                new Listing(serial, expiresAt, version, List.copyOf(cards), bridges, mirrors, List.copyOf(downloads)));
    }

    byte[] toBytes() {
        var out = new WireWriter().u32(serial).i64(expiresAt).blob(utf8(newestVersion));
        out.u16(cards.size());
        cards.forEach(card -> card.write(out));
        for (List<String> texts : List.of(bridges, mirrors)) {
            out.u16(texts.size());
            texts.forEach(text -> out.blob(utf8(text)));
        }
        out.u16(downloads.size());
        for (Download download : downloads)
            out.blob(utf8(download.name))
                    .i64(download.size)
                    .bytes(HexFormat.of().parseHex(download.sha256));
        return out.toBytes();
    }

    private static int count(WireReader in, int most, String what) throws Malformed {
        int count = in.u16();
        if (count > most) throw new Malformed("it has more than " + most + " " + what);
        return count;
    }

    private static List<String> texts(WireReader in, int most, String what) throws Malformed {
        var texts = new ArrayList<String>();
        for (int left = count(in, most, what); left > 0; left--) texts.add(text(in));
        return List.copyOf(texts);
    }

    private static String text(WireReader in) throws Malformed {
        byte[] bytes = in.blob();
        if (bytes.length > MAX_TEXT) throw new Malformed("one of its names is longer than " + MAX_TEXT + " characters");
        for (byte character : bytes) {
            if (character < '!' || character > '~')
                throw new Malformed("its names may have only printable ASCII, and no spaces");
        }
        return new String(bytes, StandardCharsets.US_ASCII);
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
