package org.hollowmere.daemon.api;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.bytes.OwnSlots;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.facts.Series;
import org.hollowmere.store.wire.Suite;

/** A request's fields, checked as they are taken, and the way to reply to it. */
record ApiRequest(Map<String, Object> fields, ApiReply reply) {
    private static final int MAX_LABEL = 256;

    boolean has(String name) {
        return fields.containsKey(name);
    }

    String text(String name) throws Rejection {
        if (fields.get(name) instanceof String text) return text;
        throw expected(name, "a string");
    }

    long count(String name) throws Rejection {
        if (fields.get(name) instanceof Long count && count >= 0) return count;
        throw expected(name, "a whole number, from 0 and below 2^63");
    }

    boolean flag(String name, boolean otherwise) throws Rejection {
        if (fields.getOrDefault(name, otherwise) instanceof Boolean flag) return flag;
        throw expected(name, "true or false");
    }

    /** The keys that a secret stands for. No secret gives those of a name, even if it is a copy of their seed. */
    Seed seed(String name) throws Rejection {
        String secret = text(name);
        if (secret.length() != 2 * Seed.SIZE || !secret.chars().allMatch(HexFormat::isHexDigit))
            throw expected(name, 2 * Seed.SIZE + " random hexadecimal digits");
        return new Seed(Suite.derive(HexFormat.of().parseHex(secret), "throwaway"));
    }

    OwnSlots slot() throws Rejection {
        if (!has("slot") && !has("slot_count")) return OwnSlots.SOLE;
        if (!(fields.get("slot") instanceof Long number && number >= 0 && number < Slot.COUNT))
            throw expected("slot", "a whole number from 0 to " + (Slot.COUNT - 1));
        Slot here = Slot.of(number.intValue());
        if (!has("slot_count")) return new OwnSlots(here, 0);
        if (fields.get("slot_count") instanceof Long count && count > number && count <= Slot.COUNT)
            return new OwnSlots(here, count.intValue());
        throw expected("slot_count", "a whole number above the slot's, and at most " + Slot.COUNT);
    }

    Optional<Series> series() throws Rejection {
        if (!has("series")) return Optional.empty();
        try {
            if (fields.get("series") instanceof List<?> it
                    && it.size() == 3
                    && it.get(0) instanceof Long id
                    && it.get(1) instanceof Long first
                    && it.get(2) instanceof Long failed) return Optional.of(Series.of(id, first, failed));
            throw expected("series", "a list of three whole numbers");
        } catch (Malformed _) {
            throw expected("series", "[id, first, failed], with 0 <= failed <= first <= 2^53");
        }
    }

    /** The stream label exactly as the application wrote it, so that it can be echoed unchanged. */
    Object label() throws Rejection {
        return label("stream");
    }

    Object label(String name) throws Rejection {
        return switch (fields.get(name)) {
            case String text when text.length() <= MAX_LABEL && isWellFormed(text) -> text;
            case Long number -> number;
            case null, default ->
                throw expected(name, "a label of up to " + MAX_LABEL + " whole characters, or a signed 64-bit number");
        };
    }

    /** Of a destination that is online. */
    Address address(String name) throws Rejection {
        if (Recipient.parse(text(name)) instanceof Recipient.Online(Address address)) return address;
        throw Rejection.of(Reason.BAD_ADDRESS, DropAddress.ONLY_FOR_MAIL);
    }

    /** The invitation that stands in that field in place of an address, if one does. */
    Optional<SiteInvitation> invitation(String name) throws Rejection {
        return fields.get(name) instanceof String text && SiteInvitation.isMeant(text)
                ? Optional.of(parseInvitation(text))
                : Optional.empty();
    }

    private static SiteInvitation parseInvitation(String text) throws Rejection {
        try {
            return SiteInvitation.parseAuthentic(text, new SodiumCrypto());
        } catch (Malformed e) {
            throw Rejection.of(Reason.BAD_ADDRESS, "That is not an invitation: " + e.getMessage() + ". Copy it again.");
        }
    }

    static Address parseAddress(String text) throws Rejection {
        if (SiteInvitation.isMeant(text)) return parseInvitation(text).site();
        try {
            return Address.parse(text);
        } catch (Malformed e) {
            throw Rejection.of(Reason.BAD_ADDRESS, "That is not an address: " + e.getMessage() + ". Copy it again.");
        }
    }

    Message message() throws Rejection {
        byte[] data;
        try {
            data = Base64.getDecoder().decode(text("data"));
        } catch (IllegalArgumentException _) {
            throw expected("data", "in base64");
        }
        if (data.length > Message.MAX_DATA) throw Rejection.of(Reason.TOO_LARGE);
        return has("key") ? new Message(data, sha256(text("key"))) : new Message(data);
    }

    private static byte[] sha256(String text) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(encode(text));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    /** UTF-8 has no unpaired surrogates, so a text with one is kept as UTF-16, behind a byte that UTF-8 never uses. */
    private static byte[] encode(String text) {
        if (isWellFormed(text)) return text.getBytes(StandardCharsets.UTF_8);
        ByteBuffer bytes = ByteBuffer.allocate(1 + 2 * text.length()).put((byte) 0xff);
        bytes.asCharBuffer().put(text);
        return bytes.array();
    }

    private static boolean isWellFormed(String text) {
        return StandardCharsets.UTF_8.newEncoder().canEncode(text);
    }

    private static Rejection expected(String name, String kind) {
        return Rejection.badRequest("\"" + name + "\" must be " + kind + ".");
    }
}
