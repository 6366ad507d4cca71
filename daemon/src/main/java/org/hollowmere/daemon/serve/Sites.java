package org.hollowmere.daemon.serve;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.daemon.bytes.ByteDestination;
import org.hollowmere.daemon.bytes.ByteDestinations;
import org.hollowmere.daemon.bytes.ByteStream;
import org.hollowmere.daemon.bytes.Forwarder;
import org.hollowmere.daemon.bytes.LocalPorts;
import org.hollowmere.daemon.bytes.OwnSlots;

/** The services that this router offers. Those with one name share a destination, which is online while any is. */
public final class Sites {
    private static final long PROBE_MILLIS = 250;

    private final ByteDestinations byteDestinations;
    private final LocalPorts ports;
    private final Crypto crypto;
    private final Map<Seed, Site> sites = new HashMap<>();

    public Sites(ByteDestinations byteDestinations, LocalPorts ports, Crypto crypto) {
        this.crypto = crypto;
        this.byteDestinations = byteDestinations;
        this.ports = ports;
    }

    /** Whether the keys are another application's, or online in another slot, or that port of theirs leads somewhere else already. */
    public boolean isTaken(Seed keys, Service service) {
        Site site = sites.get(keys);
        if (site == null) return byteDestinations.isOpen(keys);
        if (service.slot().shared() && !service.slot().here().equals(site.slot.here())) return true;
        return site.at(service.port())
                .filter(other -> !other.target().isSameService(service.target()))
                .isPresent();
    }

    /** {@code whenReady} is given the address once it is published, and never from inside this call. */
    public Offer offer(Seed keys, Service service, Consumer<Address> whenReady) throws Refused {
        Site site = sites.get(keys);
        if (site == null) {
            site = new Site(keys, service.slot());
            sites.put(keys, site);
        }
        var offer = new Offer(site, service, whenReady);
        site.offers.add(offer);
        if (site.ready) ports.reactor().after(0, offer::announce);
        return offer;
    }

    public final class Offer {
        private final Site site;
        private final Service service;
        private final Consumer<Address> whenReady;

        private Offer(Site site, Service service, Consumer<Address> whenReady) {
            this.site = site;
            this.service = service;
            this.whenReady = whenReady;
        }

        public Destination destination() {
            return site.byteDestination.destination();
        }

        public void withdraw() {
            if (!site.offers.remove(this) || !site.offers.isEmpty()) return;
            sites.values().remove(site);
            site.byteDestination.close();
        }

        private void announce() {
            if (site.offers.contains(this)) {
                whenReady.accept(destination().address());
            }
        }
    }

    private final class Site implements ByteDestination.Listener {
        final List<Offer> offers = new ArrayList<>();
        final ByteDestination byteDestination;
        final ProxyHeader proxyHeader;
        final OwnSlots slot;
        boolean ready;
        boolean standsAside;

        Site(Seed keys, OwnSlots slot) throws Refused {
            this.slot = slot;
            proxyHeader = new ProxyHeader(crypto, keys);
            byteDestination = byteDestinations.publish(keys, this);
            slot.applyTo(byteDestination.destination());
        }

        Optional<Service> at(int port) {
            return offers.stream()
                    .map(offer -> offer.service)
                    .filter(service -> service.port() == port)
                    .findFirst();
        }

        @Override
        public void onReady() {
            ready = true;
            List.copyOf(offers).forEach(Offer::announce);
        }

        @Override
        public void onCall(ByteStream call) {
            at(call.ports().to())
                    .or(() -> at(Service.ANY_PORT))
                    .ifPresentOrElse(
                            service -> forward(call, service.target()), () -> call.refuse(Reason.STREAM_CLOSED));
        }

        private void forward(ByteStream call, Target target) {
            String reader = call.reader();
            int port = call.ports().to();
            byte[] header = {};
            if (target.proxyProtocol())
                header = reader == null ? proxyHeader.of(call.peer(), port) : proxyHeader.ofReader(reader, port);
            Forwarder.forward(call, target.addresses(), header, ports, () -> onUnreachable(target));
        }

        /** Visitors go to the other slots until the service is back. They name their port only once they have chosen one. */
        private void onUnreachable(Target target) {
            if (slot.shared() && !standsAside && servesOnly(target)) standAsideWhileDown(target);
        }

        private void standAsideWhileDown(Target target) {
            standsAside = true;
            ports.probe(target.addresses(), isDown -> {
                standsAside = isDown && servesOnly(target);
                byteDestination.destination().setRefusesNewStreams(standsAside);
                if (standsAside) ports.reactor().after(PROBE_MILLIS, () -> standAsideWhileDown(target));
            });
        }

        private boolean servesOnly(Target target) {
            return !offers.isEmpty()
                    && offers.stream().allMatch(offer -> offer.service.target().isSameService(target));
        }
    }
}
