package org.hollowmere.core.router;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hollowmere.core.backup.PeerBackups;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;

/**
 * The relays whose records may have an unlisted router's IP address, be they cards, stand-ins, guards or holders. Each
 * got it by a link that the router dialled, so only links are followed.
 */
final class AddressTraces {
    /** The other end keeps a link for so long at most after ours has ended. */
    private static final long LINK_LASTS_MILLIS = 40_000;

    private static final int MAX_REMEMBERED = 1_024;
    private static final int MAX_SAVED = 255;

    private final Links links;
    private final ExpiringMap<RouterId, Contact> lapsed;
    private final ExpiringMap<RouterId, Contact> linkedLastRun;

    /** The other end keeps the backup of a link that has failed. */
    private final ExpiringMap<RouterId, Contact> failed;

    /** The links on which the other end has been asked to forget. It closes them when it has. */
    private final Set<Link> leaving = new HashSet<>();

    AddressTraces(Timers timers, Links links) {
        this.links = links;
        lapsed = new ExpiringMap<>(timers, LINK_LASTS_MILLIS, MAX_REMEMBERED);
        linkedLastRun = new ExpiringMap<>(timers, LINK_LASTS_MILLIS, MAX_REMEMBERED);
        failed = new ExpiringMap<>(timers, LINK_LASTS_MILLIS + PeerBackups.KEPT_MILLIS, MAX_REMEMBERED);
    }

    /** @param countsAsIt true of the relay, and of others that may be the same machine */
    boolean areAt(Contact relay, Predicate<Endpoint> countsAsIt) {
        return lapsed.has(relay.id())
                || linkedLastRun.has(relay.id())
                || failed.has(relay.id())
                || links.hasDialled(countsAsIt);
    }

    /** Those that will not soon forget by themselves. */
    List<Contact> lasting() {
        return Stream.concat(links.dialledLinks().stream().map(Link::dialledContact), failed.values().stream())
                .distinct()
                .toList();
    }

    /** Those that may keep a backup. A dial that was not answered has left nothing. */
    List<Contact> withBackups() {
        Stream<Contact> held = answeredLinks().filter(Link::isReliedOn).map(Link::dialledContact);
        return Stream.concat(held, failed.values().stream())
                .distinct()
                .limit(MAX_SAVED)
                .toList();
    }

    /** Those that have the address in a link, with or without a backup. */
    List<Contact> withLinks() {
        return Stream.of(answeredLinks().map(Link::dialledContact), lapsed.values().stream(), linkedLastRun().stream())
                .flatMap(Function.identity())
                .distinct()
                .limit(MAX_SAVED)
                .toList();
    }

    /** They soon forget by themselves, and a dial would show them this start. */
    List<Contact> linkedLastRun() {
        return List.copyOf(linkedLastRun.values());
    }

    void onLinkedLastRun(Contact relay) {
        linkedLastRun.put(relay.id(), relay);
    }

    private Stream<Link> answeredLinks() {
        return links.dialledLinks().stream().filter(Link::isProven);
    }

    /** Its link with an earlier run of this router has failed. */
    void onLeftBehind(Contact relay) {
        failed.put(relay.id(), relay);
    }

    void onClosed(Link link, boolean hasFailed) {
        RouterId relay = link.dialled();
        if (relay == null || !link.isProven()) return;
        boolean wasLeaving = leaving.remove(link);
        if (hasFailed) {
            failed.put(relay, link.dialledContact());
        } else if (wasLeaving) {
            lapsed.remove(relay);
            linkedLastRun.remove(relay);
            failed.remove(relay);
        } else {
            lapsed.put(relay, link.dialledContact());
        }
    }

    /**
     * Takes the next step in having the relay forget the address, and returns whether another can be taken soon. There is
     * none while a tunnel or a backup needs a link to it.
     *
     * @param mayDial whether a new link may be made for that
     */
    boolean erase(Contact relay, Predicate<Link> hasOpenCalls, boolean mayDial) {
        List<Link> toIt = links.dialledLinks().stream()
                .filter(link -> link.dialledContact().equals(relay))
                .toList();
        if (toIt.stream().anyMatch(link -> link.isReliedOn() || leaving.contains(link))) return false;
        if (toIt.isEmpty()) return mayDial && links.dialOnce(relay) != null;
        if (toIt.stream().anyMatch(hasOpenCalls)) return true;
        Link last = toIt.stream().filter(Link::isProven).findFirst().orElse(null);
        if (last == null) return true;
        toIt.stream().filter(link -> !link.equals(last)).forEach(Link::hangUp);
        leaving.add(last);
        PeerBackups.askToForget(last);
        return false;
    }
}
