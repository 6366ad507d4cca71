package org.hollowmere.newsroom.journalist;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.upgrade.EarlierDesk;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;

/** What a desk remembers of its newsroom between checks: the roster, who holds the seats, and the last break in the hosts' service. */
record KnownNewsroom(JournalistStore desk, HostGroup hosts) {
    private record RunId(Address host, long nonce) {
        static RunId of(Address host, Quorum quorum) {
            return new RunId(
                    host,
                    requireNonNull(quorum.standings().get(host))
                            .view()
                            .runOf(host)
                            .orElseThrow()
                            .nonce());
        }
    }

    /** The breaks that the journalist has been warned of: all up to a time, and those that these runs date later.
     *
     * @param foundedBy a time by which the group is known to have been founded, or 0
     */
    private record Told(long upTo, List<RunId> runs, long foundedBy) {
        static Told read(WireReader in) throws Malformed {
            long upTo = in.i64();
            if (in.remaining() == 0) return new Told(upTo, List.of(), 0);
            return new Told(
                    upTo, Encoding.list(in, Seating.SEATS, _ -> new RunId(Encoding.address(in), in.i64())), in.i64());
        }

        void write(WireWriter out) {
            Encoding.writeList(
                    out.i64(upTo),
                    runs,
                    (run, _) -> out.bytes(run.host.reveal()).i64(run.nonce));
            out.i64(foundedBy);
        }
    }

    /** A new desk has had no mail, so no earlier break concerns it. */
    static void create(Vault vault) throws IOException {
        vault.put(
                Vault.Kind.UNBROKEN_SINCE,
                null,
                out -> out.i64(Platform.current().wallClock()));
    }

    void load() throws IOException {
        View empty = View.empty(hosts.newsroom().group());
        desk.vault().get(Vault.Kind.VIEW, null, in -> View.read(in, empty)).ifPresent(hosts.client()::learn);
        desk.vault().get(Vault.Kind.ROSTER_ENTRIES, null, Roster::read).ifPresent(hosts::learn);
    }

    /** Addresses that the desk's own invitation lacks are asked until they answer, or the hosts that it knows do. */
    void findHosts() throws Problem, IOException {
        Optional<Invitation> newer = desk.newerInvitation();
        if (newer.isPresent() && hosts.follow(newer.get().hosts())) {
            saveView();
            desk.vault().delete(Vault.Kind.INVITATION, null);
        }
        if (!hosts.client().view().runs().isEmpty()) return;
        Optional<EarlierDesk.Members> old = desk.vault()
                .get(Vault.Kind.ROSTER, null, in -> desk.converter().desk().roster(in));
        if (old.isPresent()
                && !old.get().hosts().equals(desk.profile().invitation().hosts()))
            hosts.follow(old.get().hosts());
    }

    void save(Roster roster) throws Problem, IOException {
        Vault vault = desk.vault();
        Roster kept = roster.withoutSpentRenewals(hosts.today().earliest());
        vault.transaction(() -> {
            saveView();
            vault.put(Vault.Kind.ROSTER_ENTRIES, null, kept::write);
            for (Vault.Kind kind : Vault.OBSOLETE) vault.deleteAll(kind);
        });
    }

    /**
     * Warns once of each time that the hosts may have lost confirmed mail. After one outage each host has a time of its own,
     * so the latest is remembered, unless a liar or a wrong clock has put it in the future. The run that tells of such a one is
     * remembered instead. That can hide no later loss, since a run's time never changes, and a loss begins new runs.
     */
    void noticeBreak(Quorum quorum) throws Problem, IOException {
        long now = hosts.now();
        Told known =
                desk.vault().get(Vault.Kind.UNBROKEN_SINCE, null, Told::read).orElse(new Told(0, List.of(), 0));
        var told = new Told(Math.min(known.upTo, now), known.runs, noticeFounding(quorum, known.foundedBy, now));
        Map<Address, Standing> news = new LinkedHashMap<>(quorum.standings());
        news.keySet().removeIf(host -> known.runs.contains(RunId.of(host, quorum)));
        if (new Quorum(news, Map.of()).agreedBreak().orElse(0) > told.upTo) {
            desk.warnings().raise(StoredWarnings.Topic.MAY_HAVE_LOST);
            long latest = quorum.standings().values().stream()
                    .mapToLong(Standing::unbrokenSince)
                    .max()
                    .orElseThrow();
            told = new Told(
                    Math.min(now, latest),
                    quorum.standings().entrySet().stream()
                            .filter(each -> each.getValue().unbrokenSince() > now)
                            .map(each -> RunId.of(each.getKey(), quorum))
                            .toList(),
                    told.foundedBy);
        }
        if (!told.equals(known)) desk.vault().put(Vault.Kind.UNBROKEN_SINCE, null, told::write);
    }

    /** Hosts that have lost every disk can be founded again, from a file that does not know of the first time. */
    private long noticeFounding(Quorum quorum, long foundedBy, long now) throws IOException {
        if (!quorum.assurance().isAtLeast(Assurance.CONFIRMED)) return foundedBy;
        long founded = quorum.agreedFounding();
        if (foundedBy != 0 && founded <= foundedBy) return foundedBy;
        if (foundedBy != 0) desk.warnings().raise(StoredWarnings.Topic.MAY_HAVE_LOST);
        return Math.max(now, founded);
    }

    private void saveView() throws IOException {
        desk.vault().put(Vault.Kind.VIEW, null, hosts.client().view()::write);
    }
}
