package org.hollowmere.core.netdb.membership.self;

import java.util.List;
import java.util.Optional;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.Reachability;
import org.hollowmere.core.netdb.membership.Registrars;
import org.hollowmere.core.netdb.membership.RouterOffer;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.tunnel.path.RelayList;
import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** This router as others know it: its address, its router info, and its registration as a relay. */
public final class LocalRouterInfo {
    private static final long REGISTER_EVERY_MILLIS = 40_000;
    private static final long RAISE_CAPACITY_MILLIS = 120_000;
    private static final long LOWER_CAPACITY_MILLIS = 20_000;
    private static final long ZERO_RTT_KEY_MILLIS = 12 * 3_600_000;

    private final Environment env;
    private final Links links;
    private final Crypto.Signer signer;
    private final RouterOffer offer;
    private final FloodfillTable table;
    private final ReachabilityCheck reachability;
    private final Timer registration;
    private final boolean listensOnItsAddress;
    private final PublicEndpoint behindNat;
    private List<RouterInfo> registrars = List.of();

    /** Always null for a client-only router, which therefore has no router info and requests no dial-back. */
    private @Nullable Endpoint address;

    private @Nullable RouterInfo routerInfo;
    private boolean caughtUp;
    private boolean promoted;
    private int statedKbit;
    private boolean withdrawn;

    public LocalRouterInfo(
            Environment env,
            Links links,
            Seed identity,
            RouterOffer offer,
            FloodfillTable table,
            ReachabilityCheck reachability) {
        this.env = env;
        this.links = links;
        this.signer = env.crypto().signer(identity.reveal());
        this.offer = offer;
        this.table = table;
        this.reachability = reachability;
        this.registration = env.timers().timer(this::register);
        listensOnItsAddress = !offer.endpoint().isWildcard() && offer.internet().mayDial(offer.endpoint());
        behindNat = new PublicEndpoint(offer.endpoint().port());
        if (listensOnItsAddress && !offer.client()) address = offer.endpoint();
        env.timers().after(env.jitter(ZERO_RTT_KEY_MILLIS), this::rotateZeroRttKey);
    }

    public RouterId id() {
        return links.id();
    }

    public boolean isClient() {
        return offer.client();
    }

    /** A floodfill serves before its reachability check ends, or a new network could never start. */
    public boolean isFloodfill() {
        return policy() != FloodfillPolicy.NEVER && !withdrawn && reachability.verdict() != Reachability.BEHIND_NAT;
    }

    /** The previous run's result counts, since a small network may need the router at once. */
    public boolean mayBePromoted() {
        return offer.floodfill() == FloodfillPolicy.IF_NEEDED
                && !withdrawn
                && reachability.lastVerdict() == Reachability.REACHABLE;
    }

    public void setPromoted(boolean promoted) {
        this.promoted = promoted;
        refresh();
    }

    /**
     * Whether it is another router that we can dial. A socket bound to one address reaches only that address family.
     */
    public boolean canUse(Contact other) {
        Endpoint own = offer.endpoint();
        Endpoint endpoint = other.endpoint();
        return !other.id().equals(id())
                && offer.internet().mayDial(endpoint)
                && (own.isIpv4() == endpoint.isIpv4() || (own.isWildcard() && !own.isIpv4()));
    }

    /** Null until the router knows its address, and has either completed the initial sync or synchronised its clock. */
    public @Nullable RouterInfo routerInfo() {
        return routerInfo;
    }

    /** Empty unless other routers may draw it as a hop. */
    public Optional<RelayList.Entry> asRelay() {
        boolean listed = isFloodfill() || reachability.lastVerdict() == Reachability.REACHABLE;
        return routerInfo != null && listed ? Optional.of(routerInfo.asRelay()) : Optional.empty();
    }

    public boolean takeProbeRequest() {
        if (address == null || !reachability.takeRequest()) return false;
        if (!listensOnItsAddress && reachability.isEndpointSilent() && behindNat.tryOtherPort()) {
            address = behindNat.get();
            reachability.onEndpointChanged();
            refresh();
        }
        return true;
    }

    public ReachabilityCheck reachability() {
        return reachability;
    }

