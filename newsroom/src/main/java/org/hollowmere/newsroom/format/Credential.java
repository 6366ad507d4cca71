package org.hollowmere.newsroom.format;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Suite;

/** Lets a journalist list a newsroom's letters. It is good only from the address that it was made for, so no host can use it. */
public record Credential(JournalistId journalist, byte[] signature) {
    public static Credential sign(Seed journalist, Address caller, NewsroomId newsroom) {
        return new Credential(
                JournalistId.of(journalist), Suite.sign(journalist, "credential", caller.reveal(), newsroom.reveal()));
    }

    public static Credential read(WireReader in) throws Malformed {
        return new Credential(new JournalistId(in.bytes(Id.SIZE)), in.bytes(Crypto.SIGNATURE));
    }

    public void write(WireWriter out) {
        out.bytes(journalist.reveal()).bytes(signature);
    }

    public void verify(Address caller, NewsroomId newsroom) throws Malformed {
        Suite.verify(journalist.reveal(), signature, "credential", caller.reveal(), newsroom.reveal());
    }
}
