package org.hollowmere.daemon.bytes;

import java.util.Locale;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;

/** A host name that stands for a destination. */
public record Name(Id id) {
    public static boolean isInside(String text) {
        return normal(text).endsWith(Address.SUFFIX);
    }

    /** Labels in front of the address, as in {@code www.ADDRESS}, are the site's own business. */
    public static Name parse(String text) throws Malformed {
        String name = normal(text);
        int start = name.lastIndexOf('.', name.length() - Address.SUFFIX.length() - 1) + 1;
        return new Name(Address.parse(name.substring(start)));
    }

    public void find(Host through, Consumer<Address> found, Consumer<Reason> failed) {
        found.accept((Address) id);
    }

    private static String normal(String text) {
        return (text.endsWith(".") ? text.substring(0, text.length() - 1) : text).toLowerCase(Locale.ROOT);
    }
}
