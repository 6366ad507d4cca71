package org.hollowmere.daemon.cli;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.Pasted;
import org.hollowmere.daemon.config.NameFile;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.daemon.traffic.DataSize;
import org.hollowmere.daemon.traffic.MonthlyCap;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.node.network.Mirror;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts command-line arguments to values, or says what is wrong with them. */
final class Converters {
    private Converters() {}

    /** Only literals: looking a name up would tell a DNS server about this router. */
    static InetSocketAddress socketAddress(String text) {
        int colon = text.lastIndexOf(':');
        try {
            int port = Integer.parseInt(text.substring(colon + 1));
            if (colon > 0 && port > 0) {
                return new InetSocketAddress(InetAddress.ofLiteral(text.substring(0, colon)), port);
            }
        } catch (IllegalArgumentException _) {
            // Reported below, like any other invalid value.
        }
        throw new TypeConversionException(
                "'" + text + "' is not IP:PORT, such as 192.0.2.7:7470 or [2001:db8::7]:7470");
    }

    /** As {@link #socketAddress} takes it. */
    static String text(InetSocketAddress address) {
        return LocalRouter.text(address.getAddress(), address.getPort());
    }

    static InetAddress ipAddress(String text) {
        try {
            return InetAddress.ofLiteral(text);
        } catch (IllegalArgumentException _) {
            throw new TypeConversionException("'" + text + "' is not an IP address, such as 192.0.2.7 or 2001:db8::7");
        }
    }

    /** A shell leaves {@code ~} as it is after {@code =} and in quotes, and nobody means a folder of that name. */
    static Path path(String text) {
        boolean inHome = text.equals("~") || text.startsWith("~/");
        return inHome ? Path.of(DataOption.home(System.getenv()), text.substring(1)) : Path.of(text);
    }

    static Address address(String text) {
        if (SiteInvitation.isMeant(text)) {
            throw new TypeConversionException(
                    "that is an invitation, which is a secret. Give the address, and the invitation's file with --invitation.");
        }
        if (DropAddress.resembles(text)) throw new TypeConversionException(DropAddress.ONLY_FOR_MAIL);
        try {
            return Address.parse(Pasted.token(text));
        } catch (Malformed e) {
            throw new TypeConversionException("that is not an address: " + e.getMessage() + ". Copy it again.");
        }
    }

    /** The text of an address, or a short name. */
    static final class AddressOrName implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            return NameFile.isName(text) ? text : address(text).revealText();
        }
    }

    /** As {@link AddressOrName}, or a drop's address. */
    static final class Recipient implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            try {
                return DropAddress.resembles(text) && !SiteInvitation.isMeant(text)
                        ? DropAddress.parse(text).revealText()
                        : new AddressOrName().convert(text);
            } catch (Malformed e) {
                throw new TypeConversionException(
                        "that is not a drop's address: " + e.getMessage() + ". Copy all of it again, in quotes.");
            }
        }
    }

    static final class MirrorAddress implements ITypeConverter<Mirror> {
        @Override
        public Mirror convert(String text) {
            try {
                return Mirror.parse(text.strip());
            } catch (Malformed e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }

    static final class Hour implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            if (text.matches("[01]?[0-9]|2[0-3]")) return Integer.valueOf(text);
            throw new TypeConversionException("'" + text + "' is not an hour from 0 to 23");
        }
    }

    static final class Cap implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            try {
                long bytes = DataSize.parse(text);
                if (bytes >= MonthlyCap.MIN_BYTES) return bytes;
            } catch (Malformed e) {
                throw new TypeConversionException("'" + text + "' " + e.getMessage());
            }
            throw new TypeConversionException("'%s' is under %s, the least with which a relay is of use"
                    .formatted(text, DataSize.text(MonthlyCap.MIN_BYTES)));
        }
    }

    static final class DayOfMonth implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            int day = text.matches("[0-9]{1,2}") ? Integer.parseInt(text) : 0;
            if (day >= 1 && day <= MonthlyCap.LAST_FIRST_DAY) return day;
            throw new TypeConversionException(
                    "'%s' is not a day that every month has, from 1 to %d".formatted(text, MonthlyCap.LAST_FIRST_DAY));
        }
    }

    static final class Guards implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            int count = new Positive().convert(text);
            if (count >= RouterConfig.DEFAULT_MAX_GUARDS && count <= RouterConfig.MOST_GUARDS) return count;
            throw new TypeConversionException("'%s' is not a whole number from %d to %d"
                    .formatted(text, RouterConfig.DEFAULT_MAX_GUARDS, RouterConfig.MOST_GUARDS));
        }
    }

    static final class Addresses implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            if (text.matches("[0-9]{1,2}")) return Integer.valueOf(text);
            throw new TypeConversionException("'" + text + "' is not a whole number from 0 to 99");
        }
    }

    static final class Positive implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            if (text.matches("[1-9][0-9]{0,8}")) return Integer.valueOf(text);
            throw new TypeConversionException("'" + text + "' is not a whole number from 1 to 999999999");
        }
    }
}
