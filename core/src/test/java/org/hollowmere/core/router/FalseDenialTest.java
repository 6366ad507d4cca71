package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.Readers;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A message to an address that is online waits for its record, and a person who waits is not told "not found". For a person the
 * trouble lasts, and for a message it ends in time.
 */
@Tag("slow")
final class FalseDenialTest {
    enum Caller {
        MESSAGE,
        PERSON
    }

    private final VirtualNetwork network = new VirtualNetwork(12, 12);
    private final Seed keys = Seed.generate(network.random);
    private final Address address = keys.address(network.crypto);
    private final Readers.Invited ada = new Readers.Invited("ada", Seed.generate(network.random));
    private final Readers.Invited ben = new Readers.Invited("ben", Seed.generate(network.random));

    @Test
    void notForThoseWhoAskOnceItIsReadyWhileEarlierLookupsAreOpen() throws Refused {
        Machine far = network.relays.getLast();
        far.becomePersonalRouter();
        hearLate(far);
        App reader = far.hostUnpublished();
        network.run(60_000);
        var sites = new ArrayList<App>();
        for (int draw = 0; draw < 10; draw++) {
            Seed fresh = Seed.generate(network.random);
            for (int early = 0; early < 15 * draw; early++, network.run(20))
                lookUp(reader, fresh.address(network.crypto));
            App site = network.relays.get(draw).open(fresh);
            sites.add(site);
            for (int asked = 0; asked < 40; network.run(20)) {
                if (site.destination().isReady()) {
                    reader.visit(site.destination().address());
                    asked++;
                } else {
                    lookUp(reader, site.destination().address());
                }
            }
        }
        network.runUntil(() -> reader.deliveredAt.size() + reader.failures.size() == 400);
        assertThat(sites).allMatch(site -> site.received.size() == 40);
    }

    @Test
    void norByItsBareAddressAfterARevokedInvitation() throws Refused {
        App site = site(ada);
        App visitor = network.relays.getLast().hostUnpublished();
        send(visitor, ben);
        send(visitor, ada);
        network.run(10_000);
        assertThat(site.readers).containsExactly("ada");
        send(visitor, ben);
        visitor.connect(site).send(new Message(new byte[1]));
        network.run(10_000);

        assertThat(site.readers).containsExactly("ada", "ada");
        network.run(50_000);
        assertThat(site.readers).hasSize(2);
        assertThat(visitor.failureReasons).containsExactly(Reason.NOT_FOUND, Reason.NOT_FOUND);
    }

    @Test
    void eachStreamEntersWithItsOwnInvitation() throws Refused {
        App site = site(ada, ben);
        App visitor = network.relays.getLast().hostUnpublished();
        send(visitor, ada);
        send(visitor, ben);
        network.run(10_000);
        assertThat(site.readers).containsExactlyInAnyOrder("ada", "ben");
    }

    @Test
    void norAfterTheLastInvitationThatWorkedIsRevoked() throws Refused {
        App site = site(ada, ben);
        App visitor = network.relays.getLast().hostUnpublished();
        for (Readers.Invited reader : List.of(ada, ben)) {
            send(visitor, reader);
            network.run(5_000);
        }
        site.destination().admitOnly(Readers.of(network.crypto, keys, List.of(ada)));
        network.run(30_000);
        visitor.tell(site, new byte[1]);
        assertThat(site.readers).containsExactly("ada", "ben", "ada");
    }

    @ParameterizedTest
    @EnumSource
    void norAcrossAPartitionOfOverTenMinutes(Caller caller) throws Refused {
        assertNotDeniedAcrossACut(caller, 6, 780_000);
    }

    @ParameterizedTest
    @EnumSource
    void norOnTheSmallerSideOfOne(Caller caller) throws Refused {
        assertNotDeniedAcrossACut(caller, 8, 150_000);
    }

    /** The smaller side above may have no floodfill that could deny anything. */
    @Test
    void norOnOneThatHasAllTheKeepers() throws Refused {
        assertNotDeniedBesideTheKeepers(List.of());
    }

    @Test
    void norOnceThoseHaveRestarted() throws Refused {
        assertNotDeniedBesideTheKeepers(network.keepers());
    }

    @Test
    void norIsAMessageOnTheLargerSide() throws Refused {
        assertNotDeniedAcrossACut(Caller.MESSAGE, 3, 150_000);
    }

