package org.hollowmere.core.netdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.Town;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Test;

/** Hostile floodfills and crowds of false identities, against whole routers. */
class LyingFloodfillTest {
    private static final int FLOODFILLS = 12;
    private static final int RELAYS = 24;
    private static final int ROUTERS = FLOODFILLS + RELAYS;
    private static final int HOSTILE_PORT = 666;

    private final Town town = new Town(FLOODFILLS, RELAYS);

    @Test
    void inventedFloodfillsGetIntoNoTableAndEclipseNobody() throws Malformed, Refused {
        town.run(40_000); // Floodfills take cards on trust in their first minute.
        App target = town.relays.getFirst().host();
        Liar liar = join(town.newSubnet());
        List<RouterCard> invented = nearest(target.destination().address())
                .limit(100)
                .map(at -> liar.invent(at, true))
                .toList();
        liar.floodfills = _ -> invented;
        for (int second = 0; second < 200; second++) {
            town.run(1_000);
            assertThat(everyone()).allMatch(machine -> knownFloodfills(machine) <= FLOODFILLS + 1);
        }
        assertThat(liar.syncsAnswered).isGreaterThan(50);
        assertThat(town.relays).allMatch(machine -> knownFloodfills(machine) == FLOODFILLS + 1);
        town.relays.getLast().host().tell(target, new byte[1]);
    }

    /** If the destination published to it, its owner would know which router hosts the address. */
    @Test
    void aLiveCardThatIsShownToOneRouterOnlyIsNeverUsed() throws Malformed {
        Machine suspect = town.relays.getFirst();
        App target = suspect.host();
        Liar liar = join(town.newSubnet());
        var marked = new Liar(
                town, nearest(target.destination().address()).findFirst().orElseThrow());
        var shown = new ArrayList<Endpoint>();
        liar.floodfills =
                asker -> asker.equals(suspect.endpoint) && shown.add(asker) ? List.of(marked.card) : List.of();
        marked.announceTo(suspect);
        for (int minute = 0; minute < 20 && shown.size() < 3; minute++) town.run(60_000);
        town.run(20_000);
        assertThat(shown).isNotEmpty();
        assertThat(target.homes).isNotEmpty().noneMatch(LyingFloodfillTest::isHostile);
    }

    @Test
    void liarsWhoAgreeCannotTalkARouterOutOfTheHonestFloodfills() {
        List<RouterCard> gang = joinGang(FLOODFILLS / 2);
        for (int second = 0; second < 240; second++) {
            town.run(1_000);
            assertThat(town.relays).allMatch(machine -> knownFloodfills(machine) >= FLOODFILLS - 2);
        }
        assertThat(town.relays).anyMatch(machine -> knownFloodfills(machine) == FLOODFILLS + gang.size());
    }

    @Test
    void asManyLiarsAsHonestFloodfillsCannotShrinkATable() {
        joinGang(FLOODFILLS);
        town.runUntil(() -> knownFloodfills(town.relays.getFirst()) > FLOODFILLS);
        for (int second = 0; second < 40; second++) {
            town.run(1_000);
            assertThat(town.relays).allMatch(machine -> knownFloodfills(machine) >= FLOODFILLS);
        }
    }

    @Test
    void tenTimesAsManyIdentitiesInThreeSubnetsGetThreePlaces() throws Refused {
        List<Endpoint> subnets = Stream.generate(town::newSubnet).limit(3).toList();
        for (int host = 0; host < 10 * ROUTERS; host++) {
            var at = new Endpoint(0, subnets.get(host % 3).low() + host, HOSTILE_PORT);
            var sybil = new Liar(town, at);
            sybil.relays = List.of(sybil.invent(at, false));
            sybil.announceTo(town.floodfills.get(host % FLOODFILLS));
            sybil.announceTo(town.relays.get(host % RELAYS));
            town.run(20);
        }
        town.run(60_000);
        assertThat(everyone()).allMatch(machine -> knownFloodfills(machine) <= FLOODFILLS + 3);
        assertThat(everyone()).allMatch(machine -> machine.router().status().knownRelays() < ROUTERS + 3);
        List<App> apps = town.relays.stream().map(Machine::host).toList();
        List<Contact> hops = apps.stream()
                .flatMap(app -> app.paths.stream())
                .flatMap(List::stream)
                .toList();
        double share =
                (double) hops.stream().filter(LyingFloodfillTest::isHostile).count() / hops.size();
        System.out.printf("360 identities in 3 subnets, among 36 routers: %.1f%% of hops%n", 100 * share);
        assertThat(share).isLessThan(2 * 3.0 / (ROUTERS + 3));
        apps.getFirst().tell(apps.getLast(), new byte[1]);
    }

