package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.client.Aliases;
import org.hollowmere.core.netdb.client.LookupClient;
import org.hollowmere.core.netdb.record.Alias;
import org.hollowmere.core.netdb.record.AliasSlot;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Aliases among whole routers, in virtual time that starts five minutes before midnight. */
@Tag("slow")
class AliasTest {
    private static final long START = Instant.parse("2030-01-01T23:55:00Z").toEpochMilli();
    private static final int ROUTERS = 24;
    private static final int FLOODFILLS = 10;

    private final Crypto crypto = new SodiumCrypto();
    private final SplittableRandom random = new SplittableRandom(Seeds.of(2));
    private final SmallNetwork network = new SmallNetwork(ROUTERS, FLOODFILLS, START);

    AliasTest() {
        network.runFor(10_000);
    }

    @Test
    void aNameLeadsToItsOwnerWhateverOthersStoreUnderIt() throws Refused {
        Destination owner = open(ROUTERS - 1);
        Alias name = aliasOf(owner.address());
        assertThat(entries()).as("none unless asked for").isEmpty();
        publish(open(ROUTERS - 2), name);
        assertThat(lookUp(name)).isEqualTo(LookupClient.Failure.NOT_FOUND);

        publish(owner, name);
        publish(open(ROUTERS - 3), name);
        assertThat(lookUp(name)).isEqualTo(owner.address());
    }

    @Test
    void aSlotThatStrangersHaveFilledIsNoDenial() throws Refused {
        assertThat(lookUp(squattedName())).isEqualTo(LookupClient.Failure.TIMEOUT);
    }

    @Test
    @ExpectedToFail("journal/bugs/squatted-name-leads-nowhere.md")
    void norDoesItHideTheOwner() throws Refused {
        assertThat(lookUp(squattedName())).isInstanceOf(Address.class);
    }

    private Alias squattedName() throws Refused {
        Destination owner = open(ROUTERS - 1);
        Alias name = aliasOf(owner.address());
        for (int i = 0; i < 2 * AliasSlot.MAX_ENTRIES + 8; i++) {
            open(FLOODFILLS + i % (ROUTERS - FLOODFILLS)).aliases().publish(name, () -> {});
        }
        network.runFor(20_000);
        owner.aliases().publish(name, () -> {});
        network.runFor(10_000);
        return name;
    }

    @Test
    void floodfillsHoldNeitherNameNorKeyAndNothingThatLastsPastMidnight() throws Refused {
        Destination owner = open(ROUTERS - 1);
        Alias name = aliasOf(owner.address());
        publish(owner, name);
        List<Map<String, Object>> today = entries();
        assertThat(today.toString())
                .contains("ciphertext")
                .doesNotContain(HexFormat.of().formatHex(name.reveal()))
                .doesNotContain(HexFormat.of().formatHex(owner.address().reveal()));

        network.runFor(300_000 - network.now());
        assertThat(lookUp(name)).isEqualTo(owner.address());
        assertThat(entries().stream().map(entry -> entry.get("slot")).distinct())
                .hasSize(2);
        assertThat(entries().stream().map(entry -> entry.get("ciphertext")).distinct())
                .hasSize(2);
    }

    @Test
    void aNameIsFoundAgainAfterAllItsFloodfillsHaveDied() throws Refused {
        Destination owner = open(ROUTERS - 1);
        Alias name = aliasOf(owner.address());
        publish(owner, name);
        network.runFor(2_000);
        assertThat(network.routers().removeIf(router -> !entriesAt(router).isEmpty()))
                .isTrue();

        network.runFor(45_000);
        assertThat(lookUp(name)).isEqualTo(owner.address());
    }

    private void publish(Destination destination, Alias name) {
        var findable = new ArrayList<Alias>();
        destination.aliases().publish(name, () -> findable.add(name));
        network.runUntil(() -> !findable.isEmpty());
    }

    /** From the 129th on they were told that the router was not ready. */
    @Test
    void aCrowdThatAsksForOneNameSharesItsLookup() throws Refused {
        Destination owner = open(ROUTERS - 1);
        publish(owner, aliasOf(owner.address()));

        assertThat(lookUp(aliasOf(owner.address()), 1_000)).containsOnly(owner.address());
    }

    /** From a new destination, which remembers nothing. */
    private Object lookUp(Alias name) throws Refused {
        return lookUp(name, 1).getFirst();
    }

    private List<Object> lookUp(Alias name, int callers) throws Refused {
        var answers = new ArrayList<Object>();
        var answer = new Aliases.Answer() {
            @Override
            public void onFound(Address address) {
                answers.add(address);
            }

            @Override
            public void onFailed(LookupClient.Failure failure) {
                answers.add(failure);
            }
        };
        Aliases aliases = open(FLOODFILLS).aliases();
        for (int i = 0; i < callers; i++)
            aliases.lookUp(name, address -> aliasOf(address).equals(name), answer);
        network.runUntil(() -> answers.size() == callers);
        return answers;
    }

    private Alias aliasOf(Address address) {
        return new Alias(crypto.hash(address.reveal()));
    }

    private List<Map<String, Object>> entries() {
        return network.routers().stream()
                .flatMap(router -> entriesAt(router).stream())
                .toList();
    }

    private static List<Map<String, Object>> entriesAt(Router router) {
        return router.relayRecords().stream()
                .filter(record -> "alias".equals(record.get("kind")))
                .toList();
    }

    private Destination open(int router) throws Refused {
        Destination destination = network.router(router).open(Seed.generate(random), false, new Deaf());
        network.runUntil(destination::isReady);
        return destination;
    }

    private static final class Deaf implements Destination.Listener {
        @Override
        public void onReady() {}

        @Override
        public void onPublished(long version) {}

        @Override
        public void onMessage(Stream stream, long seq, Message message, long deadline) {}

        @Override
        public void onDelivered(Stream stream, long seq) {}

        @Override
        public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {}

        @Override
        public void onRoom(Stream stream) {}

        @Override
        public void onClosed(Stream stream, Reason reason) {}
    }
}
