package org.hollowmere.daemon.traffic;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hollowmere.core.wire.Malformed;

/** An amount of data as people write it. A GB is 1000³ bytes, and a GiB is 1024³. */
public final class DataSize {
    private static final String PREFIXES = "kmgtp";
    private static final Pattern SIZE =
            Pattern.compile("(?=[.,]?\\d)(\\d{0,19})(?:[.,](\\d{1,9}))?([a-z]*?)(?:(?:/|per|a)mo(?:nth)?)?");
    private static final Pattern UNIT =
            Pattern.compile("b|bytes?|[kmgtp](i?)b?|(?:kilo|mega|giga|tera|peta|(kibi|mebi|gibi|tebi|pebi))bytes?");
    private static final BigDecimal MOST = BigDecimal.TEN.pow(18);

    private DataSize() {}

    /** In bytes. The exception's message follows the quoted text in a sentence for the user. */
    public static long parse(String text) throws Malformed {
        String plain = Normalizer.normalize(text, Normalizer.Form.NFKC).replaceAll("[\\s_]", "");
        Matcher size = SIZE.matcher(plain.toLowerCase(Locale.ROOT));
        if (!size.matches()) throw new Malformed("is not a number and a unit, such as 500GB or 1.5TB");
        String whole = "0" + size.group(1);
        String fraction = size.group(2) == null ? "" : size.group(2);
        if (fraction.length() == 3 && !whole.matches("0+"))
            throw new Malformed("could have a thousands separator or a decimal one. Write it like 1500GB or 1.5TB");
        BigDecimal bytes = new BigDecimal(whole + "." + fraction).multiply(bytesIn(size.group(3)));
        if (bytes.compareTo(MOST) > 0) throw new Malformed("is over 1000 PB");
        return bytes.longValue();
    }

    public static String text(long bytes) {
        if (bytes >= 1e12) return String.format(Locale.ROOT, "%.2f TB", bytes / 1e12);
        if (bytes >= 1e9) return String.format(Locale.ROOT, "%.1f GB", bytes / 1e9);
        return String.format(Locale.ROOT, "%.1f MB", bytes / 1e6);
    }

    private static BigDecimal bytesIn(String name) throws Malformed {
        if (name.isEmpty()) throw new Malformed("has no unit. Write it like 500GB, with no space");
        if (name.contains("bit") || name.endsWith("bps"))
            throw new Malformed("is in bits, which measure a line's speed. Give bytes, such as 500GB");
        Matcher unit = UNIT.matcher(name);
        if (!unit.matches()) throw new Malformed("has an unknown unit. Use GB, TB, GiB or TiB");
        boolean binary = "i".equals(unit.group(1)) || unit.group(2) != null;
        return BigDecimal.valueOf(binary ? 1024 : 1000).pow(PREFIXES.indexOf(name.charAt(0)) + 1);
    }
}
