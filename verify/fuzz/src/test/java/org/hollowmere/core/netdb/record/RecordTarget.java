package org.hollowmere.core.netdb.record;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.floodfill.AliasStore;
import org.hollowmere.core.netdb.floodfill.LeaseRecordStore;
import org.hollowmere.core.netdb.floodfill.RequestDecryptor;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.fuzz.ClearCrypto;
import org.hollowmere.fuzz.Clock;
import org.hollowmere.fuzz.InProcessNetwork;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;

/** Requests and replies with their records and aliases, the parts and envelopes that they come in, and lease sets. */
public final class RecordTarget implements Target {
    private final Crypto crypto = new ClearCrypto();
    private final Clock clock = new Clock();
    private final Environment env = clock.environment(crypto);
    private final byte[] key = new byte[Crypto.KEY];

    @Override
    public void run(Input in) throws Malformed {
        switch (in.below(6)) {
            case 0 -> obey(NetDbRequest.read(new WireReader(in.rest())));
            case 1 -> obey(NetDbRequest.read(new WireReader(in.padded(in.below(Parts.SIZE)))));
            case 2 -> obey(new RequestDecryptor(env, Seed.generate(env.random()), 1).open(0, in.rest()));
            case 3 -> {
                byte[] sealed = new WireWriter()
                        .i64(0)
                        .bytes(in.rest())
                        .zeros(Crypto.TAG)
                        .toBytes();
                var replica = new Contact(new RouterId(key), InProcessNetwork.endpoint(0), null);
                if (new ReturnAddress(new Lease(replica, 1, 0), key).open(crypto, sealed)
                        instanceof NetDbReply.Relays relays) {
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
                        .decrypt(
                                crypto,
                                new LeaseRecord(
                                        new FreshnessSignature(new BlindedKey(key), Slot.SOLE, 0, 0, key), ciphertext));
            }
            default -> {
                var reassembly = new RecordReassembly(clock.timers);
                while (in.hasMore()) reassembly.add(in.below(2), new WireReader(in.chunk(255)));
            }
        }
    }

    /** What a floodfill passes on must be what it read. */
    private void obey(NetDbRequest request) throws Malformed {
        byte[] bytes = request.toBytes();
        if (!Arrays.equals(bytes, NetDbRequest.read(new WireReader(bytes)).toBytes())) {
            throw new AssertionError("it changed");
        }
        if (request instanceof NetDbRequest.Store store) new LeaseRecordStore(env, 1).put(store.record());
        if (request instanceof NetDbRequest.Update update) {
            new LeaseRecord(update.freshness(), new byte[LeaseRecord.KEY_PART])
                    .updated(update.freshness(), update.leasePart());
        }
        if (request instanceof NetDbRequest.StoreAlias store)
            new AliasStore(clock.timers).put(store.slot(), store.entry());
    }
}
