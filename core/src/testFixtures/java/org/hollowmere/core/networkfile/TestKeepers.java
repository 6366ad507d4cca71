package org.hollowmere.core.networkfile;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;

/** Three keepers, of whom two must sign. */
public final class TestKeepers {
    /** In the year 2100. */
    public static final long FAR_OFF = 4_102_444_800_000L;

    public final Crypto crypto = new SodiumCrypto();
    public final List<Crypto.Signer> signers;

    public TestKeepers(long seed) {
        var random = new SplittableRandom(seed);
        signers = IntStream.range(0, 3)
                .mapToObj(_ -> crypto.signer(Seed.generate(random).reveal()))
                .toList();
    }

    public Keepers keepers() throws Malformed {
        return Keepers.of(signers.stream().map(KeeperKey::of).toList(), 2, crypto);
    }

    /** Its cards are of addresses that are set aside for documentation. */
    public Listing listing(long serial, long expiresAt, int cardCount) {
        var random = new SplittableRandom(serial);
        List<RouterInfo> cards = IntStream.range(0, cardCount)
                .mapToObj(i ->
                        RouterInfo.introduction(Seed.generate(random), Endpoint.ipv4(0xc0000201, 1024 + i), crypto))
                .toList();
        return new Listing(serial, expiresAt, "1." + serial, cards, List.of(), List.of(), List.of());
    }

    public NetworkFile file(long serial) throws Malformed {
        return file(listing(serial, FAR_OFF, 3));
    }

    public NetworkFile file(Listing listing) throws Malformed {
        return NetworkFile.of(signed(Draft.first(keepers(), listing, crypto)));
    }

    /** The first file of {@code successors}, to whom these keepers hand over. */
    public NetworkFile handOver(NetworkFile last, TestKeepers successors) throws Malformed {
        return NetworkFile.of(
                successors.signed(signed(Draft.after(last, successors.keepers(), listing(1, FAR_OFF, 3), crypto))));
    }

    public Draft signed(Draft draft) throws Malformed {
        return draft.signedBy(signers.get(0)).signedBy(signers.get(1));
    }
}
