package org.hollowmere.chat;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.drop.DropAddress;

/** All that is needed to write to someone, and to know their answers: their drop, and the address that it names. */
record Card(String drop, String address) {
    /** As a person has pasted or saved it. */
    static Card parse(String text) throws Malformed {
        DropAddress drop = DropAddress.parse(text);
        return new Card(drop.revealText(), drop.owner().revealText());
    }

    @Override
    public String toString() {
        return "Card[hidden]";
    }
}
