package org.hollowmere.web.jdk.lang;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Currency;
import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.PropertyResourceBundle;
import java.util.ResourceBundle;
import java.util.Set;
import java.util.stream.Stream;
import org.hollowmere.web.browser.Resources;
import org.hollowmere.web.compiler.Backport;
import org.jspecify.annotations.Nullable;

/** Methods of strings and properties. */
public final class BrowserTextBackports {
    private BrowserTextBackports() {}

    /** Every number's format asks for one, but none shows it. With the next, this leaves out 25 kB of compressed tables. */
    @Backport(Currency.class)
    public static @Nullable Currency getInstance(Locale locale) {
        return null;
    }

    @Backport
    public static String getSymbol(Currency currency, Locale locale) {
        return currency.getCurrencyCode();
    }

    @Backport(Long.class)
    public static long parseUnsignedLong(String text) {
        var value = new BigInteger(text);
        if (text.startsWith("-") || value.bitLength() > Long.SIZE) throw new NumberFormatException("out of range");
        return value.longValue();
    }

    @Backport
    public static Stream<String> lines(String text) {
        var lines = new ArrayList<String>();
        int end = 0;
        while (end < text.length()) {
            int from = end;
            while (end < text.length() && text.charAt(end) != '\n' && text.charAt(end) != '\r') end++;
            lines.add(text.substring(from, end));
            end += text.startsWith("\r\n", end) ? 2 : 1;
        }
        return lines.stream();
    }

    @Backport
    public static Set<String> keySet(ResourceBundle bundle) {
        return new HashSet<>(Collections.list(bundle.getKeys()));
    }

    /** The page has only the English files of these. */
    @Backport(ResourceBundle.class)
    public static ResourceBundle getBundle(String name, Locale locale) {
        return getBundle(name);
    }

    /** TeaVM reads no properties files, and its {@code Properties} keeps only the low byte of each character. */
    @Backport(ResourceBundle.class)
    public static ResourceBundle getBundle(String name) {
        var ascii = new StringBuilder();
        for (char each : Objects.requireNonNull(Resources.text(name.replace('.', '/') + ".properties"), name)
                .toCharArray()) {
            if (each < 128) ascii.append(each);
            else ascii.append("\\u").append(Integer.toHexString(0x10000 | each), 1, 5);
        }
        try {
            return new PropertyResourceBundle(new StringReader(ascii.toString()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
