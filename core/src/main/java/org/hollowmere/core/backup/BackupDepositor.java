package org.hollowmere.core.backup;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Fetches peer lists from the bootstrap peers, and keeps a recent one at each holder. The holders are the guards, whose
 * links are open anyway, and other relays when the guards are not enough.
 */
final class BackupDepositor {
    static final long RENEW_MILLIS = 600_000;

    /** When half of a small network dies, every bootstrap peer and every guard may be in that half. */
    private static final int HOLDERS_IF_SMALL = 10;

    /**
     * For the seconds before a new router has guards. They are few, because a relay that we have contacted can no
     * longer show by a dial-back that we are reachable.
     */
    private static final int FIRST_HOLDERS = 3;

    /** A signer's clock and ours may each be wrong, in opposite directions. */
    private static final long MAX_AHEAD_MILLIS = 2 * NetworkTime.MAX_ERROR_MILLIS;

    private static final long FIRST_REVIEW_MILLIS = 500;
    private static final long MAX_REVIEW_MILLIS = 30_000;

    /** It outlasts a dial. */
    private static final long REVIEW_AFTER_DEATH_MILLIS = 5_000;

    /** A dial is repeated after this time too, so a holder that is up answers if anyone does within it. */
    private static final long LINE_CHECK_MILLIS = 500;

    private static final int MAX_GONE = 128;

    private record Deposit(long renewAt, boolean namesHolder, RouterId signer) {}

    private record Holder(Contact contact, long dialledAt) {}

    private final Environment env;
    private final Links links;
    private final BackupSource source;
    private final List<Contact> bootstrap;
    private final PeerLists lists;
    private final Timer review;
    private final Map<Link, Deposit> deposits = new LinkedHashMap<>();
    private final Map<Link, Holder> extraHolders = new LinkedHashMap<>();

    /** Those of the last run, or whose links have failed, until they are dialled again. A holder sees us stop and start, so few should ever be one. */
    private final List<Contact> formerHolders = new ArrayList<>();

    /** Holders that have died, and may still be listed. They would otherwise be preferred again at once. */
    private final ExpiringMap<RouterId, Boolean> gone;

    /** Whether the router has had guards, or been a relay. It stays true when all guards have just died. */
    private boolean established;

    /** Whether an unlisted router knew the relays at the last review, and had no guards. */
    private boolean couldTakeFirst;

    /** The last review just after which our own line was seen to work both ways. */
    private long connectedAt = Long.MIN_VALUE;

    private long fetchAt = Long.MIN_VALUE;
    private long interval = FIRST_REVIEW_MILLIS;

    BackupDepositor(Environment env, Links links, BackupSource source, List<Contact> bootstrap, PeerLists lists) {
        this.env = env;
        this.links = links;
        this.source = source;
        this.bootstrap = bootstrap;
        this.lists = lists;
        gone = new ExpiringMap<>(env.timers(), RENEW_MILLIS, MAX_GONE);
        review = env.timers().after(0, this::review);
    }

    void onSignedList(@Nullable RouterId from, PeerList list) {
        boolean first = lists.isEmpty();
        if (!list.signer().equals(from) || list.signedAt() > latestDate() || !lists.add(list)) return;
        fetchAt = env.now() + RENEW_MILLIS;
        if (!first) return;
        if (!established && !source.isUnlisted()) addExtraHolders(FIRST_HOLDERS, list.peers());
        deposit();
    }

    List<Contact> holdersToSave() {
        return Stream.concat(
                        formerHolders.stream(), extraHolders.values().stream().map(Holder::contact))
                .distinct()
                .limit(HOLDERS_IF_SMALL)
                .toList();
    }

    void restoreHolder(Contact holder) {
        if (formerHolders.size() < HOLDERS_IF_SMALL) formerHolders.add(holder);
    }

    void onPathsChanged() {
        if (!extraHolders.values().stream().map(Holder::contact).allMatch(this::mayHold)) review.after(0);
    }

