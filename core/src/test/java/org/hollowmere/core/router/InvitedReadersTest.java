package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.Readers;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.netdb.record.DailyKeys;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A site that only its invited readers can find or reach. */
final class InvitedReadersTest {
    private final VirtualNetwork network = new VirtualNetwork(12, 12);
    private final Seed keys = Seed.generate(network.random);
    private final Address address = keys.address(network.crypto);
    private final Readers.Invited ada = reader("ada");
    private final Readers.Invited ben = reader("ben");

    @Test
    void theAddressAloneFindsNothingEvenFromAReadersOwnRouter() throws Refused, Malformed {
        App site = site(0, Slot.SOLE, ada);
        visitor(1, ada).tell(site, new byte[1]);
        assertThat(site.readers).containsExactly("ada");

        assertThat(failureOf(network.relays.get(1).hostUnpublished())).isEqualTo(Reason.NOT_FOUND);
        DailyKeys byAddress = DailyKeys.of(network.crypto, address, DailyKeys.day(VirtualNetwork.EPOCH));
        var key = new BlindedKey(network.crypto.blind(address.reveal(), byAddress.blindingFactor()));
        assertThat(network.floodfills).noneMatch(floodfill -> floodfill.stored.contains(key));
    }

    @Test
    void revokingEndsOpenStreamsAndMakesKeptLeasesUseless() throws Refused {
        App site = site(0, Slot.SOLE, ada, ben);
        App staying = visitor(1, ada);
        App revoked = visitor(2, ben);
        for (App visitor : List.of(staying, revoked)) {
            Stream stream = visitor.connect(site);
            visitor.openStreams.add(stream);
            stream.send(new Message(new byte[1]));
        }
        network.runUntil(() -> site.received.size() == 2);

        site.destination().admitOnly(readers(ada));
        int fromCache = revoked.answersFromCache;
        assertThat(failureOf(revoked)).isEqualTo(Reason.TIMEOUT);
        assertThat(revoked.answersFromCache).isGreaterThan(fromCache);
        assertThat(failureOf(revoked)).isEqualTo(Reason.NOT_FOUND);
        assertThat(revoked.openStreams).isEmpty();
        assertThat(staying.openStreams).hasSize(1);
        assertThat(site.received).hasSize(2);
        staying.tell(site, new byte[1]);
    }

    @Test
    void revokingAlsoEndsWhatTheSiteOpenedToAnyoneButARemainingReader() throws Refused {
        App site = site(0, Slot.SOLE, ada, ben);
        App staying = visitor(1, ada);
        App revoked = visitor(2, ben);
        for (App visitor : List.of(staying, revoked)) visitor.tell(site, new byte[1]);
        App adas = network.relays.get(3).host(Seed.generate(network.random));
        App bens = network.relays.get(4).host(Seed.generate(network.random));
        adas.destination().useInvitation(invitationOf(ada));
        adas.connect(site).send(new Message(new byte[1]));
        Stream toAda = site.connect(adas);
        Stream toBen = site.connect(bens);
        for (Stream stream : List.of(toAda, toBen)) {
            site.openStreams.add(stream);
            stream.send(new Message(new byte[1]));
        }
        network.runUntil(() -> site.received.size() == 3 && adas.received.size() + bens.received.size() == 2);

        site.destination().admitOnly(readers(ada, ben, reader("cem")));
        network.run(1_000);
        assertThat(site.openStreams).contains(toAda, toBen);

        site.destination().admitOnly(readers(ada));
        network.run(5_000);
        assertThat(site.openStreams).contains(toAda).doesNotContain(toBen);
        assertThat(bens.destination().status().streams()).isZero();
    }

    @Test
    @ExpectedToFail("journal/bugs/revoked-reader-sees-uptime.md")
    void aRevokedReaderCannotLocateTheRecord() throws Malformed {
        App site = site(0, Slot.SOLE, ada, ben);
        SiteInvitation kept = invitationOf(ben);
        site.destination().admitOnly(readers(ada));
        network.run(60_000);
        network.floodfills.forEach(floodfill -> floodfill.stored.clear());
        network.run(660_000);

        DailyKeys daily =
                DailyKeys.ofPrivateSite(network.crypto, kept.siteSecret(), DailyKeys.day(VirtualNetwork.EPOCH));
        var key = new BlindedKey(network.crypto.blind(address.reveal(), daily.blindingFactor()));
        assertThat(network.floodfills).noneMatch(floodfill -> floodfill.stored.contains(key));
    }

