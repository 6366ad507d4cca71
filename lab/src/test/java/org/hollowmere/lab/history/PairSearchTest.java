package org.hollowmere.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.netdb.record.DailyKeys;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.lab.history.UnlistedKeys.Owner;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Relay 0 is searched. Router N is at 10.0.0.N, and the unlisted routers 1 and 2 serve two slots of one address. */
class PairSearchTest implements Names {
    private static final long NOON = 20_000 * 86_400_000L + 43_200_000;

    private final Crypto crypto = new SodiumCrypto();
    private final Address address =
            new Address(crypto.signer(Seed.generate(new Random(1)).reveal()).publicKey());
    private final List<Map<String, Object>> records = new ArrayList<>();

    @TempDir
    private Path out;

    private HistoryWriter history;
    private PairSearch search;
    private byte[] key;
    private long now;

    /** The keys go through a file, as they do in a benchmark. */
    @BeforeEach
    void begin() throws IOException, Malformed {
        UnlistedKeys.of(List.of(new Owner(0, 1), new Owner(1, 2)), List.of(address, address), NOON, NOON, crypto)
                .write(out.resolve("keys"));
        key = crypto.blind(
                address.reveal(),
                DailyKeys.of(crypto, address, DailyKeys.day(NOON)).blindingFactor());
        history = new HistoryWriter(out, "relay");
        search = new PairSearch(
                0,
                UnlistedKeys.map(out.resolve("keys")),
                router -> router == 1 || router == 2,
                this,
                new Timebase(() -> now, 0, NOON),
                history,
                () -> records);
    }

    @Test
    void aDialIsSeenAtOnceHoweverBrieflyItsLinkLasts() throws IOException {
        store();
        dial(3);
        now = 100;
        dial(2);
        records.removeLast();
        now = 10_000;
        search.searchIfDue();

        assertThat(pairs()).containsExactly("destination 1 at 100");
    }

    @Test
    void soIsARecordThatIsGivenToARelayWithTheAddress() throws IOException {
        dial(1);
        now = 100;
        store();

        assertThat(pairs()).containsExactly("destination 0 at 100, given");
    }

    @Test
    void aCacheNodesCopyIsSeenThoughNothingIsStored() throws IOException {
        dial(1);
        search.onLookupRequest();
        search.searchIfDue();
        records.add(leaseRecord());
        now = 5_000;
        search.searchIfDue();

        assertThat(pairs()).containsExactly("destination 0 at 5000");
    }

    private void store() {
        records.add(leaseRecord());
        search.onStored(new BlindedKey(key));
    }

    private Map<String, Object> leaseRecord() {
        return Map.of("kind", "lease_record", "blinded_key", HexFormat.of().formatHex(key));
    }

    private void dial(int router) {
        search.onPacket(Endpoint.ipv4(10 << 24 | router, 7117));
        records.add(Map.of("kind", "link", "address", "10.0.0." + router + ":7117"));
        search.searchIfDue();
    }

    private List<String> pairs() throws IOException {
        history.close();
        Table pairs = History.seal(out, HandmadeRun.description()).network().of(Kind.PAIRED);
        return IntStream.range(0, pairs.size())
                .mapToObj(row -> "destination " + pairs.get(row, Kind.PAIRED.column("destination")) + " at "
                        + pairs.time(row) + (pairs.is(row, Kind.PAIRED.column("given")) ? ", given" : ""))
                .toList();
    }

    @Override
    public int router(Endpoint endpoint) {
        return (int) endpoint.low() & 0xff;
    }

    @Override
    public int destination(Address other) {
        return 0;
    }
}