    /** A later date would outrank every honest list. Without the network's time, the next review checks it. */
    private long latestDate() {
        return env.time().isSynchronised() ? env.time().now() + MAX_AHEAD_MILLIS : Long.MAX_VALUE;
    }

    private void review() {
        lists.dropSignedAfter(latestDate());
        // A small network has so few relays that one can be the only survivor, so its list is kept current.
        if (env.now() >= fetchAt || lists.isEmpty() || source.isNetworkSmall()) fetch();
        established |= source.isRelay() || !source.guardLinks().isEmpty();
        // It must know the roles. With a destination it has guards by the next review, and shows itself to no others.
        boolean mayTakeFirst = !established && source.isUnlisted() && source.canDrawHops();
        boolean wantsFirst = mayTakeFirst && couldTakeFirst;
        couldTakeFirst = mayTakeFirst;
        if (wantsFirst) source.placeRoles();
        boolean wantsExtra = !established || (source.isNetworkSmall() && holdersWanted() > 0);
        for (Link extra : List.copyOf(extraHolders.keySet())) {
            Holder holder = requireNonNull(extraHolders.get(extra));
            if (wantsExtra && extra.isAlive() && mayHold(holder.contact)) continue;
            extraHolders.remove(extra);
            extra.release();
            // Or each failure of our own line would show this router to ten more relays.
            boolean isGone = holder.dialledAt <= connectedAt && !extra.isProven();
            if (!source.isUnlisted()) continue;
            if (isGone) onGone(holder.contact);
            else if (established) restoreHolder(holder.contact);
        }
        if (established) formerHolders.removeIf(holder -> !mayHold(holder));
        if (!lists.isEmpty()) {
            if (established && wantsExtra) {
                formerHolders.forEach(this::addExtraHolder);
                formerHolders.clear();
                addExtraHolders(holdersWanted(), source.relays());
            } else if (wantsFirst && formerHolders.isEmpty()) {
                addExtraHolders(FIRST_HOLDERS, source.relays());
            }
            deposit();
        }
        if (source.isUnlisted()) checkLine(env.now());
        review.after(env.jitter(interval));
        interval = Math.min(interval * 3 / 2, MAX_REVIEW_MILLIS);
    }

    /** Many may have died with it, so its successor is checked soon. */
    private void onGone(Contact holder) {
        gone.put(holder.id(), true);
        interval = Math.min(interval, REVIEW_AFTER_DEATH_MILLIS);
    }

    private void checkLine(long from) {
        env.timers().after(LINE_CHECK_MILLIS, () -> {
            if (links.answeredAt() > from) connectedAt = from;
        });
    }

    private void fetch() {
        for (Contact signer : env.sample(bootstrap, 1)) {
            if (source.mayDial(signer)) {
                Link link = links.dial(signer);
                if (link != null) link.send(new byte[] {BackupFormat.ASK_FOR_LIST});
            } else {
                source.askThroughProxy(signer, answer -> onSignedLists(signer.id(), new WireReader(answer)));
            }
        }
    }

    private void onSignedLists(RouterId from, WireReader in) {
        try {
            for (int page = 0; page < PeerList.MAX_PAGES && in.remaining() > 0; page++)
                onSignedList(from, PeerList.read(in.blob()));
        } catch (Malformed _) {
            // The signer is at fault, and there is no link to it to close.
        }
    }

    /**
     * Their links are kept open, so that they notice when we stop, and so that a NAT keeps its mappings. Bootstrap peers
     * do not count, since a backup is needed only when those are dead.
     */
    private void addExtraHolders(int wanted, List<Contact> candidates) {
        List<RouterId> counted = new ArrayList<>(holders().stream()
                .map(BackupDepositor::idOf)
                .distinct()
                .filter(holder -> !isBootstrapPeer(holder))
                .toList());
        for (Contact relay : bestFirst(candidates)) {
            if (counted.size() >= wanted) return;
            if (isBootstrapPeer(relay.id()) || relay.id().equals(links.id()) || counted.contains(relay.id())) continue;
            if (addExtraHolder(relay.withoutZeroRttKey())) counted.add(relay.id());
        }
    }