    @Test
    void norIsAPersonOnTheLargerSide() throws Refused {
        assertNotDeniedAcrossACut(Caller.PERSON, 3, 150_000);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/not-found-in-a-partition.md", withExceptions = AssertionError.class)
    void norAfterTenMinutesThere() throws Refused {
        assertNotDeniedAcrossACut(Caller.PERSON, 3, 800_000);
    }

    /** The owner's renewals are stale when they arrive, as those of the busiest router are on full cores. */
    @ParameterizedTest
    @EnumSource
    void norWhileRoutersAreTooLateForItsRenewals(Caller caller) throws Refused {
        Machine owner = network.relays.getFirst();
        App site = owner.host(keys);
        App reader = network.relays.getLast().hostUnpublished();
        for (int second = 0; second < 110; second++, network.run(1_000)) {
            for (List<Machine> machines : List.of(network.floodfills, network.relays)) {
                for (Machine machine : machines)
                    network.uplinkDelays.put(machine.endpoint, Math.min(100 * second, 1_200));
            }
            if (second > 10) network.uplinkDelays.put(owner.endpoint, 30_000);
        }
        network.uplinkDelays.keySet().retainAll(Set.of(owner.endpoint));
        assertNotDenied(caller, reader, site, network.uplinkDelays::clear);
    }

    @ParameterizedTest
    @EnumSource
    void norWhenItsRenewalsHaveBeenLostForUnderAMinute(Caller caller) throws Refused {
        assertNotDeniedAfterLostRenewals(caller, Duration.ofHours(12), 36_000);
    }

    @ParameterizedTest
    @EnumSource
    void norIfThatMinuteSpansMidnight(Caller caller) throws Refused {
        assertNotDeniedAfterLostRenewals(caller, Duration.ofHours(24), 36_000);
    }

    @ParameterizedTest
    @CsvSource({"MESSAGE, 90000", "PERSON, 90000", "PERSON, 540000", "MESSAGE, 700000"})
    void norWhenTheyHaveBeenLostForLonger(Caller caller, long millis) throws Refused {
        assertNotDeniedAfterLostRenewals(caller, Duration.ofHours(12), millis);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/unrenewed-address-is-not-found.md", withExceptions = AssertionError.class)
    void norIsAPersonAfterTenMinutesOfThat() throws Refused {
        assertNotDeniedAfterLostRenewals(Caller.PERSON, Duration.ofHours(12), 700_000);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/restarted-floodfills-forget-their-doubt.md",
            withExceptions = AssertionError.class)
    void norIfAllFloodfillsRestartMeanwhile() throws Refused {
        Machine owner = network.relays.getFirst();
        App site = owner.host(keys);
        App reader = network.relays.getLast().hostUnpublished();
        network.cutOff.add(owner.endpoint);
        for (Machine floodfill : network.floodfills) {
            floodfill.restart();
            network.run(10_000);
        }
        network.run(120_000);
        assertNotDenied(Caller.PERSON, reader, site, network.cutOff::clear);
    }

    @Test
    void butAPersonIsSoonToldOfAnAddressThatLeftOverTenMinutesAgo() throws Refused {
        App site = network.relays.getFirst().host(keys);
        App reader = network.relays.getLast().hostUnpublished();
        site.destination().close();
        network.run(Replication.DOUBT_MILLIS + 1_000);
        reader.visit(address);
        network.run(2_000);
        assertThat(reader.failureReasons).containsExactly(Reason.NOT_FOUND);
    }

    @Test
    void butAPersonIsSoonToldOfAnAddressThatNobodyHas() throws Refused {
        App reader = network.relays.getLast().hostUnpublished();
        network.run(60_000);
        reader.visit(address);
        network.run(2_000);
        assertThat(reader.failureReasons).containsExactly(Reason.NOT_FOUND);
    }

    private void assertNotDeniedAfterLostRenewals(Caller caller, Duration timeOfDay, long lostMillis) throws Refused {
        long at = approach(timeOfDay);
        Machine owner = network.relays.getFirst();
        App site = owner.host(keys);
        App reader = network.relays.getLast().hostUnpublished();
        network.run(at - 31_000 - network.wallClock());
        network.cutOff.add(owner.endpoint);
        network.run(lostMillis);
        assertNotDenied(caller, reader, site, network.cutOff::clear);
    }

    /** Restarts the network three minutes before that time, which it returns. */
    private long approach(Duration timeOfDay) {
        long at =
                VirtualNetwork.EPOCH - VirtualNetwork.EPOCH % Duration.ofDays(1).toMillis() + timeOfDay.toMillis();
        network.suspend(at - 180_000 - network.wallClock());
        network.floodfills.forEach(Machine::restart);
        network.relays.forEach(Machine::restart);
        return at;
    }

    private void assertNotDeniedAcrossACut(Caller caller, int ofEachKindWithOwner, long millis) throws Refused {
        App site = network.relays.getFirst().host(keys);
        App reader = network.relays.getLast().hostUnpublished();
        var west = new HashSet<Endpoint>();
        for (List<Machine> machines : List.of(network.floodfills, network.relays)) {
            machines.subList(0, ofEachKindWithOwner).forEach(machine -> west.add(machine.endpoint));
            machines.forEach(machine -> hearOnlyOwnSide(machine, west));
        }
        network.run(millis);
        assertNotDenied(caller, reader, site, west::clear);
    }

    private void assertNotDeniedBesideTheKeepers(List<Machine> restarting) throws Refused {
        network.relays.getFirst().host(keys);
        App reader = network.relays.getLast().hostUnpublished();
        var east = new HashSet<Endpoint>();
        network.keepers().forEach(keeper -> east.add(keeper.endpoint));
        network.relays.subList(6, 12).forEach(relay -> east.add(relay.endpoint));
        for (List<Machine> machines : List.of(network.floodfills, network.relays))
            machines.forEach(machine -> hearOnlyOwnSide(machine, east));
        network.run(60_000);
        for (Machine keeper : restarting) {
            keeper.restart();
            hearOnlyOwnSide(keeper, east);
            network.run(20_000);
        }

        for (int minute = 0; minute < 12; minute++, network.run(60_000)) reader.visit(address);

        assertThat(reader.failureReasons).hasSize(12).isSubsetOf(Reason.NO_RECORD, Reason.TIMEOUT);
    }

    private void assertNotDenied(Caller caller, App reader, App site, Runnable endTrouble) throws Refused {
        if (caller == Caller.MESSAGE) {
            assertArrivesOnceTroubleEnds(reader, site, endTrouble);
            return;
        }
        for (int ask = 0; ask < 5; ask++, network.run(2_000)) reader.visit(address);
        network.run(RestartTimers.BRIEF_PATIENCE + RestartTimers.MAX_LOOKUP_PAUSE);
        assertThat(reader.failureReasons).hasSize(5).containsOnly(Reason.NO_RECORD);
    }

    private void assertArrivesOnceTroubleEnds(App reader, App site, Runnable endTrouble) throws Refused {
        for (int ask = 0; ask < 5; ask++, network.run(3_000))
            reader.sendWhenThereIsRoom(reader.connect(site), new byte[1]);
        endTrouble.run();
        network.run(50_000);
        assertThat(reader.failureReasons).isEmpty();
        assertThat(site.received).hasSize(5);
    }

    /** Empty answers are then still on their way when the record has been acknowledged. */
    private void hearLate(Machine machine) {
        var line = new ArrayDeque<VirtualNetwork.Packet>();
        network.settle(machine.endpoint, new VirtualNetwork.Resident() {
            @Override
            public void hear(VirtualNetwork.Packet packet) {
                line.add(packet);
            }

            @Override
            public void turn() {
                while (!line.isEmpty() && line.element().sentAt() + 400 <= network.now()) machine.hear(line.remove());
                machine.turn();
            }
        });
    }

    private void hearOnlyOwnSide(Machine machine, Set<Endpoint> west) {
        network.settle(machine.endpoint, new VirtualNetwork.Resident() {
            @Override
            public void hear(VirtualNetwork.Packet packet) {
                if (west.contains(packet.from()) == west.contains(packet.to())) machine.hear(packet);
            }

            @Override
            public void turn() {
                machine.turn();
            }
        });
    }

    private App site(Readers.Invited... invited) {
        App site = network.relays.getFirst().open(keys);
        site.destination().admitOnly(Readers.of(network.crypto, keys, List.of(invited)));
        network.run(60_000);
        return site;
    }

    /** As the application socket does. */
    private void send(App visitor, Readers.Invited as) throws Refused {
        Seed siteSecret = Readers.of(network.crypto, keys, List.of()).siteSecret();
        SiteInvitation invitation = SiteInvitation.sign(network.crypto, keys, siteSecret, as.secret());
        visitor.destination().useInvitation(invitation);
        Stream stream = visitor.destination().connect(address);
        stream.useOnly(invitation);
        stream.send(new Message(new byte[1]));
    }

    private static void lookUp(App reader, Address address) {
        reader.destination().resolve(address, Resolver.UNCACHED, new Resolver.Answer() {
            @Override
            public void onFound(LeaseSet leaseSet) {}

            @Override
            public void onFailed(Reason reason) {}
        });
    }
}