    @Test
    void oneHostileCardAmongEightDoesNotCaptureANewcomer() throws Refused {
        App friend = town.relays.getFirst().host();
        var liar = new Liar(town, hostile(town.newSubnet()));
        liar.clockError = 3_600_000;
        List<Endpoint> elsewhere = vacantSubnets().limit(2_000).toList();
        List<RouterCard> invented =
                elsewhere.stream().limit(600).map(at -> liar.invent(at, true)).toList();
        liar.floodfills = _ -> invented;
        liar.relays = elsewhere.stream()
                .limit(Sync.MOST_RELAYS)
                .map(at -> liar.invent(at, false))
                .toList();
        var bootstrap = new ArrayList<>(town.bootstrap().subList(0, 7));
        bootstrap.add(liar.card);
        Machine newcomer = town.join(bootstrap);
        App app = newcomer.host();
        app.tell(friend, new byte[1]);
        assertThat(liar.syncsAnswered).isPositive();
        assertThat(newcomer.router().status().wallClockErrorMillis()).isBetween(-1_000L, 1_000L);
        long hostileGuards = app.paths.stream()
                .map(List::getFirst)
                .distinct()
                .filter(LyingFloodfillTest::isHostile)
                .count();
        assertThat(hostileGuards).isLessThanOrEqualTo(1);
        town.runUntil(() -> knownFloodfills(newcomer) <= FLOODFILLS + 1);
        friend.tell(app, new byte[1]);
    }

    @Test
    void aDestinationsHopsComeFromListsThatItsRouterNeverAskedFor() {
        Machine host = town.relays.getFirst();
        Liar liar = join(town.newSubnet());
        Endpoint beside = new Endpoint(0, liar.endpoint.low() + 1, HOSTILE_PORT);
        liar.relays = List.of(liar.invent(beside, false));
        town.runUntil(() -> knownFloodfills(host) > FLOODFILLS);
        for (int minute = 0; minute < 30 && host.router().status().knownRelays() < ROUTERS; minute++) town.run(60_000);
        assertThat(host.router().status().knownRelays()).as("the marked relay").isEqualTo(ROUTERS);
        var apps = new ArrayList<App>();
        while (apps.size() < 12) apps.add(host.host(Seed.generate(town.random)));
        town.run(60_000);
        apps.forEach(app -> app.paths.clear());
        town.run(480_000);
        assertThat(apps.stream().flatMap(app -> app.paths.stream()))
                .hasSizeGreaterThan(40)
                .noneMatch(path -> isHostile(path.get(1)) || isHostile(path.get(2)));
    }

    /** Liars who each say that the others are the only floodfills. */
    private List<RouterCard> joinGang(int size) {
        var liars = Stream.generate(() -> join(town.newSubnet())).limit(size).toList();
        List<RouterCard> gang = liars.stream().map(liar -> liar.card).toList();
        for (Liar liar : liars) {
            liar.floodfills =
                    _ -> gang.stream().filter(card -> !card.equals(liar.card)).toList();
        }
        return gang;
    }

    private Liar join(Endpoint at) {
        var liar = new Liar(town, at);
        town.floodfills.forEach(liar::announceTo);
        return liar;
    }

    private Stream<Endpoint> nearest(Address address) throws Malformed {
        DailyKeys keys = DailyKeys.of(town.crypto, address, DailyKeys.day(Town.EPOCH));
        long key = new BlindedKey(town.crypto.blind(address.reveal(), keys.blindingFactor())).revealPrefix();
        return vacantSubnets().sorted(Comparator.comparing(at -> Liar.PLACES.place(at) ^ key, Long::compareUnsigned));
    }

    private static Stream<Endpoint> vacantSubnets() {
        return IntStream.range(0x3000, 0x10000)
                .mapToObj(subnet -> Endpoint.ipv4(subnet << 16 | 1, HOSTILE_PORT))
                .filter(Internet.PUBLIC::mayDial);
    }

    private List<Machine> everyone() {
        return Stream.concat(town.floodfills.stream(), town.relays.stream()).toList();
    }

    private static int knownFloodfills(Machine machine) {
        return machine.router().status().knownFloodfills();
    }

    private static Endpoint hostile(Endpoint at) {
        return new Endpoint(at.high(), at.low(), HOSTILE_PORT);
    }

    private static boolean isHostile(Contact contact) {
        return contact.endpoint().port() == HOSTILE_PORT;
    }
}
