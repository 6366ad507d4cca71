package org.hollowmere.core.netdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.Town;
import org.junit.jupiter.api.Test;

class RenewalTest {
    private final Town town = new Town(Publication.REPLICAS, 40);
    private final App owner = town.relays.getFirst().host();

    @Test
    void everyHomeStaysFreshAndHalfAreNeverMoreThanOneRoundBehind() {
        town.run(20_000);
        for (int second = 0; second < 60; second++) {
            town.run(1_000);
            assertThat(agesOfProofs()).hasSize(Publication.REPLICAS).allMatch(age -> age < 18_000);
            assertThat(agesOfProofs())
                    .filteredOn(age -> age < 10_000)
                    .hasSizeGreaterThanOrEqualTo(Publication.REPLICAS / 2);
        }
    }

    @Test
    void aHomeThatRestartsEmptyIsRefilledBeforeItWouldDenyTheRecord() {
        town.run(20_000);
        town.floodfills.getFirst().restart();
        town.run(Floodfill.YOUTH_MILLIS);

        assertThat(agesOfProofs()).hasSize(Publication.REPLICAS);
    }

    @Test
    void readersFindVersionsThatWereSentAsUpdates() throws Exception {
        long first = owner.leaseSet().version();
        byte[] openingKey = owner.leaseSet().openingKey().kemPublic();
        town.evict(owner.leaseSet().leases().getFirst().gateway().endpoint());
        town.run(30_000);

        assertThat(owner.leaseSet().version()).isGreaterThan(first);
        assertThat(owner.leaseSet().openingKey().kemPublic()).isEqualTo(openingKey);
        town.join(town.bootstrap()).hostUnpublished().tell(owner, new byte[1]);
        assertThat(owner.received).hasSize(1);
    }

    private List<Long> agesOfProofs() {
        return town.floodfills.stream()
                .map(Machine::router)
                .flatMap(router -> router.relayRecords().stream())
                .map(record -> record.get("proved_at"))
                .filter(Long.class::isInstance)
                .map(provedAt -> Town.EPOCH + town.now() - (Long) provedAt)
                .toList();
    }
}