    @Test
    void aPublicSiteThatTurnsPrivateShutsOutThoseWhoKnowItsLeases() throws Refused {
        App site = network.relays.get(0).host(keys);
        App stranger = network.relays.get(1).hostUnpublished();
        stranger.tell(site, new byte[1]);

        site.destination().admitOnly(readers(ada));
        assertThat(site.destination().status().streams()).isZero();
        assertThat(failureOf(stranger)).isEqualTo(Reason.TIMEOUT);
        assertThat(failureOf(stranger).code()).isIn("not_found", "timeout");
        visitor(2, ada).tell(site, new byte[1]);
        assertThat(site.received).hasSize(2);
    }

    @Test
    void aNewInvitationWorksAsSoonAsTheSiteIsReadyAgain() throws Refused {
        App site = site(0, Slot.SOLE);
        Readers.Invited[] all = IntStream.range(0, Readers.MAX)
                .mapToObj(number -> reader("r" + number))
                .toArray(Readers.Invited[]::new);
        App last = visitor(1, all[Readers.MAX - 1]);
        site.destination().admitOnly(readers(all));
        assertThat(site.destination().isReady()).isFalse();
        network.runUntil(site.destination()::isReady);
        last.tell(site, new byte[1]);
        assertThat(site.readers).containsExactly("r63");
    }

    @Test
    void aReaderReachesOnlyTheSlotsThatHaveTheInvitation() throws Refused {
        App behind = site(0, Slot.of(0), ada);
        App current = site(1, Slot.of(1), ada, ben);
        for (int router = 2; router < 6; router++) {
            App visitor = visitor(router, ben);
            for (int stream = 0; stream < 2; stream++)
                assertThat(visitor.tell(current, new byte[1])).isLessThan(5_000);
        }
        App visitor = visitor(6, ada);
        for (int stream = 0; stream < 2; stream++) visitor.tell(current, new byte[1]);
        assertThat(behind.readers).containsExactly("ada");
    }

    @Test
    void twoRoutersInOneSlotStillRaiseTheAlarm() {
        List<App> both = List.of(site(0, Slot.SOLE, ada), site(1, Slot.SOLE, ada));
        network.run(100_000);
        assertThat(both).allMatch(app -> app.destination().status().duplicated());
    }

    @Test
    void anInvitationThatAStrangerMadeUpDoesNotHideAPublicAddress() throws Refused {
        App site = network.relays.get(0).host(keys);
        App misled = network.relays.get(1).hostUnpublished();
        misled.tell(site, new byte[1]);

        misled.destination().useInvitation(new SiteInvitation(address, ada.secret(), ben.secret()));
        misled.destination().connect(address).send(new Message(new byte[1]));
        network.runUntil(() -> site.received.size() == 2 || !misled.failureReasons.isEmpty());

        assertThat(misled.failureReasons).isEmpty();
    }

    private App site(int router, Slot slot, Readers.Invited... invited) {
        App site = network.relays.get(router).open(keys);
        site.destination().takeSlot(slot);
        site.destination().admitOnly(readers(invited));
        network.runUntil(site.destination()::isReady);
        return site;
    }

    private App visitor(int router, Readers.Invited reader) {
        App visitor = network.relays.get(router).hostUnpublished();
        visitor.destination().useInvitation(invitationOf(reader));
        return visitor;
    }

    private SiteInvitation invitationOf(Readers.Invited reader) {
        return SiteInvitation.sign(network.crypto, keys, readers().siteSecret(), reader.secret());
    }

    private Reason failureOf(App sender) throws Refused {
        sender.failureReasons.clear();
        sender.destination().connect(address).send(new Message(new byte[1]));
        network.runUntil(() -> !sender.failureReasons.isEmpty());
        return sender.failureReasons.getFirst();
    }

    private Readers readers(Readers.Invited... invited) {
        return Readers.of(network.crypto, keys, List.of(invited));
    }

    private Readers.Invited reader(String name) {
        return new Readers.Invited(name, Seed.generate(network.random));
    }
}