    /**
     * Each holder sees an unlisted router restart. So it takes no more once they and its listed bootstrap peers are two
     * thirds of all relays: one of those then survives the death of half, with a margin for a count that is off.
     */
    private int holdersWanted() {
        if (!source.isUnlisted()) return HOLDERS_IF_SMALL;
        List<RouterId> relays =
                source.relays().stream().map(Contact::id).distinct().toList();
        long listedBootstrapPeers =
                relays.stream().filter(this::isBootstrapPeer).count();
        return Math.clamp(Math.ceilDiv(2 * relays.size(), 3) - listedBootstrapPeers, 0, HOLDERS_IF_SMALL);
    }

    /** A far end or a replica that was also a holder would see a tunnel or a record fall silent together with this router. */
    private boolean mayHold(Contact relay) {
        return !source.isUnlisted() || source.exposureTo(relay) != BackupSource.Exposure.ADDRESS_AND_DESTINATIONS;
    }

    private List<Contact> bestFirst(List<Contact> candidates) {
        List<Contact> shuffled = env.sample(candidates, candidates.size());
        if (!source.isUnlisted()) return shuffled;
        return shuffled.stream()
                .filter(this::mayHold)
                .sorted(Comparator.comparing((Contact relay) -> gone.has(relay.id()))
                        .thenComparing(source::exposureTo))
                .toList();
    }

    private boolean addExtraHolder(Contact relay) {
        // A dial that is under way may have begun while our line was down, so its failure proves nothing.
        long dialledAt = links.dialled(relay) == null ? env.now() : Timers.NEVER;
        Link link = links.dial(relay);
        if (link != null && extraHolders.putIfAbsent(link, new Holder(relay, dialledAt)) == null) link.hold();
        return link != null;
    }

    /** A holder must be alive to return its list, so a list that names the holder always leads to a live peer. */
    private void deposit() {
        List<Link> holders = holders();
        deposits.keySet().retainAll(holders);
        for (Link holder : holders) {
            Deposit last = deposits.get(holder);
            boolean due = last == null || env.now() >= last.renewAt;
            List<RouterId> others = signersAtOthersThan(holder);
            PeerList list = lists.bestFor(idOf(holder), others);
            boolean namesHolder = list.names(idOf(holder));
            if (!due && !(namesHolder && isOutdone(requireNonNull(last), list, others))) continue;
            // The first is repeated until it has paid for the holder's offers.
            int copies = last == null ? Math.ceilDiv(BackupOffers.FULL_PRICE, list.toBytes().length) : 1;
            for (int i = 0; i < copies; i++) holder.send(BackupFormat.withList(BackupFormat.DEPOSIT, list));
            deposits.put(holder, new Deposit(env.now() + RENEW_MILLIS, namesHolder, list.signer()));
        }
    }

    /** One signer must not supply every holder. If it were the last floodfill, nothing would confirm its list of relays. */
    private static boolean isOutdone(Deposit last, PeerList best, List<RouterId> signersAtOthers) {
        return !last.namesHolder
                || (!best.signer().equals(last.signer)
                        && !signersAtOthers.isEmpty()
                        && signersAtOthers.stream().allMatch(last.signer::equals));
    }

    private List<RouterId> signersAtOthersThan(Link holder) {
        return deposits.entrySet().stream()
                .filter(deposit -> deposit.getKey() != holder)
                .map(deposit -> deposit.getValue().signer)
                .toList();
    }

    private List<Link> holders() {
        var holders = new ArrayList<>(source.guardLinks());
        holders.addAll(extraHolders.keySet());
        return holders;
    }

    private boolean isBootstrapPeer(RouterId router) {
        return bootstrap.stream().anyMatch(peer -> peer.id().equals(router));
    }

    private static RouterId idOf(Link holder) {
        return requireNonNull(holder.dialled());
    }
}