    /** The router info to send with a question. Empty, unless this router is a floodfill or needs a dial-back. */
    public byte[] routerInfoToShow(boolean forProbe) {
        if (routerInfo != null && isFloodfill()) return routerInfo.toBytes();
        boolean founding = offer.floodfill() == FloodfillPolicy.ALWAYS && routerInfo == null;
        if (address == null || !(forProbe || founding)) return new byte[0];
        return RouterInfo.issue(signer, new Contact(id(), address, null), FloodfillPolicy.NEVER, 0, 0, env.crypto())
                .toBytes();
    }

    public void onSeenAs(Endpoint seenAs) {
        if (listensOnItsAddress || offer.client()) return;
        if (reachability.verdict() != Reachability.UNKNOWN) behindNat.onTested();
        Endpoint before = address;
        behindNat.onSeenAs(seenAs);
        address = behindNat.get();
        if (before != null && !before.equals(address)) reachability.onEndpointChanged();
        refresh();
    }

    public void onCaughtUp() {
        caughtUp = true;
    }

    /**
     * Issues a new router info if one is due, and registers it if its registrars have changed. The first does not wait
     * for the clock, since the clock is set from routers that are listed. It is then undated, and any dated one
     * replaces it.
     */
    public void refresh() {
        boolean synchronised = env.time().isSynchronised();
        if (address == null || !(synchronised || (caughtUp && (routerInfo == null || !routerInfo.isDated())))) return;
        var contact = new Contact(id(), address, links.zeroRttKey());
        if (routerInfo == null
                || !routerInfo.contact().equals(contact)
                || routerInfo.policy() != policy()
                || (synchronised && (!routerInfo.isDated() || misstatesCapacity(routerInfo)))) {
            if (routerInfo != null) table.remove(routerInfo);
            // Rounded to a second, to hide this router's clock offset.
            long now = synchronised ? env.time().now() / 1000 * 1000 : 0;
            long issuedAt = Math.max(now, routerInfo == null ? 0 : routerInfo.issuedAt() + 1);
            if (routerInfo == null || misstatesCapacity(routerInfo)) statedKbit = links.capacityKbit();
            routerInfo = RouterInfo.issue(signer, contact, policy(), statedKbit, issuedAt, env.crypto());
            registrars = List.of();
        }
        if (isFloodfill() && !routerInfo.equals(table.at(table.position(routerInfo))) && !table.isContested(routerInfo))
            table.put(routerInfo);
        if (!Registrars.of(table, table.subnet(routerInfo)).equals(registrars)) {
            registration.noLaterThan(env.now());
        }
    }

    public void withdraw() {
        withdrawn = true;
    }

    private FloodfillPolicy policy() {
        return offer.floodfill() == FloodfillPolicy.IF_NEEDED && !promoted ? FloodfillPolicy.NEVER : offer.floodfill();
    }

    /**
     * Only an error of a factor of two counts, and seldom. A router info that tracked the estimate would reveal our
     * load.
     */
    private boolean misstatesCapacity(RouterInfo issued) {
        long kbit = links.capacityKbit();
        long age = env.time().now() - issued.issuedAt();
        return (kbit >= 2L * statedKbit && age >= RAISE_CAPACITY_MILLIS)
                || (2 * kbit <= statedKbit && age >= LOWER_CAPACITY_MILLIS);
    }

    private void register() {
        // A small network cannot spare a relay for the 45 s that a check takes when no dial-back comes.
        Reachability verdict = table.isSmall() ? reachability.lastVerdict() : reachability.verdict();
        // So that refresh sets the timer again, if it is not set here.
        registrars = List.of();
        if (routerInfo == null || withdrawn || verdict != Reachability.REACHABLE) return;
        registrars = Registrars.of(table, table.subnet(routerInfo));
        for (RouterInfo registrar : registrars) {
            Link link = links.dial(registrar.contact().withoutZeroRttKey());
            if (link != null) link.send(NetDbFrame.of(NetDbFrame.REGISTER, routerInfo.toBytes()));
        }
        registration.after(REGISTER_EVERY_MILLIS - env.random().nextLong(REGISTER_EVERY_MILLIS / 4));
    }

    private void rotateZeroRttKey() {
        links.rotateZeroRttKey();
        refresh();
        env.timers().after(env.jitter(ZERO_RTT_KEY_MILLIS), this::rotateZeroRttKey);
    }
}
