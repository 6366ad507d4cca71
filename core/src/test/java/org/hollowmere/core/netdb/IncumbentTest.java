package org.hollowmere.core.netdb;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.Town;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

/** A subnet has one place, as a floodfill and as a relay, and a second router there cannot take it from the first. */
class IncumbentTest {
    /** So few floodfills that each is a home of every destination. */
    private final Town town = new Town(Publication.REPLICAS, 24);

    @Test
    void aFloodfillKeepsItsPlaceAgainstAGroundKeyForAsLongAsItLives() {
        Machine incumbent = town.floodfills.getFirst();
        Machine rival = town.startFloodfill(keyBelow(incumbent.contact().id()), beside(incumbent));
        town.run(90_000);
        assertThat(homes()).contains(incumbent.contact()).doesNotContain(rival.contact());

        town.evict(incumbent.endpoint);
        town.run(60_000);
        assertThat(homes()).contains(rival.contact()).doesNotContain(incumbent.contact());
    }

    @Test
    void rivalsThatStartTogetherEndWithOneInEveryTable() {
        for (int i = 0; i < 4; i++) town.addFloodfill();
        town.run(20_000);
        Machine one = town.startFloodfill(Seed.generate(town.random), town.newSubnet());
        Machine other = town.startFloodfill(Seed.generate(town.random), beside(one));
        town.run(120_000);

        var held = new HashSet<Contact>();
        for (Machine floodfill : town.floodfills) {
            FloodfillTable table = floodfill.netDb().floodfills();
            held.add(requireNonNull(table.at(table.place(one.endpoint)))
                    .contact()
                    .withoutEarlyKey());
        }
        assertThat(held).singleElement().isIn(one.contact(), other.contact());
    }

    @Test
    void aRelayKeepsItsListingForAsLongAsItRegisters() {
        Machine incumbent = town.relays.getFirst();
        var rival = new Squatter(beside(incumbent));
        insist(rival, 60);
        assertThat(listings(incumbent.contact().id())).isEqualTo(RelaySample.REGISTRARS);
        assertThat(relaysKnownToANewcomer()).contains(incumbent.contact().id()).doesNotContain(rival.card.id());

        town.evict(incumbent.endpoint);
        insist(rival, 55);
        assertThat(relaysKnownToANewcomer()).contains(rival.card.id());
    }

    private List<RouterId> relaysKnownToANewcomer() {
        Machine newcomer = town.join(town.bootstrap());
        town.run(4_000);
        return newcomer.netDb().relays().candidates().stream()
                .map(relay -> relay.contact().id())
                .toList();
    }

    private void insist(Squatter rival, int seconds) {
        for (int second = 0; second < seconds; second++) {
            town.floodfills.forEach(rival::registerWith);
            town.run(1_000);
        }
    }

    private long listings(RouterId relay) {
        String id = HexFormat.of().formatHex(relay.reveal());
        return town.floodfills.stream()
                .flatMap(floodfill -> floodfill.router().relayRecords().stream())
                .filter(record -> "relay_card".equals(record.get("kind")) && id.equals(record.get("router")))
                .count();
    }

    private Set<Contact> homes() {
        var homes = new HashSet<Contact>();
        for (Machine relay : town.relays.subList(0, 6)) {
            relay.host().homes.forEach(home -> homes.add(home.withoutEarlyKey()));
        }
        return homes;
    }

    private Seed keyBelow(RouterId id) {
        while (true) {
            Seed seed = Seed.generate(town.random);
            if (new RouterId(town.crypto.signer(seed.reveal()).publicKey()).compareTo(id) < 0) return seed;
        }
    }

    private final class Squatter extends Intruder {
        final RouterCard card;

        Squatter(Endpoint at) {
            super(IncumbentTest.this.town, at);
            var contact = new Contact(links.id(), endpoint, null);
            card = RouterCard.issue(
                    town.crypto.signer(seed.reveal()), contact, FloodfillPolicy.NEVER, 100_000, now(), town.crypto);
        }

        void registerWith(Machine floodfill) {
            dial(floodfill).send(NetDbFrame.of(NetDbFrame.REGISTER, card.toBytes()));
        }
    }

    private static Endpoint beside(Machine router) {
        return Endpoint.ipv4((int) router.endpoint.low() + 0x4d05, 7117);
    }
}
