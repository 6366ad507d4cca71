package org.hollowmere.daemon.bytes;

import java.util.Locale;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.netdb.record.Alias;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;

/** A host name that stands for a destination. Its id is an {@link Address}, or an {@link Alias} of one. */
public record HostName(Id id) {
    private static final String ALIAS_SUFFIX = ".b32.i2p";

    public static boolean isInside(String text) {
        return normal(text).endsWith(Address.SUFFIX) || normal(text).endsWith(ALIAS_SUFFIX);
    }

    /** Parses a name. Leading labels, as in {@code www.ADDRESS}, are ignored. */
    public static HostName parse(String text) throws Malformed {
        String name = normal(text);
        if (!name.endsWith(ALIAS_SUFFIX)) {
            return new HostName(Address.parse(lastLabel(name, Address.SUFFIX) + Address.SUFFIX));
        }
        byte[] hash = Base32.decode(lastLabel(name, ALIAS_SUFFIX));
        if (hash.length != Id.SIZE) throw new Malformed("not the hash of a destination");
        return new HostName(new Alias(hash));
    }

    /** Resolves the name. Calls one of the two callbacks once, possibly before it returns. */
    public void find(ByteDestination through, Consumer<Address> found, Consumer<Reason> failed) {
        if (id instanceof Alias alias) through.lookUp(alias, found, failed);
        else found.accept((Address) id);
    }

    private static String lastLabel(String name, String suffix) throws Malformed {
        if (!name.endsWith(suffix)) throw new Malformed("not a name in this network");
        String labels = name.substring(0, name.length() - suffix.length());
        return labels.substring(labels.lastIndexOf('.') + 1);
    }

    private static String normal(String text) {
        return (text.endsWith(".") ? text.substring(0, text.length() - 1) : text).toLowerCase(Locale.ROOT);
    }
}
