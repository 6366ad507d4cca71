package org.hollowmere.daemon.api;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.send.DropStream;

/** What a {@code send} names as {@code to}. */
sealed interface Recipient {
    static Recipient parse(String text) throws Rejection {
        if (SiteInvitation.isMeant(text) || !DropAddress.resembles(text))
            return new Online(ApiRequest.parseAddress(text));
        try {
            return new AtDrop(DropAddress.parse(text));
        } catch (Malformed e) {
            throw Rejection.of(
                    Reason.BAD_ADDRESS, "That is not a drop's address: " + e.getMessage() + ". Copy all of it again.");
        }
    }

    Stream connect(DestinationBinding from) throws Refused;

    boolean isPeerOf(Stream stream);

    record Online(Address address) implements Recipient {
        @Override
        public Stream connect(DestinationBinding from) throws Refused {
            return from.destination().connect(address);
        }

        @Override
        public boolean isPeerOf(Stream stream) {
            return !(stream instanceof DropStream) && address.equals(stream.peer());
        }
    }

    record PrivateSite(SiteInvitation invitation) implements Recipient {
        @Override
        public Stream connect(DestinationBinding from) throws Refused {
            Stream stream = from.destination().connect(invitation.site());
            stream.useOnly(invitation);
            return stream;
        }

        @Override
        public boolean isPeerOf(Stream stream) {
            return new Online(invitation.site()).isPeerOf(stream);
        }
    }

    record AtDrop(DropAddress drop) implements Recipient {
        @Override
        public Stream connect(DestinationBinding from) throws Refused {
            return from.outbox().connect(drop);
        }

        @Override
        public boolean isPeerOf(Stream stream) {
            return stream instanceof DropStream it && it.drop().key().equals(drop.key());
        }
    }
}
