package org.hollowmere.core.netdb;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.tunnel.Essentials;
import org.hollowmere.core.tunnel.Lease;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.fuzz.ClearCrypto;
import org.hollowmere.fuzz.Clock;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.hollowmere.fuzz.Village;

/** Requests and replies with their records and aliases, the parts and envelopes that they come in, and lease sets. */
public final class RecordTarget implements Target {
    private final Crypto crypto = new ClearCrypto();
    private final Clock clock = new Clock();
    private final Essentials essentials = clock.essentials(crypto);
    private final byte[] key = new byte[Crypto.KEY];

    @Override
    public void run(Input in) throws Malformed {
        switch (in.below(6)) {
            case 0 -> obey(Request.read(new WireReader(in.rest())));
            case 1 -> obey(Request.read(new WireReader(in.padded(in.below(Parts.SIZE)))));
            case 2 -> obey(new RequestOpener(essentials, Seed.generate(essentials.random()), 1).open(0, in.rest()));
            case 3 -> {
                byte[] sealed = new WireWriter()
                        .i64(0)
                        .bytes(in.rest())
                        .zeros(Crypto.TAG)
                        .toBytes();
                var home = new Contact(new RouterId(key), Village.endpoint(0), null);
                if (new ReturnAddress(new Lease(home, 1, 0), key).open(crypto, sealed) instanceof Reply.Relays relays) {
                    relays.entries();
                }
            }
            case 4 -> {
                byte[] ciphertext = new WireWriter()
                        .zeros(LeaseRecord.KEY_PART + DailyKeys.SALT + Long.BYTES - in.below(4))
                        .bytes(in.rest())
                        .zeros(Crypto.TAG)
                        .toBytes();
                new DailyKeys(key, key)
                        .decrypt(crypto, new LeaseRecord(new Proof(new BlindedKey(key), 0, 0, key), ciphertext));
            }
            default -> {
                var reassembly = new Reassembly(clock.timers);
                while (in.hasMore()) reassembly.add(in.below(2), new WireReader(in.chunk(255)));
            }
        }
    }

    /** What a floodfill passes on must be what it read. */
    private void obey(Request request) throws Malformed {
        byte[] bytes = request.toBytes();
        if (!Arrays.equals(bytes, Request.read(new WireReader(bytes)).toBytes())) {
            throw new AssertionError("it changed");
        }
        if (request instanceof Request.Store store) new Shelf(essentials, 1).put(store.record());
        if (request instanceof Request.Update update) {
            new LeaseRecord(update.proof(), new byte[LeaseRecord.KEY_PART]).updated(update.proof(), update.leasePart());
        }
        if (request instanceof Request.StoreAlias store) new AliasShelf(clock.timers).put(store.slot(), store.entry());
    }
}
